package router

import (
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// route appends the stores that a statement needs to homes, those that it writes first. There is at least one.
func (s *sessionState) route(plan *analyze.Plan, homes []*store.Store) ([]*store.Store, error) {
	if s.tx.Isolation == txn.RepeatableRead && s.tx.Frozen == nil {
		s.tx.SurveyOwners() // its snapshot must take in every owner
	}
	for i, relations := range [...][]*catalog.Relation{plan.Writes, plan.Locks, plan.Sequences, plan.Reads} {
		for _, rel := range relations {
			at, err := s.tx.Locate(rel, i < 3 || plan.Commits)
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
	if plan.SequenceList && len(s.tx.View.Owners) > 1 {
		e := sqlstate.Errorf(sqlstate.Unsupported, "the catalog lacks the values of sequences in other stores")
		e.Hint = "Select last_value from the sequence itself. For a dump, use cleave backup."
		return nil, e
	}
	first := s.stores.First()
	needsFirst := plan.Advisory || plan.Temp || plan.LargeObjects || plan.Unknown && (s.pinned[first] != nil || s.tx.ChangedSchema)
	if at := s.stateHome(plan); at != nil && len(homes) == 0 {
		homes = append(homes, at)
	}
	// A query that reads the catalog beside a table must see the first store's, unless it joins the two by tableoid.
	needsFirst = needsFirst || plan.State.ReadsCatalog && !plan.State.ListsCursors && plan.Kind == analyze.Select && !plan.MayWrite && !plan.State.TableOID &&
		len(plan.Locks)+len(plan.Sequences) == 0
	if len(homes) == 0 {
		needsFirst = needsFirst || plan.SystemCatalog || plan.Unknown || plan.MayWrite || plan.Opaque || plan.SessionState || plan.BackendPID
		if !needsFirst {
			return append(homes, s.nearestStore()), nil
		}
	}
	if needsFirst && !slices.Contains(homes, first) {
		homes = append(homes, first)
	}
	return homes, nil
}

// stateHome returns the store that has the cursor or the seed which a statement needs, or nil.
func (s *sessionState) stateHome(plan *analyze.Plan) *store.Store {
	switch c, declared := s.cursors[plan.Name]; {
	case declared:
		return c.store
	case s.tx.cursorAt != nil && (plan.State.TakesCursor || plan.State.ListsCursors):
		return s.tx.cursorAt
	case plan.State.Random:
		return s.pins.seed.at
	}
	return nil
}

// nearestStore is where a statement that needs no particular store is cheapest. Listeners hear every store, so
// a NOTIFY goes with the participant that cannot be prepared in any case.
func (s *sessionState) nearestStore() *store.Store {
	if i := slices.IndexFunc(s.tx.Participants(), func(p *txn.Participant) bool { return p.Begun() && p.MustDecide }); i >= 0 {
		return s.tx.Participants()[i].Store
	}
	for _, p := range s.tx.Participants() {
		if p.Begun() {
			return p.Store
		}
	}
	return s.tracker.AnyStore()
}

// awaitMovingSequences waits out their flips, which use them up in the old owner.
func (s *sessionState) awaitMovingSequences() error {
	for _, rel := range s.tx.View.Catalog.Relations {
		if rel.Kind == catalog.Sequence && s.tx.View.Place(rel.Group).Peer != "" {
			if _, err := s.tx.Locate(rel, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// mainHome returns the store that runs a statement's functions. For a read of several it is the first, if that is one.
func (s *sessionState) mainHome(r *request) (*store.Store, error) {
	if r.Kind == analyze.DDL {
		return s.stores.First(), nil
	}
	var buf [4]*store.Store
	homes, err := s.route(r.Plan, buf[:0])
	if err != nil {
		return nil, err
	}
	if first := s.stores.First(); len(r.Writes)+len(r.Locks) == 0 && slices.Contains(homes, first) {
		return first, nil
	}
	return homes[0], nil
}

func (s *sessionState) runsOnlyAt(plan *analyze.Plan, at *store.Store) bool {
	elsewhere := func(rel *catalog.Relation) bool { return s.tx.View.Place(rel.Group).Store != at }
	return !slices.ContainsFunc(plan.Reads, elsewhere) && !slices.ContainsFunc(plan.Writes, elsewhere)
}
