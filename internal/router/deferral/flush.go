package deferral

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// runDeferred runs statements on the transaction's own connections, in their order.
func (d *Deferral) runDeferred(items []*deferred) error {
	if len(items) == 0 {
		return nil
	}
	for d.clock.Fix(); len(items) > 0; {
		n := 1
		for n < len(items) && items[n].at == items[0].at && len(d.burying(items[n])) == len(d.burying(items[0])) {
			n++
		}
		if err := d.runDeferredAt(d.Tx.Participant(items[0].at), items[:n]); err != nil {
			return d.doom(err)
		}
		if d.burying(items[0]) != nil { // before a later failure can have their notes dropped
			if err := d.keys.CheckKeys(); err != nil {
				return d.doom(errOtherwise("A statement has failed after it was answered: " + err.Error()))
			}
		}
		items = items[n:]
	}
	d.items = slices.DeleteFunc(d.items, func(item *deferred) bool { return item.ran })
	d.Tx.Revealed(nil)
	return d.doom(answeredEarly(d.keys.CheckKeys()))
}

// answeredEarly turns an error of a statement that the client has had an answer to into one that asks for a retry.
func answeredEarly(err error) error {
	if isStatementsOwn(err) {
		return errOtherwise("A statement has failed after it was answered: " + err.Error())
	}
	return err
}

// isStatementsOwn is false for the errors that tell of waits, sessions and servers. A trigger may raise any other.
func isStatementsOwn(err error) bool {
	code := sqlstate.Of(err)
	return len(code) > 2 && !slices.Contains([]string{"08", "0A", "25", "40", "53", "54", "55", "57", "58", "CL", "XX"}, code[:2])
}

// runDeferredAt runs statements in one pipeline.
func (d *Deferral) runDeferredAt(p *txn.Participant, items []*deferred) error {
	queries, err := d.queriesFor(p, items)
	if err != nil {
		return err
	}
	if !items[0].rides { // whose parents need no barrier
		err = d.Tx.PassBarrier(p)
	}
	if err := cmp.Or(err, d.Tx.Connect(p)); err != nil {
		return err
	}
	if run := d.seenIn(p.Store).Run; run != 0 && run != p.Conn().Primary.Run() {
		return errOtherwise("Store " + p.Store.Name + " has lost the primary that gave the transaction an id.")
	}
	if err := d.followDraws(p, items); err != nil {
		return err
	}
	before, after := d.unbury(items[0])
	results, err := d.execTakingAlong(p, items, slices.Concat(wire.Ignored(before...), queries, after))
	if len(results) < len(items) {
		items[len(results)].noteFailure(err)
	}
	if err != nil && before != nil {
		if p.Conn() != nil {
			p.Conn().Close() // it has lost its savepoints
		}
		return errOtherwise("A statement has failed after it was answered: " + err.Error())
	}
	for i, result := range results[:min(len(results), len(items))] {
		if item := items[i]; item.hole {
			d.fillHole(item, result.Rows, result.Tag)
		} else if item.isUpdate() && result.Tag != item.tag {
			return errOtherwise("An update was answered with " + item.tag + ", and its result was " + result.Tag + ".")
		}
	}
	if err != nil && len(results) < len(items) && d.retract(items[len(results)]) && items[len(results)].mayFailWith(err) {
		return err
	} else if err != nil {
		return answeredEarly(err)
	}
	for _, item := range items {
		item.ran, item.rides = true, false
	}
	return nil
}

// mayFailWith is false for an error that may come of insertQuery alone. That names every column, and has no ON CONFLICT, as the answer has counted the row.
func (item *deferred) mayFailWith(err error) bool {
	code := sqlstate.Of(err)
	return item.isUpdate() || !item.script.insertion.Skips && (!strings.HasPrefix(code, "42") || code == sqlstate.InsufficientPrivilege)
}

