package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/combine"
	"cleave/internal/base/contain"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// Commits wait for the slowest of a cut's readers. So where one snapshot in each store will do, the cut exports those, and any
// number of readers import them once the gates are open again. See models/moment.pml.

const (
	// mostMoments bounds the connections that keep snapshots for readers who have not come back. As many more may keep lasting ones.
	mostMoments = 16
	// lastingLimit is how long those are kept.
	lastingLimit = store.HoldLimit
)

const (
	buildersSQL = `BEGIN; SELECT cleave.awaiting_snapshots(); COMMIT;`
	exportSQL   = `BEGIN ISOLATION LEVEL REPEATABLE READ; %s SET LOCAL idle_in_transaction_session_timeout = %d; SELECT pg_current_xact_id(), pg_export_snapshot()`
)

// Moment is the snapshots of one cut. They can be imported until the last reader leaves, and for longestLimit at most unless it Lasts.
type Moment struct {
	tables  []xact.Table
	lasts   bool // until the cut, whether any reader would like that
	exports store.ByStore[export]
	readers atomic.Int32
	wanted  context.Context
	end     context.CancelFunc
}

type export struct {
	snapshot
	grant *store.Grant
	conn  *pgxpool.Conn
}

// A snapshot's name is good in one run of one server. Another may have given it again.
type snapshot struct {
	Name string
	Run  int64

	Exporter, Harmless string // for cleave.confirm_import
}

// Import returns the queries that give a transaction the snapshot of a primary's store, or nil if that was taken on another.
func (m *Moment) Import(on *store.Primary) []wire.Query {
	e := m.exports.Of(on.Store)
	if e.Run != on.Run() {
		return nil
	}
	return []wire.Query{{SQL: e.importSQL(), Once: true}, wire.Text(`SELECT cleave.confirm_import($1, $2)`, e.Exporter, e.Harmless)}
}

// IsFailedImport says whether an error is one of those queries'.
func IsFailedImport(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (e.Routine == "ImportSnapshot" || e.Routine == "SetTransactionSnapshot" || e.Code == sqlstate.LateImport)
}

func (s snapshot) importSQL() string { return "SET TRANSACTION SNAPSHOT " + literal.Text(s.Name) }

// Lasts says whether its readers have seconds to come for their snapshots.
func (m *Moment) Lasts() bool { return m.lasts }

// Leave is called once by each reader.
func (m *Moment) Leave() {
	if m.readers.Add(-1) == 0 {
		m.end()
	}
}

// LastingMoment is Moment, and asks for one that Lasts.
func (c *Cutter) LastingMoment(ctx context.Context, tables []xact.Table) (*Moment, error) {
	return c.Moment(ctx, tables, func(m *Moment) { m.lasts = true })
}

// Moment returns one after the call, at which the tables show whole transactions only. It fails as Do does, or with ErrDisbanded.
// Booked is told which it will be, before its cut begins.
func (c *Cutter) Moment(ctx context.Context, tables []xact.Table, booked func(*Moment)) (*Moment, error) {
	if err := c.awaitDecided(ctx, tables, time.Now().Add(patience)); err != nil {
		return nil, cmp.Or(context.Cause(ctx), noCut(err))
	}
	round := c.laneFor(c.keyOf(tables)).Join(func(m *Moment) {
		if m.wanted == nil {
			m.wanted, m.end = context.WithCancel(c.stores.Context())
			m.readers.Add(1) // for those who are yet to join
		}
		m.readers.Add(1)
		booked(m)
		for _, t := range tables {
			if !slices.Contains(m.tables, t) {
				m.tables = append(m.tables, t)
			}
		}
	})
	deadline := time.NewTimer(patience + longestLimit)
	defer deadline.Stop()
	var err error
	select {
	case <-round.Done:
		err = round.Err
		if shared, ok := errors.AsType[*pgconn.PgError](err); ok {
			err = new(*shared) // sessions change their errors
		}
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-deadline.C:
		err = noCut(errSilent)
	}
	if err != nil {
		round.Job.Leave()
		return nil, err
	}
	return &round.Job, nil
}

func (c *Cutter) laneFor(key string) *combine.Lane[Moment] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lanes[key] == nil {
		c.lanes[key] = &combine.Lane[Moment]{Width: 1, Run: func(m *Moment) (combine.Pace, error) {
			began := time.Now()
			m.Leave()
			if rest, err := c.askCoordinator(m); !errors.Is(err, errNotLent) {
				return combine.Pace{Unhurried: time.Since(began) + rest}, err
			}
			err := c.export(m)
			return combine.Pace{Unhurried: time.Since(began) + c.pacer.restLeft(key, true)}, err
		}}
	}
	return c.lanes[key]
}

