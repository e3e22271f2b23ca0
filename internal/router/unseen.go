package router

import (
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// queueUnseen goes ahead of a statement, for the marks that it leaves on connections without a call that shows it.
func (x *executor) queueUnseen(p *txn.Participant, r *request) {
	if r.State.Folds && p.Conn().PlannedFor != x.pid {
		p.Conn().PlannedFor = x.pid
		p.Conn().QueueSilent(&wire.Query{SQL: `DISCARD PLANS`})
	}
	if r.State.Discards || r.State.FreeSQL && mentions(r, analyze.DiscardsSequences) {
		x.sequences.missPending()
		x.sequences.miss(anyDraw)
	}
	for _, name := range r.State.Defines {
		if !isPrivateSetting(name) {
			p.Conn().MayDefine(name)
			x.keeper.define(name)
		}
	}
	for _, action := range r.State.Cascades {
		at := x.tx.View.Place(action.Table.Group).Store
		if at == nil {
			continue
		}
		if draws(action.Plan) {
			x.sequences.miss(action.Plan)
		}
		if action.SessionState { // the commit reads back what has lasted
			x.keeper.riskCascade(x.tx.Participant(at), action.Plan)
		}
	}
}

// refuseCascadedLocks comes before a statement.
func (x *executor) refuseCascadedLocks(r *request) error {
	for _, action := range r.State.Cascades {
		if at := x.tx.View.Place(action.Table.Group).Store; action.Advisory && (action.SessionLock || at != x.stores.First()) {
			e := sqlstate.Errorf(sqlstate.Unsupported, "a foreign key's action on %s would take an advisory lock out of the router's sight", action.Table)
			e.Hint = "Delete or update the children in a statement of their own, or keep them in their parent's store."
			return e
		}
	}
	return nil
}
