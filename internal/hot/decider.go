package hot

import (
	"context"
	"errors"
	"slices"
	"time"

	"cleave/internal/base/crashpoint"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store/pool"
)

// A batch takes its rows in another order than its clients would. So it waits for a row only while it holds none, and
// then takes the rest only if they are free. No client can meet it in a deadlock over them.

var errFree = errors.New("the row is free again")

// The main lanes of different processes take turns too.
var takeTurn = wire.Query{SQL: `SELECT pg_catalog.pg_advisory_xact_lock(pg_catalog.hashtextextended('cleave hot', 0))`}

// decide commits the trials of a main lane in one transaction, and leaves out those that are at fault.
func (r *runner) decide(ctx context.Context, trials []*trial) {
	r.markHeld(r.lane, ownSteps(trials))
	for _, t := range trials {
		t.err = errUndecided
	}
	for {
		if trials = slices.DeleteFunc(slices.Clone(trials), (*trial).atFault); len(trials) == 0 {
			return
		}
		r.tryTogether(ctx, trials)
		switch first := trials[0]; {
		case first.err == nil || first.sent:
			return
		case slices.ContainsFunc(trials, (*trial).atFault), sqlstate.Of(first.err) != "" && setApart(trials...):
		default:
			for i := 0; len(trials) > 1 && i < len(trials); i++ {
				r.decide(ctx, trials[i:i+1])
			}
			return
		}
	}
}

func (r *runner) tryTogether(ctx context.Context, trials []*trial) {
	conn, err := r.pools.Get(ctx, r.decider, r.origin.Login, r.settings, pool.Batch)
	if err != nil {
		for _, t := range trials {
			t.err = err
		}
		return
	}
	defer func() { go release(conn) }() // an error has freed its locks already
	f := r.begin(conn)
	f.add(&takeTurn, lockTimeout(briefWait))
	f.lock(ownSteps(trials))
	f.add(&checkBatch)
	r.turns[r.decider].Lock()
	defer r.turns[r.decider].Unlock()
	r.conclude(f, trials)
}

// awaitRow begins a transaction, and waits in it for the lane's own row. It returns errFree if the main lane is likely
// to find the row free too, since a batch of this lane's own holds up every other.
func (r *runner) awaitRow(conn *pool.Conn, t *trial) error {
	f := r.begin(conn)
	f.await(t.own, r.lane.row)
	r.lane.crossed.Store(false)
	start := time.Now()
	_, err := f.fly()
	r.waited = time.Since(start) > queuedWait && !r.lane.crossed.Load()
	if err == nil && !r.waited && !slices.ContainsFunc(t.batch, func(w *waiter) bool { return w.hops >= seizeAt }) {
		return errFree
	}
	return err
}

// seize takes those of the trial's rows that are free.
func seize(conn *pool.Conn, t *trial) error {
	f := &flight{conn: conn}
	f.lock(t.own)
	f.add(lockTimeout(briefWait), &wire.Query{SQL: "SET LOCAL cleave.batch_spoilt = off"})
	_, err := f.fly()
	return err
}

func (r *runner) begin(conn *pool.Conn) *flight {
	if schema := uint64(r.origin.Catalog); conn.Schema != schema {
		conn.ForgetPrepared()
		conn.Schema = schema
	}
	f := &flight{conn: conn}
	f.add(&wire.Query{SQL: Begin}, r.origin.setUp(true, longWait))
	return f
}

// conclude ends a flight with the trials' steps and their decision, and gives each trial the outcome.
func (r *runner) conclude(f *flight, trials []*trial) {
	var ids []xact.ID
	for _, t := range trials {
		ids = append(ids, t.ids...)
	}
	f.run(ownSteps(trials))
	f.add(lockTimeout(longWait), new(r.committer.Decide(ids...)), &wire.Query{SQL: "COMMIT"}) // it may wait for a cut
	results, err := f.fly()
	if err == nil {
		crashpoint.Hit("hot/decided")
		err = xact.CheckCommit(results[len(results)-1])
	}
	for _, t := range trials {
		t.err, t.sent = err, sqlstate.Of(err) == ""
	}
}

// setApart has each statement run by itself from now on, so that a failure names it. It says whether that is new.
func setApart(trials ...*trial) (changed bool) {
	for _, t := range trials {
		for _, w := range t.batch {
			changed, w.apart = changed || !w.apart, true
		}
	}
	return changed
}

func ownSteps(trials []*trial) (steps []*Step) {
	for _, t := range trials {
		steps = append(steps, t.own...)
	}
	return steps
}

func release(conn *pool.Conn) {
	if conn.TxStatus != 'I' && conn.Lost() == nil {
		_, _ = conn.Exec(context.Background(), wire.Query{SQL: "ROLLBACK"}) // Release closes it otherwise
	}
	conn.Release()
}
