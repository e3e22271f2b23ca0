package exec

import (
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// Two kinds of write run ahead of the barrier, and run again after it if they may have missed a commit.
//
// An insert that reads nothing needs the barrier only so that its foreign keys find a parent which another transaction
// is still committing. When its own transaction has written the parents' table, the parent is nearly always its own.
//
// An update of one row by a unique key waits in the store for any participant that has changed that row, and then takes the newest version.
// So if it finds its row and succeeds, the barrier would have changed nothing.
//
// A savepoint gives rows another xmin than their transaction's id. So an update that is the first in its store has none, and begins there again instead.
// Any other write runs ahead only for a hot row's holder, since its table then refuses to show xmin.

var (
	beforeAhead = wire.Query{SQL: "SAVEPOINT cleave_ahead"}
	keepAhead   = wire.Query{SQL: "RELEASE cleave_ahead"}
	undoAhead   = wire.Query{SQL: "ROLLBACK TO cleave_ahead"}
)

// stuckAhead is when a statement begins a barrier after all.
const stuckAhead = 50 * time.Millisecond

var errRanAhead = sqlstate.Errorf(sqlstate.Retry, "an update may have missed a concurrent commit; run it again")

func (x *Executor) mayRunAhead(p *txn.Participant, r *state.Request) bool {
	if r.Kind != analyze.Update {
		return x.Deferral.Holds() && x.MayNest(r.Plan)
	}
	if r.RanAhead || !x.mayWaitForDecided() {
		return false
	}
	if !p.Begun() {
		return x.Pinned[p.Store] == nil && (!r.Alone || x.recordOf(r.Statement).isRested())
	}
	return x.MayNest(r.Plan)
}

func (x *Executor) runAhead(p *txn.Participant, r *state.Request) (tag string, err error) {
	first := r.Kind == analyze.Update && !p.Begun()
	if r.Kind == analyze.Update {
		p.RetireBarrier()
	}
	lasts := x.Tx.Connected() || r.Alone
	if r.Listing = x.listingAhead(p, r, lasts); lasts && r.Listing == nil {
		x.Tx.StartBarrier(p) // otherwise a statement in another store is likely to retire it before the commit
	}
	defer x.helpIfStuck(p, r.Writes[0].Qualified)()
	if x.NoteUse(p, r); !first {
		x.conns.Of(p).ranAhead++
		p.Owe(beforeAhead)
	}
	start := x.Out.Mark()
	x.Out.Provide(func() (bool, error) { return r.Kind == analyze.Insert, nil }) // an update's notices and row wait for its outcome
	tag, err = x.RunInside(p, r)
	x.endAhead(p, r, mayHaveMissed(r, tag, err))
	if err = x.Out.Settle(true, err); !mayHaveMissed(r, tag, err) || !p.Begun() {
		if err == nil && !first {
			p.Owe(keepAhead)
		}
		return tag, err
	}
	if !x.Out.Retract(start) {
		return "", errMissedCommit
	}
	if r.RanAhead = true; first {
		return "", errRanAhead
	}
	if err := x.Tx.RollBackTo(p, undoAhead); err != nil {
		return "", err
	}
	p.Owe(keepAhead)
	x.Clock.Undone(p)
	x.Keys.ForgetParents()
	if err := x.Tx.AwaitBarrier(p, r.Plan); err != nil {
		return "", err
	}
	return x.RunInside(p, r)
}

func mayHaveMissed(r *state.Request, tag string, err error) bool {
	if r.Kind == analyze.Insert {
		return sqlstate.Of(err) == sqlstate.ForeignKeyViolation
	}
	return err == nil && tag != "UPDATE 1" || mayComeOfVersion(err) && !wire.IsStalePlan(err)
}
