package deferral

import (
	"slices"

	"cleave/internal/hot/licence"
	"cleave/internal/hot/shape"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A borrower is shown the effect of orders that are still undecided. Whatever begins afterwards, and could tell that, first waits for
// their decisions. See package licence. From there on, barriers and cuts see to them as to any other transaction.
//
// A deferred insert need not wait: it waits for such an order's claims, and it runs if it misses a parent.

// AwaitLent comes before any statement that really runs.
func (d *Deferral) AwaitLent(r *state.Request) error {
	if !d.AmidLoans() || isAboutSession(r.Kind) {
		return nil
	}
	named, anything := namedBy(r), d.mayTellAnything(r.Plan)
	if len(named) == 0 && !anything {
		return nil
	}
	known, err := d.licences(named)
	switch {
	case known == nil:
		return err
	case d.mayTellOrders(known, r):
		return d.awaitShown(known, licence.ToSee)
	case r.MayWrite && d.Tx.State != state.Explicit: // its commit may go with it
		return d.awaitShown(known, licence.ToFollow)
	}
	return nil
}

func namedBy(r *state.Request) []*catalog.Relation {
	return slices.Concat(r.Writes, r.Reads, r.Locks, r.Sequences, r.Consults)
}

// mayTellOrders says whether a statement could learn of those that have been shown under a state's licences.
func (d *Deferral) mayTellOrders(known *store.State, r *state.Request) bool {
	return d.mayTellAnything(r.Plan) || coversAny(known, namedBy(r)) ||
		slices.ContainsFunc(r.Writes, func(table *catalog.Relation) bool { return keysReach(known, table, r.Plan) })
}

// EndStranded revokes the licences that a store's writers may have passed, and says whether the statement could tell that.
func (d *Deferral) EndStranded(known *store.State, r *state.Request) (bool, error) {
	names := licence.Stranded(known)
	if names == nil || !d.mayTellOrders(known, r) {
		return false, nil
	}
	for _, name := range names {
		if err := d.hot.licences.Revoke(d.Tx.Context(), name, licence.ToSee); err != nil {
			return true, err
		}
	}
	return true, nil
}

// AmidLoans is false if no statement that has come by now need wait. Otherwise none may run as part of another.
func (d *Deferral) AmidLoans() bool {
	known := licence.Witness(d.Stores)
	return known == nil || licence.Any(known)
}

// AwaitLentToCommit comes before a commit. The queue sees to one that goes in a batch.
func (d *Deferral) AwaitLentToCommit() error {
	writer := slices.IndexFunc(d.Tx.Participants(), func(p *txn.Participant) bool { return p.Begun() && p.Writer })
	if writer < 0 || d.Any() || d.Tx.State != state.Explicit && len(d.items) == 0 {
		return nil
	}
	known := licence.Witness(d.Stores)
	if known == nil {
		g, err := d.Tx.Participants()[writer].Store.AwaitBriefly(d.Tx.Context())
		if err != nil {
			return err
		}
		known = g.State
	}
	if !licence.Any(known) {
		return nil
	}
	need := licence.Need(d.mayReadLate() || d.keys.ChecksLate())
	return d.awaitShown(known, need)
}

// awaitLentToRehearse comes before the rehearsal of a write.
func (d *Deferral) awaitLentToRehearse(r *state.Request) (err error) {
	switch u := &d.use; {
	case u.Kind == shape.Insert && !d.ordered():
		_, err = d.awaitLentIn(append(slices.Clip(r.Sequences), r.Reads...)...)
	case u.Kind == shape.Insert:
		_, err = d.awaitLentIn(r.Reads...)
	case u.Kind == shape.Update && !u.borrows:
		u.amidLoans, err = d.awaitLentIn(u.Table)
	}
	return err
}

// awaitLentIn comes before a rehearsal that reads stored rows of these relations, or draws from them. It says whether they are covered.
func (d *Deferral) awaitLentIn(relations ...*catalog.Relation) (bool, error) {
	if len(relations) == 0 {
		return false, nil
	}
	known, err := d.licences(relations)
	if known == nil || !coversAny(known, relations) {
		return false, err
	}
	return true, d.awaitShown(known, licence.ToSee)
}

// licences returns a state that has them, or nil if there are none. If no lease runs, it takes one that the statement will need.
func (d *Deferral) licences(named []*catalog.Relation) (*store.State, error) {
	known := licence.Witness(d.Stores)
	if known == nil && len(named) > 0 {
		at, err := d.Tx.Locate(named[0], false)
		if err != nil {
			return nil, err
		}
		known = at.Last().State
	} else if known == nil {
		g, err := d.Stores.First().AwaitBriefly(d.Tx.Context())
		if err != nil {
			return nil, err
		}
		known = g.State
	}
	if !licence.Any(known) {
		known = nil
	}
	return known, nil
}

func (d *Deferral) awaitShown(known *store.State, need licence.Need) error {
	if err := d.awaitLenders(false); err != nil || d.Tx.NoBarrier { // which fails nobody, however long it takes
		return err
	}
	defer d.Tx.Revealed(nil) // a barrier that has begun by now has passed over those orders
	return d.hot.licences.Await(d.Tx.Context(), known, need)
}

func coversAny(known *store.State, relations []*catalog.Relation) bool {
	return slices.ContainsFunc(relations, func(rel *catalog.Relation) bool {
		return licence.Covers(known, rel.Qualified) || rel.Root != nil && licence.Covers(known, rel.Root.Qualified)
	})
}

// keysReach says whether a write's foreign keys may lead to a table that is covered.
func keysReach(known *store.State, table *catalog.Relation, p *analyze.Plan) bool {
	return len(table.ReferencedBy) > 0 && !p.Blind ||
		slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool { return coversAny(known, []*catalog.Relation{key.Parent}) }) ||
		slices.ContainsFunc(table.Children, func(partition *catalog.Relation) bool { return keysReach(known, partition, p) })
}

// mayTellAnything says whether a statement may learn of an order otherwise than from the relations of its plan.
func (d *Deferral) mayTellAnything(p *analyze.Plan) bool {
	return p.Kind < analyze.Select || p.Kind > analyze.CopyOut || p.Opaque || p.Unknown || p.LargeObjects || p.Advisory || p.State.TriesLocks ||
		p.SequenceList || p.Notifies || d.Tx.KeepsSnapshot()
}

func isAboutSession(k analyze.Kind) bool {
	return slices.Contains([]analyze.Kind{
		analyze.Begin, analyze.Commit, analyze.Rollback, analyze.Savepoint, analyze.Release, analyze.RollbackTo, analyze.Set, analyze.SetTransaction,
		analyze.Show, analyze.Deallocate, analyze.Discard, analyze.Listen, analyze.Unlisten,
	}, k)
}