// queriesFor returns a query for each statement, and then their checks. It notes that the participant is to run them.
func (d *Deferral) queriesFor(p *txn.Participant, items []*deferred) ([]wire.Query, error) {
	var queries, checks []wire.Query
	d.startFooting()
	for _, item := range items {
		r, err := d.requestFor(item)
		if err != nil {
			return nil, err
		}
		d.Tx.NoteUse(p, r.Plan)
		d.noteWrites(r.Plan)
		d.footing.noteRun(item)
		d.keys.WatchLateWrites(r.Plan)
		if item.isUpdate() || item.script.insertion.Handed == nil {
			queries = append(queries, r.Query)
		} else if queries, err = d.withoutTriggers(queries, p, r); err != nil {
			return nil, err
		}
		alike := slices.DeleteFunc(slices.Clone(items), func(other *deferred) bool { return !item.sharesCheck(other) })
		if alike[0] == item {
			checks = append(checks, d.undisturbed(alike))
		}
	}
	return append(queries, checks...), nil
}

// requestFor returns a statement that has a deferred one's effect, ready to run.
func (d *Deferral) requestFor(item *deferred) (*state.Request, error) {
	r := &state.Request{Statement: item.request.Statement, Query: item.request.Query, Alone: d.Tx.Alone}
	if !item.isUpdate() {
		r.Query = item.insertQuery()
		found, err := d.analyzeInsert(item, r.Query.SQL)
		if err != nil {
			return nil, answeredEarly(err)
		}
		if r.Statement = found[0]; item.request.Plan == nil { // for followDraws
			item.request.Statement = r.Statement
		}
	}
	if len(r.Writes) == 0 {
		return nil, errOtherwise("Table " + item.table.Table + " has gone.")
	}
	return r, d.clock.ShareTime(r)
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
				values = append(values, "pg_catalog.nextval("+literal.Text(row.hidden[at].Sequence.Qualified)+")")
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

// sharesCheck says whether two statements were rehearsed under one definition.
func (item *deferred) sharesCheck(other *deferred) bool {
	return item.script == other.script && item.isUpdate() == other.isUpdate() && (!item.isUpdate() || item.steps[0].Columns == other.steps[0].Columns)
}

// undisturbed returns the query that fails unless the table of such items is as it was rehearsed. It follows a lock on that.
func (d *Deferral) undisturbed(items []*deferred) wire.Query {
	item := items[0]
	t, widened := item.table.Target, "false"
	names, sequences := []string{t.Table}, []string(nil)
	for _, each := range items {
		names = append(names, rowsOf(each)...)
	}
	if item.isUpdate() {
		t, names = item.script.probe.Spec.Target, append(names, item.script.probe.Spec.Tables()[1:]...)
		widened = "planned[2] OPERATOR(pg_catalog.<>) '" + strconv.Itoa(item.steps[0].Columns) + "'"
	} else {
		sequences = item.script.insertion.Spec.Sequences
		names = append(names, sequences...)
	}
	matches, from := batch.PlannedDigest(t, "$4")
	if sequences = slices.Concat(sequences, d.takeDrawn(item.at.Name)); item.drawsItself(sequences) {
		// The function has nothing to lock then, and takes longer than the statement that it follows.
		from += ` WHERE (NOT ` + widened + ` AND ` + matches + ` AND cleave.last_disturbance() OPERATOR(pg_catalog.<=) $5) IS NOT TRUE`
	}
	q := wire.Text(`SELECT cleave.require_undisturbed($1, $2::pg_catalog.text::pg_catalog.regclass, $3, CASE WHEN `+widened+` THEN '' WHEN `+matches+
		` THEN NULL ELSE $4 END, $5, $6, $7) FROM `+from,
		d.Token(), t.Table, strconv.Itoa(t.Width), t.Digest, strconv.FormatInt(d.seenIn(item.at).Disturbance, 10))
	return withNames(q, sequences, names)
}

// drawsItself says whether a statement takes the locks on all these sequences as it runs.
func (item *deferred) drawsItself(sequences []string) bool {
	var drawn []string
	for _, row := range item.rows {
		for _, slot := range row.hidden {
			drawn = append(drawn, slot.Sequence.Qualified)
		}
	}
	return !slices.ContainsFunc(sequences, func(name string) bool { return !slices.Contains(drawn, name) })
}

// withNames gives a call of cleave.require_undisturbed its last two parameters.
func withNames(q wire.Query, sequences, names []string) wire.Query {
	q.Params = append(q.Params, []byte(literal.Array(sequences)), batch.ByteArrays(append(names, shape.Alterations(sequences)...)))
	q.ParamFormats = append(make([]int16, len(q.Params)-1), pgtype.BinaryFormatCode)
	return q
}
