package router

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// makeWay comes before a statement that runs. It runs as many of the deferred ones as must come first.
func (s *session) makeWay(r *request) error {
	d := &s.tx.deferral
	if !d.any() || r.Kind == analyze.Commit || !s.hasHoles() && isBookkeeping(r) {
		return nil
	}
	reason := s.needsTheRows(r)
	if reason == "" && d.ordered() && len(r.Reads)+len(r.Locks) > 0 {
		var reads []string
		for _, rel := range slices.Concat(r.Reads, r.Locks) {
			reads = append(reads, rel.Qualified)
		}
		if ok, err := s.extendTicket(reads, nil, false); err != nil {
			return err
		} else if !ok {
			reason = errNoTicket
		}
	}
	if reason != "" {
		return s.turnHolder(reason)
	}
	return s.runDeferredInserts(func(item *deferred) bool { return dependsOn(r.Plan, item.table.Relation) })
}

// isBookkeeping says whether a statement can tell nothing of what is deferred, and changes nothing of what that means.
func isBookkeeping(r *request) bool {
	switch r.Kind { //nolint:exhaustive // no other is
	case analyze.Rollback, analyze.Savepoint, analyze.Release, analyze.RollbackTo, analyze.Show, analyze.Deallocate, analyze.Prepare:
		return true
	case analyze.Set:
		return isInert(r.Name)
	}
	return r.State.SetsLocally && !slices.ContainsFunc(r.Settings, func(name string) bool { return !isInert(name) })
}