func (c *Cutter) export(m *Moment) error {
	room := c.takeRoom(m)
	tries := 0
	err := c.do(m.wanted, m.tables, c.pacer.forRouters.Load(), func(ctx context.Context) error {
		if tries++; tries > 1 && c.lacksDecider(m.tables) {
			return ErrDisbanded
		}
		return m.connect(ctx)
	}, func(ctx context.Context) error { return m.snapshot(ctx, false) })
	return m.keep(room, err)
}

// takeOver exports the snapshots of another process's Moment again, so that they outlast that process.
func (c *Cutter) takeOver(m *Moment) error {
	room := c.takeRoom(m)
	if m.connect(m.wanted) != nil || m.snapshot(m.wanted, true) != nil {
		return m.keep(room, ErrDisbanded)
	}
	return m.keep(room, nil)
}

// keep holds the exports until the Moment ends, which it does at once after an error.
func (m *Moment) keep(room chan struct{}, err error) error {
	if err != nil {
		m.end()
	}
	timer := time.AfterFunc(m.limit(), m.end)
	context.AfterFunc(m.wanted, func() {
		timer.Stop()
		_ = contain.Call(func() error { return m.each(func(_ *store.Store, e *export) error { e.release(); return nil }) })
		<-room
	})
	return err
}

// takeRoom returns the channel that counts a Moment. It never waits for those that last.
func (c *Cutter) takeRoom(m *Moment) chan struct{} {
	if m.lasts {
		select {
		case c.lasting <- struct{}{}:
			return c.lasting
		default:
			m.lasts = false
		}
	}
	c.moments <- struct{}{}
	return c.moments
}

func (m *Moment) limit() time.Duration {
	if m.lasts {
		return lastingLimit
	}
	return longestLimit
}

// connect comes before each try, so that no commit waits for a login.
func (m *Moment) connect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience/4)
	defer cancel()
	return m.each(func(at *store.Store, e *export) (err error) {
		e.release()
		if e.grant, err = at.Await(ctx); err == nil {
			e.conn, err = e.grant.Pool.Acquire(ctx)
		}
		return err
	})
}

// snapshot exports new ones, or else again those that the Moment has.
func (m *Moment) snapshot(ctx context.Context, again bool) error {
	ctx, cancel := context.WithTimeout(ctx, longestLimit)
	defer cancel()
	err := m.each(func(at *store.Store, e *export) error {
		builders, imports := buildersSQL, ""
		if again && e.Run != e.grant.Run() {
			return ErrDisbanded
		} else if again {
			builders, imports = "", fmt.Sprintf("%s; SELECT cleave.confirm_import(%s, %s);", e.importSQL(), literal.Text(e.Exporter), literal.Text(e.Harmless))
		}
		results, err := e.conn.Conn().PgConn().Exec(ctx, builders+fmt.Sprintf(exportSQL, imports, (m.limit()+3*longestLimit).Milliseconds())).ReadAll()
		if err != nil {
			return err
		}
		exported := results[len(results)-1].Rows[0]
		if e.Exporter, e.Name, e.Run = string(exported[0]), string(exported[1]), e.grant.Run(); !again {
			e.Harmless = string(results[1].Rows[0][0])
		}
		return at.Vouch(ctx, e.grant)
	})
	if err != nil {
		return errors.Join(errLate, err)
	}
	return nil
}

// each works on the stores that are read, all at once.
func (m *Moment) each(work func(*store.Store, *export) error) error {
	var all contain.Group
	for i, t := range m.tables {
		if slices.IndexFunc(m.tables, func(o xact.Table) bool { return o.Store == t.Store }) == i {
			all.Go(func() error { return work(t.Store, m.exports.Of(t.Store)) })
		}
	}
	return all.Wait()
}

func (e *export) release() {
	if e.conn == nil {
		return
	}
	if conn := e.conn.Conn().PgConn(); conn.TxStatus() != 'I' {
		ctx, cancel := context.WithTimeout(context.Background(), longestLimit)
		defer cancel()
		_ = conn.Exec(ctx, `ROLLBACK`).Close() // the pool closes a connection that is left in a transaction
	}
	e.conn.Release()
	e.conn = nil
}
