package router

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// makeWay comes before a statement that runs. It runs as many of the deferred ones as must come first.
func (d *deferral) makeWay(r *request) error {
	if st := &d.study; st.first != nil && r.Kind == analyze.Select && len(r.Reads) > 0 && len(st.queries) < maxDeferred {
		st.queries = append(st.queries, r.Plan)
	}
	if !d.any() || r.Kind == analyze.Commit || !d.hasHoles() && d.isBookkeeping(r) {
		return nil
	}
	if d.isRiding() {
		if d.overtakesRiders(r) {
			return nil
		}
		return d.runAllDeferred()
	}
	reason := d.needsTheRows(r)
	if reads := d.learnsOf(r); reason == "" && d.ordered() && (len(reads) > 0 || r.Blind && r.hot.obstacle != errTaken && d.mayCatch()) {
		if ok, err := d.coverReads(reads); err != nil {
			return err
		} else if !ok {
			reason = errNoTicket
		}
	}
	if reason != "" {
		if r.hot.obstacle != "" && r.hot.obstacle != errNotOwn { // which is the root cause
			reason = "a later statement cannot be deferred: " + r.hot.obstacle
		}
		return d.turnHolder(reason)
	}
	return d.runDeferredInserts(func(item *deferred) bool { return dependsOn(r.Plan, item.table.Relation) })
}

// learnsOf returns the tables of whose rows a statement may tell its client.
func (d *deferral) learnsOf(r *request) []*catalog.Relation {
	tables := slices.Concat(r.Reads, r.Locks)
	if r.hot.obstacle == errNoParent && d.mayCatch() {
		for _, key := range r.hot.Table.ForeignKeys {
			tables = append(tables, key.Parent)
		}
	}
	return tables
}

// isBookkeeping says whether a statement can tell nothing of what is deferred, and changes nothing of what that means.
func (d *deferral) isBookkeeping(r *request) bool {
	matters := func(setting string) bool { return !isInert(setting) || d.rereads(setting) }
	switch r.Kind { //nolint:exhaustive // no other is
	case analyze.Rollback, analyze.Savepoint, analyze.Release, analyze.RollbackTo, analyze.Show, analyze.Deallocate, analyze.Prepare:
		return true
	case analyze.Set:
		return !matters(r.Name)
	}
	return r.State.SetsLocally && !slices.ContainsFunc(r.Settings, matters)
}

const (
	errRivalsWrite shape.Obstacle = "its transaction goes on to read what its rivals write"
	errClock       shape.Obstacle = "it or a later statement reads the clock, whose values must follow the order of the row's updates"
)

// needsTheRows says why a statement cannot run until the deferred updates have, or "" if it can.
func (d *deferral) needsTheRows(r *request) shape.Obstacle {
	touched := slices.Concat(r.Reads, r.Locks, r.Writes)
	switch {
	case d.hasHoles():
		return errReturns
	case !strategy.Transparent(r.Plan):
		return "it is followed by a statement that the router cannot see through"
	case !d.ordered():
		return ""
	case r.LastValue || len(r.Sequences) > 0 || r.hot.obstacle == errSortedIDs:
		return "it is followed by a statement that draws an id and cannot be deferred"
	case r.Time.Clock:
		return errClock
	case d.has(func(item *deferred) bool {
		return item.isUpdate() && (slices.ContainsFunc(touched, func(rel *catalog.Relation) bool { return rel.Qualified == item.table.Table }) ||
			slices.ContainsFunc(r.Changes, func(change analyze.Change) bool { return cascades(change, item.table.Table) }))
	}):
		return "its transaction goes on to use the table"
	}
	if len(r.Reads)+len(r.Locks) > 0 && !d.ticket.taken {
		d.study.first.Await(d.tx.Context())
	}
	if habit, known := d.hot.habits.Peek(r.Shape); known && habit.Rewrites.Load() {
		return errRivalsWrite
	}
	// Whoever has the row in the meantime would be likely to spoil the read. Others of its own kind write what it does.
	for item := range d.pending {
		if item.isUpdate() && slices.ContainsFunc(slices.Concat(r.Reads, r.Locks), func(rel *catalog.Relation) bool {
			return d.hot.heat.MayWrite(item.table.Table, rel.Qualified) || slices.Contains(d.writtenTables(), rel.Qualified)
		}) {
			return errRivalsWrite
		}
	}
	return ""
}

// dependsOn says whether a statement could tell that a row of the table has not been inserted.
func dependsOn(plan *analyze.Plan, table *catalog.Relation) bool {
	is := func(rel *catalog.Relation) bool { return rel.Qualified == table.Qualified }
	return slices.ContainsFunc(slices.Concat(plan.Reads, plan.Locks, plan.Writes), is) || plan.LastValue && plan.Kind != analyze.Select ||
		slices.ContainsFunc(plan.Writes, func(rel *catalog.Relation) bool {
			return slices.ContainsFunc(rel.ForeignKeys, func(key *catalog.ForeignKey) bool { return is(key.Parent) }) ||
				!plan.Blind && reaches(rel, is, nil)
		})
}

// cascades says whether the action of a foreign key could carry a change to a table. A plan lists only those within a store.
func cascades(change analyze.Change, table string) bool {
	is := func(rel *catalog.Relation) bool { return rel.Qualified == table }
	return slices.ContainsFunc(change.Table.ReferencedBy, func(key *catalog.ForeignKey) bool {
		rekeys := slices.ContainsFunc(key.ParentColumns, func(c *catalog.Column) bool { return c.Generated || slices.Contains(change.Columns, c) })
		return (change.Deleted && acts(key.OnDelete) || rekeys && acts(key.OnUpdate)) && (is(key.Child.Root) || reaches(key.Child.Root, is, nil))
	})
}