// needsTheRows says why a statement cannot run until the deferred updates have, or "" if it can.
func (s *session) needsTheRows(r *request) shape.Obstacle {
	d := &s.tx.deferral
	touched := slices.Concat(r.Reads, r.Locks, r.Writes)
	plain := r.Kind >= analyze.Select && r.Kind <= analyze.Merge || r.Kind == analyze.Notify
	switch {
	case s.hasHoles():
		return errReturns
	case !plain || r.Name != "" && r.Kind != analyze.Notify || r.Opaque || r.Unknown || r.Advisory || r.SessionState || r.Temp || r.HiddenDDL ||
		r.HiddenTiming || r.SystemCatalog || r.Disturbs != nil:
		return "it is followed by a statement that the router cannot see through"
	case !d.ordered():
		return ""
	case r.LastValue || len(r.Sequences) > 0:
		return "it is followed by a statement that draws an id and cannot be deferred"
	case d.has(func(item *deferred) bool {
		return item.isUpdate() && slices.ContainsFunc(touched, func(rel *catalog.Relation) bool { return rel.Qualified == item.table.Table })
	}):
		return "its transaction goes on to use the table"
	}
	if len(r.Reads)+len(r.Locks) > 0 && !d.ticket.taken {
		d.study.first.Await(s.ctx)
	}
	// Whoever has the row in the meantime would be likely to spoil the read.
	for item := range d.pending {
		written := s.hot.heat.Writes(item.table.Table)
		if item.isUpdate() && slices.ContainsFunc(slices.Concat(r.Reads, r.Locks), func(rel *catalog.Relation) bool {
			return written == nil || slices.Contains(written, rel.Qualified) || slices.Contains(written, store.AllTables)
		}) {
			return "its transaction goes on to read what its rivals write"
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

// reaches says whether a change of a table could cascade to, or be refused for the sake of, one that matches.
func reaches(from *catalog.Relation, matches func(*catalog.Relation) bool, path []*catalog.Relation) bool {
	return !slices.Contains(path, from) && slices.ContainsFunc(from.ReferencedBy, func(key *catalog.ForeignKey) bool {
		acts := key.OnDelete != catalog.NoAction && key.OnDelete != catalog.Restrict || key.OnUpdate != catalog.NoAction && key.OnUpdate != catalog.Restrict
		return matches(key.Child.Root) || acts && reaches(key.Child.Root, matches, append(path, from))
	})
}

// turnHolder runs all that is deferred, and says why in the metrics.
func (s *session) turnHolder(reason shape.Obstacle) error {
	for item := range s.tx.deferral.pending {
		if item.isUpdate() {
			slowTotal.WithLabelValues(item.table.Table, string(reason)).Inc()
			break
		}
	}
	return s.runAllDeferred()
}

func hidesIDs(item *deferred) bool {
	return slices.ContainsFunc(item.rows, func(row *ownRow) bool { return len(row.hidden) > 0 })
}

// runDeferredInserts runs the inserts that pick chooses, and those of their parents. The updates stay deferred, if they can.
func (s *session) runDeferredInserts(pick func(*deferred) bool) error {
	d := &s.tx.deferral
	var chosen []*deferred
	for _, item := range slices.Backward(d.items) {
		if !item.ran && !item.isUpdate() && (pick(item) || slices.ContainsFunc(chosen, func(later *deferred) bool {
			return later.table.Table == item.table.Table ||
				slices.ContainsFunc(later.script.insertion.Spec.References, func(ref shape.Reference) bool { return ref.Parent == item.table.Table })
		})) {
			chosen = append(chosen, item)
		}
	}
	if slices.ContainsFunc(chosen, hidesIDs) && d.ordered() {
		if ok, err := s.revealIDs(); err != nil {
			return err
		} else if !ok {
			return s.turnHolder(errNoTicket)
		}
	}
	slices.Reverse(chosen)
	return s.runDeferred(chosen)
}

// runAllDeferred makes the transaction an ordinary one. It locks its hot rows as late as the order of its ids allows.
func (s *session) runAllDeferred() error {
	d := &s.tx.deferral
	items := slices.Collect(d.pending)
	for _, item := range items {
		if item.isUpdate() && item.request.Time.Stored {
			if err := s.retime(item.at); err != nil {
				return err
			}
		}
	}
	if !s.hasHoles() {
		if i := slices.IndexFunc(items, hidesIDs); i < 0 {
			slices.SortStableFunc(items, func(a, b *deferred) int { return cmp.Compare(len(a.steps), len(b.steps)) })
		}
	}
	first := slices.IndexFunc(items, (*deferred).isUpdate)
	if first < 0 {
		return s.runDeferred(items)
	}
	if !s.hasHoles() {
		if err := s.runDeferred(items[:first]); err != nil {
			return err
		}
		items = items[first:]
	}
	if err := s.holdDeferred(); err != nil {
		return err
	}
	return s.runDeferred(items)
}

// holdDeferred gets the pending updates' rows from the queue. What a ticket has vouched for must still be so under their locks.
func (s *session) holdDeferred() error {
	d := &s.tx.deferral
	stores, _ := d.places()
	rows := d.updatedRows()
	versions, err := s.hold(stores, rows)
	if err != nil || !d.ticket.taken {
		return err
	}
	for item := range d.pending {
		covered := slices.DeleteFunc(rowsOf(item), func(row string) bool { return !slices.Contains(d.ticket.rows, row) })
		if len(covered) == 0 {
			continue
		}
		p := s.tx.part(item.at)
		p.locker = true
		results, err := s.exec(p, enterQuery(item.table.Group), batch.VersionQuery(item.script.probe.Spec, covered))
		if err != nil {
			return err
		}
		for i, fields := range results[1].Rows {
			if len(versions) != len(rows) || fields[0] == nil || binary.BigEndian.Uint32(fields[0]) != versions[slices.Index(rows, covered[i])] {
				return errPassed
			}
		}
	}
	d.ticket = ticket{}
	return nil
}

// runDeferred runs statements on the transaction's own connections, in their order.
func (s *session) runDeferred(items []*deferred) error {
	if len(items) == 0 {
		return nil
	}
	d := &s.tx.deferral
	for s.tx.clock.loose = false; len(items) > 0; {
		n := 1
		for n < len(items) && items[n].at == items[0].at {
			n++
		}
		if err := s.runDeferredAt(s.tx.part(items[0].at), items[:n]); err != nil {
			return err
		}
		items = items[n:]
	}
	if len(s.tx.savepoints()) == 0 {
		d.items = slices.DeleteFunc(d.items, func(item *deferred) bool { return item.ran })
	}
	s.revealed(nil)
	return answeredEarly(s.checkKeys())
}

// answeredEarly turns an error of a statement that the client has had an answer to into one that asks for a retry.
func answeredEarly(err error) error {
	if code := sqlstate.Of(err); strings.HasPrefix(code, "23") || isFaultOfValues(err) {
		return errOtherwise("A statement has failed after it was answered: " + err.Error())
	}
	return err
}

// runDeferredAt runs statements in one flight.
func (s *session) runDeferredAt(p *part, items []*deferred) error {
	var queries, checks []wire.Query
	for _, item := range items {
		r, err := s.requestFor(item)
		if err != nil {
			return err
		}
		s.noteUse(p, r)
		s.watchLateWrites(r.Plan)
		queries = append(queries, r.query)
		if check := s.undisturbed(item); !slices.ContainsFunc(checks, func(q wire.Query) bool { return slices.EqualFunc(q.Params, check.Params, slices.Equal) }) {
			checks = append(checks, check)
		}
	}
	if err := cmp.Or(s.passBarrier(p), s.connect(p)); err != nil {
		return err
	}
	if run := s.tx.deferral.seenIn(p.store).Run; run != 0 && run != p.conn.Primary.Run() {
		return errOtherwise("Store " + p.store.Name + " has lost the primary that gave the transaction an id.")
	}
	results, err := s.exec(p, append(queries, checks...)...)
	for i, result := range results[:min(len(results), len(items))] {
		if item := items[i]; item.hole {
			s.fillHole(item, result.Rows, result.Tag)
		} else if item.isUpdate() && result.Tag != item.tag {
			p.conn.Close() // no savepoint may bring back a transaction that has made an update otherwise than it was told
			return errOtherwise("An update was answered with " + item.tag + ", and its result was " + result.Tag + ".")
		}
	}
	if err != nil && len(results) < len(items) && s.retract(items[len(results)]) {
		return err
	} else if err != nil {
		return answeredEarly(err)
	}
	for _, item := range items {
		item.ran, item.ranLevel = true, s.tx.lastSavepoint
	}
	return nil
}

// requestFor returns a statement that has a deferred one's effect, ready to run.
func (s *session) requestFor(item *deferred) (*request, error) {
	r := &request{Statement: item.request.Statement, query: item.request.query, alone: s.tx.alone}
	if !item.isUpdate() {
		r.query = item.insertQuery()
		found, err := s.analyze(r.query.SQL)
		if err != nil {
			return nil, answeredEarly(err)
		}
		r.Statement = found[0]
	}
	if len(r.Writes) == 0 {
		return nil, errOtherwise("Table " + item.table.Table + " has gone.")
	}
	return r, s.shareTime(r)
}

// insertQuery returns the insert of the item's rows. It draws the ids that are still hidden.
func (item *deferred) insertQuery() wire.Query {
	q := wire.Query{ParamFormats: []int16{pgtype.BinaryFormatCode}}
	lists := make([]string, len(item.rows))
	for i, row := range item.rows {
		var values []string
		for column, c := range item.table.Columns {
			at := slices.IndexFunc(row.hidden, func(slot shape.Slot) bool { return slot.Column == column })
			switch {
			case c.Generated:
			case at >= 0 && c.Identity:
				values = append(values, "DEFAULT")
			case at >= 0:
				values = append(values, "pg_catalog.nextval('"+strings.ReplaceAll(row.hidden[at].Sequence.Qualified, "'", "''")+"')")
			default:
				q.Params = append(q.Params, row.values[column])
				values = append(values, "$"+strconv.Itoa(len(q.Params)))
			}
		}
		lists[i] = "(" + strings.Join(values, ", ") + ")"
	}
	q.SQL = "INSERT INTO " + item.table.Table + " (" + strings.Join(item.script.insertion.Spec.Columns, ", ") + ") OVERRIDING SYSTEM VALUE VALUES " + strings.Join(lists, ", ")
	return q
}

// undisturbed returns the query that fails unless the item's table is as it was rehearsed. It follows a lock on that.
func (s *session) undisturbed(item *deferred) wire.Query {
	t := item.table
	names := append(rowsOf(item), t.Table)
	if !item.isUpdate() {
		names = append(names, item.script.insertion.Spec.Sequences...)
	}
	q := wire.Text(`SELECT cleave.require_undisturbed($1, $2::pg_catalog.text::pg_catalog.regclass, $3, $4, $5, $6)`,
		s.token, t.Table, strconv.Itoa(t.Width), t.Digest, strconv.FormatInt(s.tx.deferral.seenIn(item.at).Disturbance, 10))
	q.Params, q.ParamFormats = append(q.Params, batch.ByteArrays(names)), []int16{0, 0, 0, 0, 0, pgtype.BinaryFormatCode}
	return q
}
