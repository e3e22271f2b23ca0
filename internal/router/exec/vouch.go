package exec

import (
	"context"

	"cleave/internal/commit/xact"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// Several checks come only after a statement, and a long answer or a notice is sent before that. So each part of an answer waits
// until it is known that no check can find fault with it. Where only the statement's end can tell, all of it waits for that.

// answer is what is known of the present statement's.
type answer struct {
	to       *state.Request
	from     *txn.Participant // nil until a store begins it
	withheld bool             // until the statement has passed every check
	schema   int64            // the latest catalog that is known to give it no other code; 0 until the store has been asked
}

// BeginAnswer comes before a client's statement, or a read of its cursor.
func (x *Executor) BeginAnswer(call *Call) {
	a := &call.own.answer
	*a = answer{to: call.Request}
	x.Out.Provide(func() (bool, error) { return x.vouchSoFar(a), nil })
}

// EndAnswer follows all its checks.
func (x *Executor) EndAnswer(call *Call) {
	stands := call.Err == nil || !call.own.answer.withheld || call.Followers != nil || !x.IsOwnError(call.Err)
	call.Err = x.Out.Settle(stands, call.Err)
}

// withhold goes with a check that only the statement's own backend can make. A procedure that commits is beyond being taken back,
// and its notices may be all that shows its progress.
func (x *Executor) withhold(r *state.Request) {
	x.answer.withheld = x.answer.withheld || !r.Commits || !r.Alone
}

// vouchSoFar says whether what the statement has answered until now may be sent.
func (x *Executor) vouchSoFar(a *answer) bool {
	if !a.withheld && a.from != nil {
		a.withheld = !x.Tx.SnapshotHolds(a.from) || x.mayHaveNewCode(a)
	}
	return !a.withheld
}

// mayHaveNewCode asks the store when an answer begins. The statement has its locks by then, so only its functions can change later.
func (x *Executor) mayHaveNewCode(a *answer) bool {
	r, at := a.to, a.from.Store
	state := at.Last().State
	known := max(x.Tracker.Latest().Catalog.Version, state.Schema)
	if r.Plan == nil || !x.mayBeOutplanned(r) || a.schema != 0 && (!r.State.Calls || known <= a.schema && !xact.SchemaCrossed(state)) {
		return false
	}
	ctx, cancel := context.WithTimeout(x.Tx.Context(), store.HoldLimit)
	defer cancel()
	a.schema = max(a.schema, r.Version)
	if later, err := txn.SchemaMayBeLater(ctx, at, a.schema); err != nil || !later {
		a.schema = max(a.schema, known)
		return err != nil
	}
	gain, err := x.gainOf(ctx, at, r.Statement)
	a.schema = max(a.schema, known)
	return err != nil || gain.Any()
}
