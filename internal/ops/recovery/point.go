package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/base/sleep"
	"cleave/internal/commit/barrier"
	"cleave/internal/commit/cut"
	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

// A restore point must be a state that a loss of power could have left: nothing in one store's log before it may follow from
// anything after it in another's. A cut gives that for the applications' commits and for decisions. The steps of moves
// and flips pass no gate, but each locks a row of cleave.authority or raises the version in cleave.meta.
const holdMovesSQL = `BEGIN; SET LOCAL lock_timeout = '50ms'; SET LOCAL idle_in_transaction_session_timeout = '500ms';
	LOCK cleave.authority, cleave.meta IN EXCLUSIVE MODE`

const (
	markPatience    = 30 * time.Second
	archivePatience = 5 * time.Minute
	pollEvery       = 250 * time.Millisecond
)

// Taker takes one cluster's restore points.
type Taker struct {
	cluster *config.Cluster
	stores  *store.Set
	cutter  *cut.Cutter
	repo    Repository
}

// NewTaker returns one that works until stores is closed.
func NewTaker(c *config.Cluster, stores *store.Set) (*Taker, error) {
	repo, err := Open(c, c.Archive.Name)
	return &Taker{c, stores, cut.New(stores, barrier.New(stores)), repo}, err
}

// Take returns a new point once it can be restored. The first store keeps the outcome for `cleave status`.
func (t *Taker) Take(ctx context.Context) (Point, error) {
	p, err := t.take(ctx)
	note, value := `UPDATE cleave.restore_points SET made = greatest(made, $1), failure = ''`, any(p.Time)
	if err != nil {
		note, value = `UPDATE cleave.restore_points SET failure = $1`, err.Error()
	}
	ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	if db, down := t.stores.First().Pool(ctx); down == nil {
		_, _ = db.Exec(ctx, note, value) // the next try notes its own
	}
	return p, err
}

func (t *Taker) take(ctx context.Context) (Point, error) {
	marking, cancel := context.WithTimeout(ctx, markPatience)
	defer cancel()
	used, err := t.stores.InUse(marking)
	if err != nil {
		return Point{}, err
	}
	for _, s := range used {
		if info, err := t.repo.stanza(t.stanzaOf(s)).Info(ctx); err != nil {
			return Point{}, err
		} else if len(info.Backups) == 0 {
			return Point{}, fmt.Errorf("store %s has no backup in stanza %s yet; an external store's is yours to take, and a managed primary's log says if one has failed", s.Name, t.stanzaOf(s))
		}
	}
	p, err := t.mark(marking, used)
	for err != nil {
		if !sleep.For(marking, pollEvery) {
			return p, err
		}
		p, err = t.mark(marking, used)
	}
	crashpoint.Hit("point/marked")
	if err := t.awaitArchive(ctx, p); err != nil {
		return p, err
	}
	return p, t.repo.put(ctx, p)
}

func (t *Taker) stanzaOf(s *store.Store) string {
	return t.cluster.Archive.StanzaOf(s.Config)
}

// A writer puts a point into one store's log.
type writer struct {
	*Place
	grant *store.Grant
	conn  *pgxpool.Conn
}

type writers []writer

func (ws writers) each(work func(writer) error) error {
	var all errgroup.Group
	for _, w := range ws {
		all.Go(func() error {
			if err := work(w); err != nil {
				return fmt.Errorf("store %s: %w", w.Store, err)
			}
			return nil
		})
	}
	return all.Wait()
}

func (ws writers) exec(ctx context.Context, sql string) error {
	return ws.each(func(w writer) error { return w.conn.Conn().PgConn().Exec(ctx, sql).Close() })
}

// mark writes a point into the logs, and returns once no failover can take it out.
func (t *Taker) mark(ctx context.Context, used []*store.Store) (Point, error) {
	p := Point{Stores: make([]Place, len(used))}
	var ws writers
	var everything []xact.Table
	for i, s := range used {
		g, err := s.Await(ctx)
		if err != nil {
			return p, err
		}
		conn, err := g.Pool.Acquire(ctx)
		if err != nil {
			return p, err
		}
		defer conn.Release()
		p.Stores[i] = Place{Store: s.Name, Stanza: t.stanzaOf(s), External: s.External}
		ws, everything = append(ws, writer{&p.Stores[i], g, conn}), append(everything, xact.Table{Store: s, Name: store.AllTables})
	}
	if err := t.cutter.Do(ctx, everything, func(ctx context.Context) error { return ws.write(ctx, &p) }); err != nil {
		return p, err
	}
	first, err := t.stores.First().Refresh(ctx)
	if err != nil {
		return p, err
	}
	for name := range first.State.Roll {
		if !slices.ContainsFunc(used, func(s *store.Store) bool { return s.Name == name }) {
			return p, fmt.Errorf("store %s has come into use meanwhile, or is not in this process's cluster file", name)
		}
	}
	return p, ws.each(func(w writer) error {
		return w.grant.Durably(ctx, func(conn *pgx.Conn) error {
			return conn.PgConn().Exec(ctx, `SELECT pg_switch_wal(); `+store.SyncSQL).Close()
		})
	})
}

// write runs inside a cut. The rollback fails if a store has tired of waiting, and has let the moves go on.
func (ws writers) write(ctx context.Context, p *Point) error {
	p.Time = time.Now().UTC().Truncate(time.Millisecond)
	p.Name = p.Time.Format(nameLayout)
	err := ws.exec(ctx, holdMovesSQL)
	if err == nil {
		err = ws.each(func(w writer) error {
			err := w.conn.QueryRow(ctx, `SELECT at - '0/0', pg_walfile_name(at - 1) FROM pg_create_restore_point($1) at`, pgx.QueryExecModeExec, p.label()).
				Scan(&w.Position.LSN, &w.Segment)
			w.Position.Timeline = timelineOf(w.Segment)
			return err
		})
	}
	return errors.Join(err, ws.exec(ctx, `ROLLBACK`))
}

func (t *Taker) awaitArchive(ctx context.Context, p Point) error {
	deadline := time.Now().Add(archivePatience)
	for _, at := range p.Stores {
		for {
			info, err := t.repo.stanza(at.Stanza).Info(ctx)
			if err != nil {
				return err
			}
			if info.Archived() >= at.Segment {
				break
			}
			if time.Now().After(deadline) || !sleep.For(ctx, pollEvery) {
				return fmt.Errorf("store %s has archived its log only up to %s, and not %s; see its primary's log", at.Store, info.Archived(), at.Segment)
			}
		}
		if _, err := t.repo.backupFor(ctx, at); err != nil {
			return err
		}
	}
	return nil
}
