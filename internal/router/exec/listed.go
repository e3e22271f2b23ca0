package exec

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/shortcut"
	"cleave/internal/cross/join"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// A quick read does not wait for its barrier. The barrier's listing goes ahead of it in its own flight, and its answer stands
// unless one of the listed participants turns out to be committed. It then runs again. See models/listed.pml.

const (
	// quickRead bounds what a second run wastes.
	quickRead = 25 * time.Millisecond
	// mostReruns in a row make a shape wait for its barrier in its next 2^mostReruns runs.
	mostReruns = 8
)

var errMissedCommit = sqlstate.Errorf(sqlstate.Retry, "could not serialize access due to a concurrent commit")

// readRecord says whether that pays for a shape.
type readRecord struct {
	locksByScan bool           // see strategy.LocksByScan
	keys        *strategy.Keys // of a write or a locking read

	bindsSnapshot bool // see strategy.BindsSnapshot
	readsAtBind   bool // and it reads tables under that one

	tame   bool // a run on old rows does no harm
	quick  atomic.Bool
	reruns atomic.Int32 // in a row
	rest   atomic.Int32 // runs that are yet to wait for their barrier
}

func (x *Executor) recordOf(st analyze.Statement) *readRecord {
	record, ok := st.BarrierMemo.Load().(*readRecord)
	if !ok {
		record = &readRecord{tame: join.IsTame(st, x.Tx.View.Catalog), locksByScan: strategy.LocksByScan(st, x.Tx.View.Catalog)}
		if len(st.Writes)+len(st.Locks) > 0 {
			record.keys = strategy.KeysOf(st, x.Tx.View.Catalog)
			record.bindsSnapshot, record.readsAtBind = strategy.BindsSnapshot(st)
		}
		st.BarrierMemo.Store(record)
	}
	return record
}

func (record *readRecord) pays() bool { return record.quick.Load() && record.isRested() }

// isRested counts a run.
func (record *readRecord) isRested() bool { return record.rest.Load() <= 0 || record.rest.Add(-1) < 0 }

func (x *Executor) runListed(p *txn.Participant, r *state.Request) (tag string, err error) {
	record, passed := x.recordOf(r.Statement), false
	run := func(send func(*txn.Participant, *state.Request, strategy.Strategy) (string, error)) {
		began := time.Now()
		tag, err = send(p, r, x.chooseAt(p, r, strategy.Listed))
		record.quick.Store(time.Since(began) < quickRead)
	}
	mayFail := r.Alone && x.pointMemoOf(r.Statement).byKey && x.chooseAt(p, r, strategy.Listed) == strategy.Alone // and take no transaction with it
	saves := !record.tame && !r.Alone && !r.State.Calls && x.Deferral.Holds() && !x.Off.Has(shortcut.HeldRows)    // others wait for its two further trips
	if (record.tame || mayFail || saves) && record.pays() {
		if saves {
			p.Owe(beforeProof)
		}
		listing := &state.Listing{Twice: x.ShowsOrder(p.Store.Last().State, r.Statement) != nil}
		verdict := x.unlessMissed(p, r, listing, func() error { run(x.runPlainly); return err })
		if saves && err == nil {
			p.Owe(keepProved)
		}
		if verdict == nil {
			record.reruns.Store(0)
			return tag, err
		}
		if err != nil && p.Begun() && (!saves || x.revive(p) != nil) {
			return "", errMissedCommit
		}
		if err := x.confirmHarmless(p, r); err != nil {
			return "", err
		}
		record.rest.Store(1<<min(record.reruns.Add(1), mostReruns) - 2)
		passed = errors.Is(verdict, errMissedCommit)
	}
	if !passed {
		if err := x.Tx.AwaitBarrier(p, r.Plan); err != nil {
			return "", err
		}
	}
	run(x.runInOrder)
	return tag, err
}

// unlessMissed runs a read behind a listing. It returns nil if the outcome stands, and otherwise takes the answer back.
// After errMissedCommit the barrier has been passed.
func (x *Executor) unlessMissed(p *txn.Participant, r *state.Request, listing *state.Listing, run func() error) (verdict error) {
	tables := txn.CrossedReads(p.Store.Last().State, r.Plan)
	judge := sync.OnceFunc(func() {
		var missed bool
		if before, after := listing.Parse(); listing.Twice {
			missed, verdict = x.Tx.Lags(p.Store, before, after, tables)
		} else {
			missed, verdict = x.Tx.Missed(p, before, tables)
		}
		if missed {
			verdict = errMissedCommit
		}
	})
	holds := func() (bool, error) {
		if !listing.Answered() {
			return false, nil
		}
		judge()
		return verdict == nil, verdict
	}
	_ = x.Out.Provided(holds, func() (bool, error) { // verdict has its outcome
		r.Listing = listing
		err := run()
		if r.Listing = nil; !listing.Answered() || err != nil && !txn.MayComeOfRows(sqlstate.Of(err)) {
			verdict = nil
			return true, nil
		}
		return holds()
	})
	return verdict
}
