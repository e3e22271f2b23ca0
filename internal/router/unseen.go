package router

import (
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// queueUnseen goes ahead of a statement, for the marks that it leaves on connections without a call that shows it.
func (s *session) queueUnseen(p *participant, r *request) {
	if r.State.Folds && p.conn.PlannedFor != s.pid {
		p.conn.PlannedFor = s.pid
		p.conn.QueueSilent(&wire.Query{SQL: `DISCARD PLANS`})
	}
	if r.State.Discards || r.State.FreeSQL && mentions(r, analyze.DiscardsSequences) {
		s.missPending()
		s.miss(&analyze.Plan{Opaque: true})
	}
	for _, name := range r.State.Defines {
		if !isPrivateSetting(name) {
			p.conn.MayDefine(name)
			s.define(name)
		}
	}
	for _, action := range r.State.Cascades {
		at := s.view.Place(action.Table.Group).Store
		if at == nil {
			continue
		}
		if draws(action.Plan) {
			s.miss(action.Plan)
		}
		if action.SessionState { // the commit reads back what has lasted
			c := &s.tx.participant(at).settings
			s.tx.changedSettings, s.tx.settingsLast, c.unknown, c.unread, c.opaque = true, true, true, true, c.opaque || action.Opaque
			s.tx.participant(at).noteSettings(slices.Concat(action.Settings, s.view.Catalog.Settings)...)
		}
	}
}

// refuseCascadedLocks comes before a statement.
func (s *session) refuseCascadedLocks(r *request) error {
	for _, action := range r.State.Cascades {
		if at := s.view.Place(action.Table.Group).Store; action.Advisory && (action.SessionLock || at != s.stores.First()) {
			e := sqlstate.Errorf(sqlstate.Unsupported, "a foreign key's action on %s would take an advisory lock out of the router's sight", action.Table)
			e.Hint = "Delete or update the children in a statement of their own, or keep them in their parent's store."
			return e
		}
	}
	return nil
}
