package cut

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/contain"
	"cleave/internal/base/crashpoint"
	"cleave/internal/commit/barrier"
	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

var errMarksChanged = errors.New("the store's marks changed")

// A gate is one store's share of a cut.
type gate struct {
	store  *store.Store
	tables []string     // those that the cut reads; none on a store that only decides
	grant  *store.Grant // its state names the deciders that the cut allows for
	conn   *pgxpool.Conn
	lost   []*store.Store // deciders of its tables whose own gates are out of reach

	ungated    [][][]byte // the procedures that were writing those tables when it closed
	metCommits bool
	closed     time.Time // when it began to be
}

// gates are in the order of the cluster file. A cut takes its turn in their stores in that order, so none waits for another in a cycle.
// Beside commits, or for many routers, it takes those turns alone, and can then close all the gates at once. Otherwise it shares each, and closes that gate with it.
type gates []*gate

// plan marks the tables and finds the gates to close. It holds nothing, so a store that is down delays no commit.
func (c *Cutter) plan(ctx context.Context, tables []xact.Table) (gates, error) {
	stores := c.stores.All()
	all := make(gates, len(stores))
	for i, s := range stores {
		all[i] = &gate{store: s}
	}
	for _, t := range tables {
		i := slices.Index(stores, t.Store)
		if i < 0 {
			return nil, xact.ErrUngated // its tables have long since moved
		}
		if g := all[i]; !slices.Contains(g.tables, t.Name) {
			g.tables = append(g.tables, t.Name)
		}
	}
	var deciders []string
	for _, g := range all {
		if len(g.tables) == 0 {
			continue
		}
		if err := g.mark(ctx, c.marker); err != nil {
			return nil, err
		}
		for _, t := range g.tables {
			deciders = append(deciders, xact.Deciders(g.grant.State, t)...)
		}
	}
	// A decider that this process cannot reach may still be deciding, but only what is prepared in the stores that are read.
	for _, decider := range all {
		if len(decider.tables) > 0 || !slices.Contains(deciders, decider.store.Name) || decider.store.AwaitUnlessDown(ctx) == nil {
			continue
		}
		deciders = slices.DeleteFunc(deciders, func(name string) bool { return name == decider.store.Name })
		for _, g := range all {
			if len(g.tables) > 0 {
				g.lost = append(g.lost, decider.store)
			}
		}
	}
	all = slices.DeleteFunc(all, func(g *gate) bool { return len(g.tables) == 0 && !slices.Contains(deciders, g.store.Name) })
	for _, g := range all {
		if g.grant == nil {
			var err error
			if g.grant, err = g.store.Await(ctx); err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

func (g *gate) mark(ctx context.Context, marker *xact.Marker) (err error) {
	if g.grant, err = g.store.Await(ctx); err != nil {
		return err
	}
	if err := marker.Ensure(ctx, g.store, g.tables, xact.JoinedMark, g.grant.State.DecisionEpoch); err != nil {
		return fmt.Errorf("mark tables on store %s: %w", g.store.Name, err)
	}
	g.grant, err = g.store.Await(ctx)
	return err
}

// connect gives every gate a connection, or none.
func (gs gates) connect(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, longestLimit)
	defer cancel()
	for i, g := range gs {
		if g.conn, err = g.grant.Pool.Acquire(ctx); err != nil {
			for _, connected := range gs[:i] {
				connected.conn.Release()
			}
			return err
		}
	}
	return nil
}

// warm runs a cut's queries with the gates open, so that no commit waits for their logins and plans. The cut meets any failure again.
func (gs gates) warm(ctx context.Context, b *barrier.Barrier) {
	ctx, cancel := context.WithTimeout(ctx, shortestLimit)
	defer cancel()
	var all contain.Tasks
	for _, g := range gs {
		all.Go(func() { _ = g.conn.Conn().PgConn().Exec(ctx, xact.ListUngated(g.tables)).Close() })
	}
	_ = gs.passBarrier(ctx, b)
	all.Wait()
}

const (
	ownTurnSQL    = `SELECT pg_advisory_xact_lock(hashtextextended('cleave cut', 0)); `
	sharedTurnSQL = `SELECT pg_advisory_xact_lock_shared(hashtextextended('cleave cut', 0)); `
)

// freeze stops the tables from changing. A gate opens by itself once it has been closed for limit.
func (gs gates) freeze(ctx context.Context, b *barrier.Barrier, limit time.Duration, brake, atOnce bool) error {
	// One message, so that the server's timer runs whenever it waits for this process.
	begin := fmt.Sprintf(`BEGIN; SET LOCAL lock_timeout = %d; SET LOCAL idle_in_transaction_session_timeout = %d; `,
		limit.Milliseconds()/2, limit.Milliseconds())
	if atOnce || brake {
		for _, g := range gs {
			sql := begin + ownTurnSQL
			if brake && len(g.tables) > 0 {
				sql += xact.BrakeUngated(g.tables)
			}
			if err := g.conn.Conn().PgConn().Exec(ctx, sql).Close(); err != nil {
				return fmt.Errorf("wait for other cuts and procedures in store %s: %w", g.store.Name, err)
			}
		}
	}
	var all contain.Group
	for _, g := range gs {
		if atOnce || brake {
			all.Go(func() error { return g.close(ctx, "") })
		} else if err := g.close(ctx, begin+sharedTurnSQL); err != nil {
			return err
		}
	}
	if err := all.Wait(); err != nil {
		return err
	}
	if !brake && len(slices.DeleteFunc(slices.Clone(gs), func(g *gate) bool { return len(g.ungated) == 0 })) > 1 {
		return xact.ErrUngated // now, since some readers can take their snapshots only once
	}
	crashpoint.Hit("cut/closed")
	return gs.passBarrier(ctx, b)
}

func (g *gate) close(ctx context.Context, begin string) error {
	g.closed = time.Now()
	statements := []string{begin + `LOCK TABLE cleave.gate IN SHARE MODE`}
	for _, decider := range g.lost {
		statements = append(statements, xact.ExcludePrepared(decider, g.tables))
	}
	results, err := g.conn.Conn().PgConn().Exec(ctx, strings.Join(append(statements, xact.ListUngated(g.tables)), "; ")).ReadAll()
	if err != nil {
		return fmt.Errorf("close the gate of store %s: %w", g.store.Name, err)
	}
	g.ungated = results[len(results)-1].Rows
	return nil
}

func (gs gates) passBarrier(ctx context.Context, b *barrier.Barrier) error {
	passages := make([]barrier.Passage, len(gs))
	for i, g := range gs {
		if len(g.tables) > 0 {
			passages[i] = b.Start(g.store, g.tables)
		}
	}
	for i, t := range passages {
		if err := t.Wait(ctx); err != nil {
			return err
		}
		gs[i].metCommits = t.MetCommits()
	}
	return nil
}

// open opens every gate. It returns nil if each was still closed, on the true primary, and the plan still held.
func (gs gates) open(ctx context.Context, marker *xact.Marker) error {
	var all contain.Group
	var stirred atomic.Int32
	for _, g := range gs {
		if g.conn != nil {
			all.Go(func() error {
				still := g.stoodStill(ctx)
				if err := g.open(ctx, marker, gs); err != nil {
					return fmt.Errorf("confirm the gate of store %s: %w", g.store.Name, err)
				}
				if !still && stirred.Add(1) > 1 {
					return xact.ErrUngated
				}
				return nil
			})
		}
	}
	return all.Wait()
}

// stoodStill says whether no procedure has committed a write to the tables since the gate closed.
func (g *gate) stoodStill(ctx context.Context) bool {
	if len(g.ungated) == 0 {
		return true
	}
	results, err := g.conn.Conn().PgConn().Exec(ctx, xact.ListUngated(g.tables)).ReadAll()
	return err == nil && xact.CommittedBetween(g.ungated, results[0].Rows) == 0
}

// sincePlanSQL gives a store's version and decision epoch, with each mark that is newer than some version.
const sincePlanSQL = `SELECT version, pg_sequence_last_value('cleave.era'), since, relation, decider FROM cleave.meta LEFT JOIN cleave.marks ON since > %d`

func (g *gate) open(ctx context.Context, marker *xact.Marker, closed gates) error {
	defer g.conn.Release()
	conn := g.conn.Conn().PgConn()
	if conn.TxStatus() != 'T' {
		return errors.Join(errors.New("it was not closed"), conn.Exec(ctx, `ROLLBACK`).Close())
	}
	results, err := conn.Exec(ctx, fmt.Sprintf(`ROLLBACK; `+sincePlanSQL, g.grant.State.Version)).ReadAll()
	if err != nil {
		return err
	}
	rows := results[1].Rows
	epoch, _ := strconv.ParseInt(string(rows[0][1]), 10, 64)
	if len(g.tables) > 0 && (!g.planHolds(rows, closed) || !marker.Covers(g.store, g.tables, xact.JoinedMark, epoch)) {
		_, err := g.store.Refresh(ctx)
		return errors.Join(errMarksChanged, err)
	}
	return g.store.Vouch(ctx, g.grant)
}

// planHolds takes the rows of sincePlanSQL. It says whether each version since the plan has only made marks, and none of those calls for
// another gate. A large schema has new marks all the time.
func (g *gate) planHolds(rows [][][]byte, closed gates) bool {
	versions, fresh := map[string]bool{}, &store.State{Marks: store.Marks{}}
	for _, row := range rows {
		if since, table, decider := row[2], string(row[3]), string(row[4]); since != nil {
			versions[string(since)] = true
			fresh.Marks.Add(table, decider)
		}
	}
	isOpen := func(decider string) bool {
		return !slices.ContainsFunc(closed, func(other *gate) bool { return other.store.Name == decider })
	}
	version, _ := strconv.ParseInt(string(rows[0][0]), 10, 64)
	return version == g.grant.State.Version+int64(len(versions)) &&
		!slices.ContainsFunc(g.tables, func(table string) bool { return slices.ContainsFunc(xact.Deciders(fresh, table), isOpen) })
}
