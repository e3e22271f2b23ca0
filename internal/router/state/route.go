package state

import (
	"slices"

	"cleave/internal/pg/unsupported"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Route appends the stores that a statement needs to homes, those that it writes first. There is at least one.
func (s *Session) Route(plan *analyze.Plan, homes []*store.Store) ([]*store.Store, error) {
	if s.Tx.Alone && len(s.Pinned) == 0 && strategy.PlainRead(plan) && !s.Tx.View.Place(plan.Reads[0].Group).Open {
		at, err := s.Tx.LocateLoneRead(plan.Reads[0])
		return append(homes, at), err
	}
	return s.route(plan, homes)
}

func (s *Session) route(plan *analyze.Plan, homes []*store.Store) ([]*store.Store, error) {
	if s.Tx.Isolation == txn.RepeatableRead && s.Tx.Frozen == nil {
		s.Tx.SurveyOwners() // its snapshot must take in every owner
	}
	for i, relations := range [...][]*catalog.Relation{plan.Writes, plan.Locks, plan.Sequences, plan.Reads} {
		for _, rel := range relations {
			at, err := s.Tx.Locate(rel, i < 3 && !plan.SequenceScan || plan.Commits)
			if err != nil {
				return nil, err
			}
			if !slices.Contains(homes, at) {
				homes = append(homes, at)
			}
		}
	}
	if plan.SequenceList {
		if err := s.awaitMovingSequences(); err != nil {
			return nil, err
		}
	}
	if plan.SequenceList && len(s.Tx.View.Owners) > 1 {
		e := unsupported.SequenceValue.Errorf("the catalog lacks the values of sequences in other stores")
		e.Hint = "Select last_value from the sequence itself. For a dump, use cleave backup."
		return nil, e
	}
	first := s.Stores.First()
	needsFirst := plan.Advisory || plan.Temp || plan.LargeObjects || plan.Unknown && (s.Pinned[first] != nil || s.Tx.ChangedSchema)
	if at := s.stateHome(plan); at != nil && len(homes) == 0 {
		homes = append(homes, at)
	}
	needsFirst = needsFirst || plan.QueriesCatalog()
	if len(homes) == 0 {
		needsFirst = needsFirst || plan.SystemCatalog || plan.Unknown || plan.MayWrite || plan.Opaque || plan.SessionState || plan.BackendPID
		if !needsFirst {
			return append(homes, s.NearestStore()), nil
		}
	}
	if needsFirst && !slices.Contains(homes, first) {
		homes = append(homes, first)
	}
	return homes, nil
}

// stateHome returns the store that has the cursor or the seed which a statement needs, or nil.
func (s *Session) stateHome(plan *analyze.Plan) *store.Store {
	switch c, declared := s.Cursors[plan.Name]; {
	case declared:
		return c.Store
	case s.Tx.CursorAt != nil && (plan.State.TakesCursor || plan.State.ListsCursors):
		return s.Tx.CursorAt
	case plan.State.Random:
		return s.pins.seed.at
	}
	return nil
}

// NearestStore is where a statement that needs no particular store is cheapest. Listeners hear every store, so
// a NOTIFY goes with the participant that cannot be prepared in any case.
func (s *Session) NearestStore() *store.Store {
	if i := slices.IndexFunc(s.Tx.Participants(), func(p *txn.Participant) bool { return p.Begun() && p.MustDecide }); i >= 0 {
		return s.Tx.Participants()[i].Store
	}
	for _, p := range s.Tx.Participants() {
		if p.Begun() {
			return p.Store
		}
	}
	return s.Tracker.AnyStore()
}

// awaitMovingSequences waits out their flips, which use them up in the old owner.
func (s *Session) awaitMovingSequences() error {
	for _, rel := range s.Tx.View.Catalog.Relations {
		if rel.Kind == catalog.Sequence && s.Tx.View.Place(rel.Group).Peer != "" {
			if _, err := s.Tx.Locate(rel, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// MainHome returns the store that runs a statement's functions. For a read of several it is the first, if that is one.
func (s *Session) MainHome(r *Request) (*store.Store, error) {
	if r.Kind == analyze.DDL {
		return s.Stores.First(), nil
	}
	var buf [4]*store.Store
	homes, err := s.Route(r.Plan, buf[:0])
	if err != nil {
		return nil, err
	}
	if first := s.Stores.First(); len(r.Writes)+len(r.Locks) == 0 && slices.Contains(homes, first) {
		return first, nil
	}
	return homes[0], nil
}

// RunsOnlyAt says whether a store owns all that a statement reads and writes.
func (s *Session) RunsOnlyAt(plan *analyze.Plan, at *store.Store) bool {
	elsewhere := func(rel *catalog.Relation) bool { return s.Tx.View.Place(rel.Group).Store != at }
	return !slices.ContainsFunc(plan.Reads, elsewhere) && !slices.ContainsFunc(plan.Writes, elsewhere)
}
