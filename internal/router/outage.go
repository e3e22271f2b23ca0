package router

import (
	"slices"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A lease outlasts its primary, so a statement can pass the check in owner and then wait for a dead store: in its pool,
// at its barrier, or to be tried again. If its transaction holds other stores' connections, it is interrupted.

const outageCheck = 250 * time.Millisecond

// noteStatement says what the session is running, or with nil that it has finished.
func (in *interrupts) noteStatement(plan *analyze.Plan) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.underWay = plan
}

func (r *Router) watchOutages() {
	for sleep.For(r.life, outageCheck) {
		for _, at := range r.stores.All() {
			select {
			case <-at.Down():
				for _, s := range r.sessions.Range {
					s.(*session).giveUpOn(at) //nolint:forcetypeassert // the map holds nothing else
				}
			default:
			}
		}
	}
}

// giveUpOn leaves alone a statement that has reached the store, whose fate is its connection's.
func (s *session) giveUpOn(at *store.Store) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.underWay == nil || slices.ContainsFunc(s.held, func(h holding) bool { return h.store == at.Name }) {
		return
	}
	v := s.tracker.Latest()
	there := func(rel *catalog.Relation) bool { return v.Place(rel.Group).Store == at }
	if slices.ContainsFunc(slices.Concat(s.underWay.Reads, s.underWay.Writes, s.underWay.Locks, s.underWay.Sequences), there) {
		s.cancel(sqlstate.Errorf(sqlstate.Retry, "store %s has no primary", at.Name))
	}
}
