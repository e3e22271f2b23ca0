package recovery

import (
	"context"
	"crypto/sha1"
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
	"cleave/internal/pg/pgbackrest"
	"cleave/internal/store"
)

// A restore point must be a state that a loss of power could have left: nothing in one store's log before it may follow from
// anything after it in another's. A cut gives that for the applications' commits and for decisions. The steps of relays
// and flips pass no gate, but each locks a row of cleave.authority or raises the version in cleave.meta.
const holdMovesSQL = `BEGIN; SET LOCAL lock_timeout = '50ms'; SET LOCAL idle_in_transaction_session_timeout = '500ms';
	LOCK cleave.authority, cleave.meta IN EXCLUSIVE MODE`

// Those that set a move up or take it down lock neither, and an open migration may keep their tables from being locked. So a point
// counts only if this is the same in each store before the first has it and after the last.
const setUpSQL = `SELECT count(*) || ' ' || coalesce(sum(hashtextextended(xmin::text, 0)), 0) FROM (
	SELECT xmin FROM cleave.split UNION ALL SELECT xmin FROM cleave.stand_ins UNION ALL SELECT xmin FROM cleave.captures
	UNION ALL SELECT xmin FROM cleave.captured UNION ALL SELECT xmin FROM cleave.streams) versions`

var errSetUp = errors.New("a move took a step while the point was being written")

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

// newTaker returns one that works until stores is closed.
func newTaker(c *config.Cluster, stores *store.Set) (*Taker, error) {
	repo, err := Open(c, c.Archive.Name)
	return &Taker{c, stores, cut.New(stores, barrier.New(stores)), repo}, err
}

// Take returns a new point once it can be restored.
func Take(ctx context.Context, c *config.Cluster) (Point, error) {
	stores, err := store.Inspect(c)
	if err != nil {
		return Point{}, err
	}
	defer stores.Close()
	t, err := newTaker(c, stores)
	if err != nil {
		return Point{}, err
	}
	return t.Take(ctx)
}

// errOvertaken says that a point lies behind a gap in a store's log or a damaged backup, which a later backup has since made good.
var errOvertaken = errors.New("a later backup has overtaken the point")

// Take returns a new point once it can be restored. The first store keeps the outcome for `cleave status`, and until then what it waits for.
func (t *Taker) Take(ctx context.Context) (Point, error) {
	p, err := t.take(ctx)
	if errors.Is(err, errOvertaken) {
		p, err = t.take(ctx)
	}
	if err != nil {
		t.noteFailure(ctx, err)
	} else {
		t.note(ctx, `UPDATE cleave.restore_points SET made = greatest(CASE WHEN archive IN ('', $2) THEN made END, $1), archive = $2, failure = ''`,
			p.Time, t.repo.name)
	}
	return p, err
}

func (t *Taker) noteFailure(ctx context.Context, err error) {
	t.note(ctx, `UPDATE cleave.restore_points SET failure = $1 WHERE failure <> $1`, err.Error())
}

func (t *Taker) note(ctx context.Context, sql string, values ...any) {
	ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	if db, down := t.stores.First().Pool(ctx); down == nil {
		_, _ = db.Exec(ctx, sql, values...) // the next try notes its own
	}
}

func (t *Taker) take(ctx context.Context) (Point, error) {
	marking, cancel := context.WithTimeout(ctx, markPatience)
	defer cancel()
	used, err := t.stores.InUse(marking)
	if err != nil {
		return Point{}, err
	}
	p := Point{Stores: make([]Place, len(used))}
	for i, s := range used {
		if p.Stores[i], err = t.placeOf(marking, s); err != nil {
			return p, err
		}
	}
	for err := t.mark(marking, used, &p); err != nil; err = t.mark(marking, used, &p) {
		if t.noteFailure(marking, err); !sleep.For(marking, pollEvery) {
			return p, err
		}
	}
	crashpoint.Hit("point/marked")
	if err := t.awaitArchive(ctx, p); err != nil {
		return p, err
	}
	return p, t.repo.put(ctx, p)
}

// placeOf says where a store is archived, if it has been backed up.
func (t *Taker) placeOf(ctx context.Context, s *store.Store) (Place, error) {
	at := Place{Store: s.Name, External: s.External}
	var system int64
	slow := time.AfterFunc(time.Second, func() { t.noteFailure(ctx, fmt.Errorf("store %s does not answer", s.Name)) })
	g, err := s.Await(ctx)
	if err == nil {
		err = g.Pool.QueryRow(ctx, `SELECT system_identifier, pg_size_bytes(current_setting('wal_segment_size')) FROM pg_control_system()`).
			Scan(&system, &at.SegmentSize)
	}
	if slow.Stop(); err != nil {
		return at, err
	}
	at.System = uint64(system)
	stanza, info, err := t.repo.stanzaOf(ctx, t.cluster, s.Config, at.System)
	if at.Stanza = stanza; err != nil {
		return at, err
	}
	return at, at.inEach(holdingsOf(stanza, info, at.System), func(held *holding) error {
		if len(held.backups) > 0 {
			return nil
		}
		return fmt.Errorf("store %s has no backup in %s yet; an external store's is yours to take, and `cleave status` says if a managed store's has failed", s.Name, held.place)
	})
}