func acts(action catalog.Action) bool {
	return action != catalog.NoAction && action != catalog.Restrict
}

// reaches says whether a change of a table could cascade to, or be refused for the sake of, one that matches.
func reaches(from *catalog.Relation, matches func(*catalog.Relation) bool, path []*catalog.Relation) bool {
	return !slices.Contains(path, from) && slices.ContainsFunc(from.ReferencedBy, func(key *catalog.ForeignKey) bool {
		return matches(key.Child.Root) || (acts(key.OnDelete) || acts(key.OnUpdate)) && reaches(key.Child.Root, matches, append(path, from))
	})
}

// turnHolder runs all that is deferred, and says why in the metrics.
func (d *deferral) turnHolder(reason shape.Obstacle) error {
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

// runDeferredInserts runs the inserts that pick chooses, and those of their parents. The updates stay deferred, if they can.
func (d *deferral) runDeferredInserts(pick func(*deferred) bool) error {
	var chosen []*deferred
	for _, item := range slices.Backward(d.items) {
		if !item.ran && !item.isUpdate() && (pick(item) || slices.ContainsFunc(chosen, func(later *deferred) bool { return later.follows(item) })) {
			chosen = append(chosen, item)
		}
	}
	if slices.ContainsFunc(chosen, hidesIDs) && d.ordered() {
		if ok, err := d.revealIDs(); err != nil {
			return err
		} else if !ok {
			return d.turnHolder(errNoTicket)
		}
	}
	if first := slices.IndexFunc(d.items, func(item *deferred) bool { return !item.ran && item.isUpdate() }); first >= 0 {
		d.ticket.stored = d.ticket.stored || slices.ContainsFunc(chosen, func(item *deferred) bool {
			return len(item.script.insertion.Slots) > 0 && slices.Index(d.items, item) > first
		})
	}
	slices.Reverse(chosen)
	return d.runDeferred(chosen)
}

// runAllDeferred makes the transaction an ordinary one. It locks its hot rows as late as it can.
func (d *deferral) runAllDeferred() error {
	if d.isRiding() && !d.has(d.isExposed) {
		return d.runDeferred(slices.Collect(d.pending))
	}
	for item := range d.pending {
		if item.isUpdate() && item.request.Time.Stored {
			if err := d.clock.retime(item.at); err != nil {
				return err
			}
		}
	}
	var ahead, locked []*deferred
	for item := range d.pending {
		if d.hasHoles() || item.isUpdate() || hidesIDs(item) || slices.ContainsFunc(locked, item.follows) {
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
	for _, item := range locked {
		if hidesIDs(item) && d.isExposed(item) {
			if err := d.doom(d.drawNow(item)); err != nil {
				return err
			}
		}
	}
	return d.runDeferred(locked)
}

// follows says whether an insert must not overtake an earlier statement. Ahead of its parent's update it would share a
// lock that no other client could have had then, and two such transactions could deadlock.
func (item *deferred) follows(earlier *deferred) bool {
	return item.table.Table == earlier.table.Table ||
		slices.ContainsFunc(item.script.insertion.Spec.References, func(ref shape.Reference) bool { return ref.Parent == earlier.table.Table })
}

// holdDeferred gets the pending updates' rows from the queue. Under their locks they must be as a ticket has vouched for,
// and as they were before a rollback to a savepoint unlocked them.
func (d *deferral) holdDeferred() error {
	stores, _ := d.places()
	rows := d.updatedRows()
	if d.ticket.taken && !d.ticket.denied {
		d.study.first.Spent(!d.isLast())
	}
	vouched, err := d.hold(stores, rows)
	if err != nil {
		return err
	}
	leaves := make([]uint32, len(rows))
	for item := range d.pending {
		isCovered := func(step shape.Step) bool { return slices.Contains(d.ticket.rows, step.Row) }
		if !item.isUpdate() || !slices.ContainsFunc(item.steps, isCovered) && item.versions == nil && !d.isExposed(item) {
			continue
		}
		versions, own, err := d.lockRows(item)
		if err != nil {
			return err
		}
		for i, step := range item.steps {
			if isCovered(step) && (len(vouched) != len(rows) || versions[i] != vouched[slices.Index(rows, step.Row)]) ||
				item.versions != nil && versions[i] != item.versions[i] {
				return errPassed
			}
			if isCovered(step) {
				leaves[slices.Index(rows, step.Row)] = own
			}
		}
		item.versions = versions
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
func (d *deferral) lockRows(item *deferred) (versions []uint32, own uint32, err error) {
	p := d.tx.Participant(item.at)
	p.Locker = true
	results, err := d.tx.Exec(p, txn.EnterQuery(item.table.Group), batch.VersionQuery(item.script.probe.Spec, rowsOf(item)),
		wire.Query{SQL: `SELECT pg_catalog.xid(pg_catalog.pg_current_xact_id())`, ResultFormats: []int16{pgtype.BinaryFormatCode}},
		d.queue.NoteQuery(item.table.Table))
	if err != nil {
		return nil, 0, answeredEarly(err)
	}
	d.queue.TakeNote(item.table.Target, p.Conn(), results[3])
	versions = make([]uint32, len(item.steps))
	for i, fields := range results[1].Rows {
		if fields[0] == nil {
			return nil, 0, errPassed
		}
		versions[i] = binary.BigEndian.Uint32(fields[0])
	}
	return versions, binary.BigEndian.Uint32(results[2].Rows[0][0]), nil
}
