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
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/combine"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/literal"
	"cleave/internal/store"
)

// Commits wait for the slowest of a cut's readers. So where one snapshot in each store will do, the cut exports those, and any
// number of readers import them once the gates are open again.

// mostMoments bounds the connections that keep snapshots for readers who have not come back.
const mostMoments = 16

var exportSQL = fmt.Sprintf(`BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL idle_in_transaction_session_timeout = %d; SELECT pg_export_snapshot()`,
	(4 * longestLimit).Milliseconds())

// Moment is the snapshots of one cut. They can be imported until the last reader leaves, and for longestLimit at most.
type Moment struct {
	tables  []xact.Table
	exports store.ByStore[export]
	readers atomic.Int32
	wanted  context.Context
	end     context.CancelFunc
}

type export struct {
	grant *store.Grant
	conn  *pgxpool.Conn
	name  string
}

// Import returns the statement that gives a transaction a store's snapshot, and the only primary on which that name is good.
func (m *Moment) Import(at *store.Store) (string, *store.Primary) {
	e := m.exports.Of(at)
	return "SET TRANSACTION SNAPSHOT " + literal.Text(e.name), e.grant.Primary
}

// Leave is called once by each reader.
func (m *Moment) Leave() {
	if m.readers.Add(-1) == 0 {
		m.end()
	}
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
			err := c.export(m)
			return combine.Pace{Unhurried: time.Since(began) + c.pacer.restLeft(key, true)}, err
		}}
	}
	return c.lanes[key]
}

func (c *Cutter) export(m *Moment) error {
	m.Leave()
	c.moments <- struct{}{}
	tries := 0
	err := c.do(m.wanted, m.tables, false, func(ctx context.Context) error {
		if tries++; tries > 1 && c.lacksDecider(m.tables) {
			return ErrDisbanded
		}
		return m.connect(ctx)
	}, m.snapshot)
	if err != nil {
		m.end()
	}
	timer := time.AfterFunc(longestLimit, m.end)
	context.AfterFunc(m.wanted, func() {
		timer.Stop()
		_ = m.each(func(_ *store.Store, e *export) error { e.release(); return nil })
		<-c.moments
	})
	return err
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

func (m *Moment) snapshot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longestLimit)
	defer cancel()
	err := m.each(func(at *store.Store, e *export) error {
		results, err := e.conn.Conn().PgConn().Exec(ctx, exportSQL).ReadAll()
		if err != nil {
			return err
		}
		e.name = string(results[len(results)-1].Rows[0][0])
		return at.Vouch(ctx, e.grant)
	})
	if err != nil {
		return errors.Join(errLate, err)
	}
	return nil
}

// each works on the stores that are read, all at once.
func (m *Moment) each(work func(*store.Store, *export) error) error {
	var all errgroup.Group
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