// inEach demands something of every repository. For an external store one is enough, since its owner says where its backups go.
func (at Place) inEach(holdings []*holding, demand func(*holding) error) (err error) {
	for _, held := range holdings {
		if err = demand(held); (err == nil) == at.External {
			break
		}
	}
	return err
}

// A writer puts a point into one store's log.
type writer struct {
	*Place
	grant *store.Grant
	conn  *pgxpool.Conn
	setUp *string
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
func (t *Taker) mark(ctx context.Context, used []*store.Store, p *Point) error {
	var ws writers
	var everything []xact.Table
	for i, s := range used {
		g, err := s.Await(ctx)
		if err != nil {
			return err
		}
		conn, err := g.Pool.Acquire(ctx)
		if err != nil {
			return err
		}
		defer conn.Release()
		ws, everything = append(ws, writer{&p.Stores[i], g, conn, new(string)}), append(everything, xact.Table{Store: s, Name: store.AllTables})
	}
	if err := t.cutter.Do(ctx, everything, func(ctx context.Context) error { return ws.write(ctx, p) }); err != nil {
		return err
	}
	first, err := t.stores.First().Refresh(ctx)
	if err != nil {
		return err
	}
	for name := range first.State.Roll {
		if !slices.ContainsFunc(used, func(s *store.Store) bool { return s.Name == name }) {
			return fmt.Errorf("store %s has come into use meanwhile, or is not in this process's cluster file", name)
		}
	}
	return ws.each(func(w writer) error {
		return w.grant.Durably(ctx, func(conn *pgx.Conn) error {
			err := conn.PgConn().Exec(ctx, `SELECT pg_switch_wal(); `+store.SyncSQL).Close()
			if err != nil || w.External {
				return err
			}
			var segment []byte // a store whose disks have gone back in time uses its names again
			err = conn.QueryRow(ctx, `SELECT pg_read_binary_file('pg_wal/' || $1)`, w.Segment).Scan(&segment)
			w.Checksum = fmt.Sprintf("%x", sha1.Sum(segment))
			return err
		})
	})
}

// write runs inside a cut. The rollback fails if a store has tired of waiting, and has let the moves go on.
func (ws writers) write(ctx context.Context, p *Point) error {
	p.Time = time.Now().UTC().Truncate(time.Millisecond)
	p.Name = p.Time.Format(nameLayout)
	err := ws.each(func(w writer) error {
		results, err := w.conn.Conn().PgConn().Exec(ctx, holdMovesSQL+"; "+setUpSQL).ReadAll()
		if err == nil {
			*w.setUp = string(results[len(results)-1].Rows[0][0])
		}
		return err
	})
	if err == nil {
		err = ws.each(func(w writer) error {
			err := w.conn.QueryRow(ctx, `SELECT at - '0/0', pg_walfile_name(at - 1) FROM pg_create_restore_point($1) at`, pgx.QueryExecModeExec, p.label()).
				Scan(&w.Position.LSN, &w.Segment)
			w.Position.Timeline = timelineOf(w.Segment)
			return err
		})
	}
	if err == nil {
		err = ws.each(func(w writer) error {
			var now string
			if err := w.conn.QueryRow(ctx, setUpSQL, pgx.QueryExecModeExec).Scan(&now); err != nil || now == *w.setUp {
				return err
			}
			return errSetUp
		})
	}
	return errors.Join(err, ws.exec(ctx, `ROLLBACK`))
}

func (t *Taker) awaitArchive(ctx context.Context, p Point) error {
	deadline := time.Now().Add(archivePatience)
	for _, at := range p.Stores {
		for pause, err := pollEvery, t.archived(ctx, at); err != nil; pause, err = min(pause+pollEvery/2, retryAfter), t.archived(ctx, at) {
			if !errors.Is(err, errLacks) {
				return err
			}
			err = fmt.Errorf("store %s has yet to archive its log, and its primary's output says why: %w", at.Store, err)
			if pause > pollEvery {
				t.noteFailure(ctx, err)
			}
			if time.Now().After(deadline) || !sleep.For(ctx, pause) {
				return err
			}
		}
	}
	return nil
}

// archived says why a place cannot be restored.
func (t *Taker) archived(ctx context.Context, at Place) error {
	info, err := t.repo.infoOfAll(ctx, at.Stanza)
	if err != nil {
		return err
	}
	return at.inEach(holdingsOf(at.Stanza, info, at.System), func(held *holding) error {
		_, err := held.checksum(ctx, at.Segment) // which comes last, and is quickly seen
		if err == nil {
			_, err = held.sourceFor(ctx, at)
		}
		if errors.Is(err, errLacks) && slices.ContainsFunc(held.backups, func(b pgbackrest.Backup) bool { return b.Archive.Stop >= at.Segment }) {
			return errOvertaken
		}
		return err
	})
}
