package deferral

import (
	"regexp"
	"slices"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A transaction defers only while it is blind. All that it has been told of its deferred statements is checked when they
// are applied, so it is as if they had been sent then. A statement that really runs could rest its answer
// on any lock that they would have taken. So they run first, unless branch.go finds that it cannot.

// MakeWay comes before a statement that runs, and runs the deferred ones unless it can tell nothing of them.
func (d *Deferral) MakeWay(r *state.Request) error {
	if d.studyContainedWrite(r); !d.Any() || r.Kind == analyze.Commit {
		return nil
	}
	reason, err := d.needsTheRows(r), error(nil)
	branches := reason == shape.ErrReadsOn
	if branches {
		reason, err = d.branchOut(r)
	}
	switch {
	case err != nil:
		return err
	case reason == shape.ErrUndone && d.Tx.Failed: // nothing can run
		if d.hasBuried() && d.ordered() {
			_ = d.doom(errOtherwise("It has rolled back over answers that can no longer be checked."))
		}
		return nil
	case reason == "":
		if branches || slices.Contains([]analyze.Kind{analyze.Savepoint, analyze.Release, analyze.RollbackTo, analyze.Prepare, analyze.Deallocate}, r.Kind) {
			d.standByAnswers()
		}
		return nil
	case d.use.obstacle != "" && d.use.obstacle != shape.ErrNotOwn: // which is the root cause
		reason += ": " + d.use.obstacle
	}
	if err := d.approachTurn(); err != nil {
		return err
	}
	d.waiting = r
	defer func() { d.waiting = nil }()
	return d.TurnHolder(reason)
}

// needsTheRows says why a statement cannot run until the deferred ones have, or "" if it can.
func (d *Deferral) needsTheRows(r *state.Request) shape.Obstacle {
	draws := r.LastValue || len(r.Sequences) > 0
	switch {
	case d.HasHoles():
		return shape.ErrReturns
	case r.Kind == analyze.Savepoint && !d.mayBury():
		return shape.ErrSavepointAfterKey
	case r.Kind == analyze.RollbackTo && !d.mayUndo(r.Name):
		return shape.ErrUndone
	case d.isBookkeeping(r):
		return ""
	case d.hasBuried():
		return shape.ErrSavepoint
	case !strategy.Transparent(r.Plan):
		return shape.ErrOpaque
	case (r.Time.Clock || r.State.Sorted) && d.ordered():
		return shape.ErrClock
	case d.use.recalls && !d.isRiding() && !d.has(drawsUnseen): // the router answers it
	case draws && (d.ordered() || d.isRiding()), len(r.Reads)+len(r.Locks)+len(r.Writes) > 0 && !d.overtakesRiders(r):
		return shape.ErrReadsOn
	case d.ordered() && d.readsCatalog(r):
		return shape.ErrCatalog
	}
	return ""
}

var catalogLookup = regexp.MustCompile(`(?i)\b((to_)?reg(class|type|proc|procedure|oper|operator|namespace|role|collation)|has_\w+_privilege|pg_has_role|pg_get_\w+def|(obj|col)_description)\b`)

// readsCatalog is for a statement that names no table. It could still see the DDL of one who has had the row before.
func (d *Deferral) readsCatalog(r *state.Request) bool {
	return catalogLookup.MatchString(r.Shape) || slices.ContainsFunc(r.Stored, func(name string) bool {
		return slices.ContainsFunc(d.Tx.View.Catalog.FunctionsNamed(name), func(f *catalog.Function) bool { return catalogLookup.MatchString(f.Source) })
	})
}

// isBookkeeping says whether a statement can tell nothing of what is deferred, and changes nothing of what that means.
func (d *Deferral) isBookkeeping(r *state.Request) bool {
	matters := func(setting string) bool { return !settings.IsInert(setting) || d.Rereads(setting) }
	switch r.Kind { //nolint:exhaustive // no other is
	case analyze.Rollback, analyze.Savepoint, analyze.Release, analyze.RollbackTo, analyze.Show, analyze.Deallocate, analyze.Prepare:
		return true
	case analyze.Set:
		return !matters(r.Name)
	}
	return r.State.SetsLocally && !slices.ContainsFunc(r.Settings, matters)
}

// TurnHolder runs all that is deferred, and says why in the metrics.
func (d *Deferral) TurnHolder(reason shape.Obstacle) error {
	for item := range d.pending {
		if item.isUpdate() {
			d.recordHolder(item.request.Plan, item.table.Table, reason)
			break
		}
	}
	return d.runAllDeferred()
}

func hidesIDs(item *deferred) bool {
	return slices.ContainsFunc(item.rows, func(row *ownRow) bool { return len(row.hidden) > 0 })
}

func drawsUnseen(item *deferred) bool {
	return hidesIDs(item) || item.drawsInBatch() || !item.isUpdate() && item.script.insertion.Cached != nil
}

// runDeferredInserts runs the inserts that pick chooses, and those of their parents. The updates stay deferred, if they can.
func (d *Deferral) runDeferredInserts(pick func(*deferred) bool) error {
	var chosen []*deferred
	for _, item := range slices.Backward(d.items) {
		if !item.ran && !item.isUpdate() && (pick(item) || slices.ContainsFunc(chosen, func(later *deferred) bool { return later.follows(item) })) {
			chosen = append(chosen, item)
		}
	}
	if slices.ContainsFunc(chosen, func(item *deferred) bool {
		return d.has(func(other *deferred) bool { return other.isUpdate() && item.sharesFeed(other) })
	}) {
		return d.TurnHolder(shape.ErrSameStore)
	}
	if slices.ContainsFunc(chosen, hidesIDs) && d.ordered() {
		if ok, err := d.revealIDs(); err != nil {
			return err
		} else if !ok {
			return d.TurnHolder(shape.ErrNoTicket)
		}
	}
	if first := slices.IndexFunc(d.items, func(item *deferred) bool { return !item.ran && item.isUpdate() }); first >= 0 {
		for _, item := range chosen {
			if len(item.script.insertion.Spec.Sequences) > 0 && slices.Index(d.items, item) > first {
				d.ticket.branchIn(item.at)
			}
		}
	}
	slices.Reverse(chosen)
	return d.runDeferred(chosen)
}

// runAllDeferred makes the transaction an ordinary one. It locks its hot rows as late as it can.
func (d *Deferral) runAllDeferred() error {
	defer d.endInterests()
	err := d.lockAndRun()
	if err == nil {
		err = d.doom(d.confirmReads())
	}
	if err != nil && (d.hasBuried() || d.reads != nil) { // no rollback to a savepoint would take back those answers
		_ = d.doom(errOtherwise("A statement could not run after it was answered: " + err.Error()))
	}
	d.reads = nil
	return err
}

func (d *Deferral) lockAndRun() error {
	if d.isRiding() {
		return d.runDeferred(slices.Collect(d.pending))
	}
	for item := range d.pending {
		if item.isUpdate() && item.request.Time.Keyword {
			if err := d.clock.Retime(item.at); err != nil {
				return err
			}
		}
	}
	var ahead, locked []*deferred
	for item := range d.pending {
		if d.HasHoles() || locked != nil && (d.hasBuried() || hidesIDs(item) || item.claims) || item.isUpdate() || slices.ContainsFunc(locked, item.follows) {
			locked = append(locked, item)
		} else {
			ahead = append(ahead, item)
		}
	}
	if ahead != nil && d.ordered() {
		stores, _ := d.places()
		if err := d.doom(d.approach(stores, d.updatedRows())); err != nil {
			return err
		}
	}
	if err := d.runDeferred(ahead); err != nil {
		return err
	}
	if d.ordered() {
		if err := d.doom(d.holdDeferred()); err != nil {
			return err
		}
	}
	err := d.runDeferred(locked)
	if err == nil {
		d.reportLocked()
	}
	if err == nil && !d.committing && slices.ContainsFunc(locked, (*deferred).misses) { // PostgreSQL has locked no such row
		d.giveBack()
	}
	return err
}

func (item *deferred) misses() bool { return item.matched() < len(item.steps) }

// follows says whether an insert must not overtake an earlier statement. Ahead of its parent's update it would share a
// lock that no other client could have had then, and two such transactions could deadlock.
func (item *deferred) follows(earlier *deferred) bool {
	return item.table.Table == earlier.table.Table || item.sharesFeed(earlier) ||
		slices.ContainsFunc(item.script.insertion.Spec.References, func(ref shape.Reference) bool { return ref.Parent == earlier.table.Table })
}

// sharesFeed says whether a reader could tell in which order two statements have run.
func (item *deferred) sharesFeed(other *deferred) bool {
	return item.table.Published && other.table.Published && item.at == other.at
}

// falters says whether a transaction takes its ticket's rows for a statement that is likely to fail, and is sure to change them.
func (d *Deferral) falters() bool {
	return d.ticket.taken && d.ordered() && len(d.Tx.Savepoints()) == 0 && slices.Contains([]shape.Obstacle{shape.ErrNoParent, shape.ErrDenied, shape.ErrUnrehearsed}, d.use.obstacle) &&
		!d.has(func(item *deferred) bool { return item.hole || item.misses() })
}

// holdDeferred gets the pending updates' rows from the queue. Under their locks they must be as a ticket has vouched for.
func (d *Deferral) holdDeferred() error {
	stores, _ := d.places()
	rows := d.updatedRows()
	if d.ticket.taken && !d.ticket.denied {
		d.study.first.Spent(!d.isLast())
	}
	if items := slices.Collect(d.pending); len(items) == 1 && items[0].template != nil && d.committing && !d.ticket.taken && !d.hasBeenGranted(rows) {
		defer d.queue.Changes(rows)
		return d.holdAsGuest(items[0].at, items[0].template, items[0].request.Plan, rows, true)
	}
	vouched, err := d.hold(stores, rows)
	if err != nil {
		return err
	}
	leaves := make([]uint32, len(rows))
	for item := range d.pending {
		isCovered := func(step shape.Step) bool { return slices.Contains(d.ticket.rows, step.Row) }
		if !slices.ContainsFunc(item.steps, isCovered) {
			continue
		}
		versions, own, err := d.lockRows(item)
		if err != nil {
			return err
		}
		for i, step := range item.steps {
			if !isCovered(step) {
				continue
			}
			at := slices.Index(rows, step.Row)
			if len(vouched) != len(rows) || versions[i] != vouched[at] {
				return errPassed
			}
			leaves[at] = own
		}
	}
	if d.ticket.taken { // no version shows a foreigner that has only locked a row, so it asks again
		if _, err := d.hold(stores, rows, leaves...); err != nil {
			return err
		}
	}
	d.ticket = ticket{}
	return nil
}

// lockRows returns the versions of an update's rows, and the one that the transaction will give them outside a savepoint.
func (d *Deferral) lockRows(item *deferred) (versions []uint32, own uint32, err error) {
	p := d.Tx.Participant(item.at)
	p.Locker = true
	spec, rows := item.script.probe.Spec, rowsOf(item)
	results, err := d.Tx.Exec(p, append([]wire.Query{txn.EnterQuery(item.table.Group).To(wire.Ignore)}, d.queue.LockQueries(d.Token(), spec, rows)...)...)
	if err != nil {
		return nil, 0, answeredEarly(err)
	}
	if versions, own = d.queue.TakeLocks(spec, rows, p.Conn(), results); slices.Contains(versions, 0) {
		return nil, 0, errPassed
	}
	return versions, own, nil
}
