package deferral

import (
	"hash/maphash"
	"slices"
	"strings"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/keys"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A branch may also run a self-contained write, such as emptying a cart or adding to a buyer's points. Its locks keep the rows that it has read as they are.
// Only a further row that a delete should have found could make its answer false, so whoever locks the hot rows counts them again.
//
// Such writes take turns as draws do, so that none waits for the lock of an order that is behind it. Such a lock lasts for a whole batch,
// so those that often meet on a row do better as holders.

type containedKey struct {
	plan *analyze.Plan
	sql  string
}

// containedWrite is the present statement, if it is one.
type containedWrite struct {
	*shape.ContainedWrite
	query wire.Query
}

var containedSeed = maphash.MakeSeed()

// studyContainedWrite comes before any statement that follows an update by key.
func (d *Deferral) studyContainedWrite(r *state.Request) {
	if d.study.first == nil || r != d.running || r.Kind != analyze.Delete && (r.Kind != analyze.Insert || r.Changes == nil) || slices.ContainsFunc(r.Changes, keys.NamesParents) {
		return
	}
	q, ok := state.Parameterized(r)
	if !ok {
		return
	}
	e, known := d.hot.containedWrites.Get(containedKey{r.Plan, q.SQL})
	if !known {
		e = shape.RecognizeContainedWrite(q.SQL, r.Plan, d.Tx.View.Catalog)
		d.hot.containedWrites.Add(containedKey{r.Plan, q.SQL}, e)
	}
	if e == nil {
		return
	}
	var picked uint64
	for _, i := range e.Picks {
		picked = 31*picked + maphash.Bytes(containedSeed, q.Params[i])
	}
	if d.habitOf(r).Spread.Note(picked) && !slices.ContainsFunc(r.Writes, d.hasQueue) {
		d.use.containedWrite = containedWrite{e, q}
	}
}

// mayRunContainedWrite is false for a delete that could find the transaction's own rows, which no count from outside would.
func (d *Deferral) mayRunContainedWrite() bool {
	e := d.use.containedWrite
	return e.ContainedWrite != nil && (e.Count == "" || !d.hasReallyWritten(e.Table) && !slices.Contains(d.pendingWrites(), e.Table.Qualified))
}

// endContainedWrite follows a statement that has run.
func (d *Deferral) endContainedWrite(r *state.Request, tag string) {
	d.noteWrites(r.Plan)
	if e := d.use.containedWrite; e.ContainedWrite != nil && e.Count != "" && d.ordered() {
		e.query.SQL, e.query.ResultFormats = e.Count, nil
		d.rely([]*catalog.Relation{e.Table}, e.query, false, wire.Result{Rows: [][][]byte{{[]byte(strings.TrimPrefix(tag, "DELETE "))}}})
		if d.reads[len(d.reads)-1].Counts = true; r.AfterTriggers == nil {
			d.onlyEmptied = append(d.onlyEmptied, e.Table.Qualified)
		}
	}
}

// noteWrites takes any statement that really runs, also one that was deferred.
func (d *Deferral) noteWrites(p *analyze.Plan) {
	d.onlyEmptied = slices.DeleteFunc(d.onlyEmptied, func(table string) bool { return slices.Contains(namesOf(p.Writes), table) })
}

// noteEmptied gives another name to those of the written tables that the transaction has only deleted from, which no count minds.
func (d *Deferral) noteEmptied(written []string) {
	for i, table := range written {
		if slices.Contains(d.onlyEmptied, table) && !slices.Contains(d.pendingWrites(), table) {
			written[i] = batch.DeletesFrom(table)
		}
	}
}
