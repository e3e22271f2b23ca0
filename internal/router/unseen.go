package router

import (
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// queueUnseen goes ahead of a statement, for the marks that it leaves on connections without a call that shows it.
func (s *session) queueUnseen(p *txn.Participant, r *request) {
	if r.State.Folds && p.Conn().PlannedFor != s.pid {
		p.Conn().PlannedFor = s.pid
		p.Conn().QueueSilent(&wire.Query{SQL: `DISCARD PLANS`})
	}
	if r.State.Discards || r.State.FreeSQL && mentions(r, analyze.DiscardsSequences) {
		s.missPending()
		s.miss(&analyze.Plan{Opaque: true})
	}
	for _, name := range r.State.Defines {
		if !isPrivateSetting(name) {
			p.Conn().MayDefine(name)
			s.define(name)
		}
	}
	for _, action := range r.State.Cascades {
		at := s.tx.View.Place(action.Table.Group).Store
		if at == nil {
			continue
		}
		if draws(action.Plan) {
			s.miss(action.Plan)
		}
		if action.SessionState { // the commit reads back what has lasted
			c := &s.notes(s.tx.Participant(at)).settings
			s.tx.ChangedSettings, s.tx.SettingsLast, c.unknown, c.unread, c.opaque = true, true, true, true, c.opaque || action.Opaque
			s.notes(s.tx.Participant(at)).settings.note(slices.Concat(action.Settings, s.tx.View.Catalog.Settings)...)
		}
	}
}

// refuseCascadedLocks comes before a statement.
func (s *session) refuseCascadedLocks(r *request) error {
	for _, action := range r.State.Cascades {
		if at := s.tx.View.Place(action.Table.Group).Store; action.Advisory && (action.SessionLock || at != s.stores.First()) {
			e := sqlstate.Errorf(sqlstate.Unsupported, "a foreign key's action on %s would take an advisory lock out of the router's sight", action.Table)
			e.Hint = "Delete or update the children in a statement of their own, or keep them in their parent's store."
			return e
		}
	}
	return nil
}
