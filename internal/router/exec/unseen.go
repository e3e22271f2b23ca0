package exec

import (
	"slices"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/sequences"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

var discardPlans = wire.Query{SQL: `DISCARD PLANS`}

// queueUnseen goes ahead of a statement, for the marks that it leaves on connections without a call that shows it.
func (x *Executor) queueUnseen(p *txn.Participant, r *state.Request) {
	if r.State.Folds && p.Conn().PlannedFor != x.PID {
		p.Conn().PlannedFor = x.PID
		p.Conn().QueueSilent(&discardPlans)
	}
	if r.Notes && (r.State.Calls || r.SessionState) && (r.Opaque || len(r.Changes) > 0) {
		p.Conn().QueueSilent(new(x.Keys.Enforcer().WatchSettings(slices.Concat(x.Keeper.MayHaveChanged(p), r.State.Defines))))
	}
	if r.State.Discards || r.State.FreeSQL && state.Mentions(r, analyze.DiscardsSequences) {
		x.Sequences.MissPending()
		x.Sequences.Miss(sequences.AnyDraw)
	}
	x.noteDefines(p, r.Plan)
	for _, action := range r.State.Cascades {
		if sequences.Draws(action.Plan) {
			x.Sequences.Miss(action.Plan)
		}
	}
}

func (x *Executor) noteDefines(p *txn.Participant, plan *analyze.Plan) {
	for _, name := range plan.State.Defines {
		if !settings.IsPrivateSetting(name) {
			p.Conn().MayDefine(name)
			x.Keeper.Define(name)
		}
	}
}

// refuseCascadedLocks comes before a statement.
func (x *Executor) refuseCascadedLocks(r *state.Request) error {
	for _, action := range r.State.Cascades {
		if at := x.Tx.View.Place(action.Table.Group).Store; action.Advisory && (action.SessionLock || at != x.Stores.First()) {
			e := unsupported.AdvisoryLock.Errorf("a foreign key's action on %s would take an advisory lock out of the router's sight", action.Table)
			e.Hint = "Delete or update the children in a statement of their own, or keep them in their parent's store."
			return e
		}
	}
	return nil
}
