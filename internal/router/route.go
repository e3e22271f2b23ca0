package router

import (
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// owner returns the store that a relation's rows are in, waiting out a flip or a failover. A writer or locker enters
// the relation's group until its transaction ends, and a flip lets it finish.
func (s *session) owner(rel *catalog.Relation, writer bool) (*store.Store, error) {
	tx := &s.tx
	for _, e := range tx.entered {
		if e.group == rel.Group {
			return e.store, s.requireNotEvicted(e)
		}
	}
	// Work that waited out an outage with connections to other stores would leave none for work that needs only those.
	if at := s.tracker.Latest().Place(rel.Group).Store; at != nil && !at.Last().Valid() && tx.connected() {
		if err := at.AwaitUnlessDown(s.ctx); err != nil {
			return nil, err
		}
	}
	place, err := s.tracker.Locate(s.ctx, rel.Group, writer)
	if err != nil {
		return nil, err
	}
	s.view = s.tracker.Latest()
	if place.Peer != "" {
		s.readyForFlip(place)
	}
	if writer {
		tx.entered = append(tx.entered, entry{group: rel.Group, store: place.Store, evictions: place.Evictions})
	}
	if tx.frozen != nil {
		if then := tx.frozen.Place(rel.Group); then.Store != place.Store || then.Epoch != place.Epoch {
			return nil, sqlstate.Errorf(sqlstate.Retry, "could not serialize access: %s has moved since the transaction's snapshot", rel)
		}
	}
	return place.Store, nil
}

// leaveGroups undoes the entries that the transaction made after its first keep.
func (s *session) leaveGroups(keep int) {
	for _, e := range s.tx.entered[keep:] {
		s.tracker.Leave(e.group)
	}
	s.tx.entered = s.tx.entered[:keep]
}

// route appends the stores that a statement needs to homes, those that it writes first. There is at least one.
func (s *session) route(plan *analyze.Plan, homes []*store.Store) ([]*store.Store, error) {
	if s.tx.isolation == repeatableRead && s.tx.frozen == nil {
		s.surveyOwners() // its snapshot must take in every owner
	}
	for i, relations := range [...][]*catalog.Relation{plan.Writes, plan.Locks, plan.Sequences, plan.Reads} {
		for _, rel := range relations {
			at, err := s.owner(rel, i < 3)
			if err != nil {
				return nil, err
			}
			if !slices.Contains(homes, at) {
				homes = append(homes, at)
			}
		}
	}
	if plan.SequenceList && len(s.view.Owners) > 1 {
		e := sqlstate.Errorf(sqlstate.Unsupported, "the catalog lacks the values of sequences in other stores")
		e.Hint = "Select last_value from the sequence itself. For a dump, use cleave backup."
		return nil, e
	}
	first := s.stores.First()
	needsFirst := plan.Advisory || plan.Temp || plan.LargeObjects || plan.Unknown && (s.pinned[first] != nil || s.tx.changedSchema)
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
func (s *session) stateHome(plan *analyze.Plan) *store.Store {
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
func (s *session) nearestStore() *store.Store {
	if i := slices.IndexFunc(s.tx.participants, func(p *participant) bool { return p.begun && p.mustDecide }); i >= 0 {
		return s.tx.participants[i].store
	}
	for _, p := range s.tx.participants {
		if p.begun {
			return p.store
		}
	}
	return s.anyStore()
}

// anyStore is the first store, unless that is down and another with the schema is up.
func (r *Router) anyStore() *store.Store {
	for _, at := range r.tracker.Latest().Seeded {
		if at.Last().Valid() {
			return at
		}
	}
	for _, at := range r.stores.All() {
		if at.Resting() {
			return at
		}
	}
	return r.stores.First()
}

// surveyOwners brings the session's view up to date with the stores that this router has not used lately.
func (s *session) surveyOwners() {
	s.stores.WakeAll()
	s.view = s.tracker.Latest()
}
