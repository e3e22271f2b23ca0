package deferral

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Statements stay deferred across a savepoint, which then buries them. Nothing really runs while any is buried, so the stores' copies
// of that savepoint are empty. If one must run after all, its store releases them first, and makes them again afterwards.
//
// A rollback drops the inserts that came after its savepoint. Under a deferred update, their answers have said that their keys are free
// and their parents there. Those become reads.

// burying returns the open savepoints that are later than a statement.
func (d *Deferral) burying(item *deferred) (later []state.Logged) {
	for _, l := range d.Tx.Log {
		if l.Savepoint != "" && l.Number > item.level {
			later = append(later, l)
		}
	}
	return later
}

func (d *Deferral) hasBuried() bool {
	return d.Tx.LastSavepoint > 0 && d.has(func(item *deferred) bool { return d.burying(item) != nil })
}

// mayBury is false if a rollback to the savepoint would forget a pending insert's check, had that insert run under it.
func (d *Deferral) mayBury() bool {
	return !d.holds() && !d.has(func(item *deferred) bool {
		return slices.ContainsFunc(item.table.Relation.ForeignKeys, func(key *catalog.ForeignKey) bool { return key.StandIn && key.Deferrable })
	})
}

// unbury returns what goes before a statement in its pipeline, and what goes after it.
func (d *Deferral) unbury(item *deferred) (before, after []wire.Query) {
	for i, l := range d.burying(item) {
		if after = append(after, l.Query); i == 0 {
			before = append(before, l.Command("RELEASE"))
		}
	}
	return before, after
}

// mayUndo comes before a rollback to a savepoint, and says whether what is pending since then can just be dropped.
func (d *Deferral) mayUndo(name string) bool {
	at, err := d.Tx.FindSavepoint("", name)
	if err != nil {
		return true // the rollback fails
	}
	number := d.Tx.Log[at].Number
	if d.has(func(item *deferred) bool { return item.level >= number && (item.isUpdate() || item.rides) }) {
		return false
	}
	return !d.ordered() || !d.has(func(item *deferred) bool {
		return item.level >= number && slices.ContainsFunc(item.rows, func(row *ownRow) bool { return !d.relyOnAnswer(item, row) })
	})
}

// relyOnAnswer turns what an insert's success has told of stored rows into reads.
func (d *Deferral) relyOnAnswer(item *deferred, row *ownRow) bool {
	t := item.table
	var private [][]*catalog.Column // no other transaction can have the row's values in these
	for _, slot := range item.script.insertion.Slots {
		if slot.Column >= 0 && item.rows[slot.Row] == row {
			private = append(private, t.Relation.Columns[slot.Column:][:1])
		}
	}
	for _, parent := range row.parents {
		key := t.Relation.ForeignKeys[parent.Reference]
		if d.owns(key.Parent, key.ParentColumns, parent.Values) || d.keys.Enforcer().Inserted(key, parent.Values) {
			private = append(private, key.ChildColumns)
		} else if !d.relyOnRow(key.Parent, key.ParentColumns, parent.Values, true) {
			return false
		}
	}
	return len(t.Relation.UniqueKeys) == len(t.Uniques) && !slices.ContainsFunc(t.Relation.UniqueKeys, func(key *catalog.UniqueKey) bool {
		isPrivate := slices.ContainsFunc(private, func(columns []*catalog.Column) bool {
			return !slices.ContainsFunc(columns, func(c *catalog.Column) bool { return !slices.Contains(key.Columns, c) })
		})
		return !isPrivate && (!key.Plain || !d.relyOnRow(t.Relation, key.Columns, t.Texts(row.values, key.Columns), false))
	})
}

// isSkipped says whether ON CONFLICT DO NOTHING leaves out an insert's one row, and has that confirmed.
func (d *Deferral) isSkipped(in *shape.Insertion, rows []shape.Row) bool {
	row, table := rows[0], in.Table.Relation
	if !in.Skips || len(rows) > 1 || !row.Duplicate || !row.Allowed || !row.Passes || !d.ordered() || d.HasHoles() || d.hasReallyWritten(table) ||
		in.Spec.Sequences != nil && d.sequences.AsksForSequences() || !slices.ContainsFunc(table.UniqueKeys, func(key *catalog.UniqueKey) bool {
		return key.Plain && d.use.Arbitrates(key) && d.relyOnRow(table, key.Columns, in.Table.Texts(row.Values, key.Columns), true)
	}) {
		return false
	}
	for _, sequence := range d.running.Sequences {
		d.sequences.NoteDeferredDraw(sequence, "")
		d.outdraw()
	}
	return true
}

// outdraw keeps currval from finding the pending inserts' hidden ids.
func (d *Deferral) outdraw() {
	for item := range d.pending {
		item.outdrawn = true
	}
}

func rowsQuery(table *catalog.Relation, columns []*catalog.Column, values []string) wire.Query {
	terms := make([]string, len(columns))
	for i, c := range columns {
		terms[i] = fmt.Sprintf("%s OPERATOR(pg_catalog.=) $%d", pgx.Identifier{c.Name}.Sanitize(), i+1)
	}
	return wire.Text("SELECT true FROM "+table.Qualified+" WHERE "+strings.Join(terms, " AND "), values...)
}

// relyOnRow says whether a stored row is present or absent as expected, and has that confirmed under the hot rows' locks.
func (d *Deferral) relyOnRow(table *catalog.Relation, columns []*catalog.Column, values []string, present bool) bool {
	if values == nil || table.RowSecurity || len(d.reads) >= maxDeferred {
		return false
	}
	tables, q := []*catalog.Relation{table.Root}, rowsQuery(table, columns, values)
	results := d.readOutside(tables, q)
	if results == nil || present != (len(results[0].Rows) > 0) {
		return false
	}
	d.rely(tables, q, false, results[0])
	return true
}

// RollBackDeferred follows a rollback to a savepoint.
func (d *Deferral) RollBackDeferred(savepoint int) {
	if d.has(func(item *deferred) bool { return item.level >= savepoint && drawsUnseen(item) }) {
		d.outdraw()
	}
	wasOrdered := d.ordered()
	var claims []string
	var stores []*store.Store
	d.items = slices.DeleteFunc(d.items, func(item *deferred) bool {
		if item.level < savepoint {
			return false
		}
		for _, row := range item.rows {
			claims, stores = append(claims, row.claims...), append(stores, item.at)
		}
		return true
	})
	d.footing.lost = d.footing.lost || d.footing.locked != nil || d.footing.stored != nil
	if d.bareAgain(savepoint); !d.ordered() {
		d.reads = nil
		d.endInterests()
	}
	if !d.Any() || !d.ordered() && (wasOrdered || d.ticket.taken || d.held != nil) {
		d.giveBack()
	} else if claims != nil { // a queue that does not answer has lost them too
		_, _ = d.askQueue(stores, &batch.Request{Request: queue.Request{Want: queue.Claim, Rows: claims, Drops: true}})
	}
	d.undoClaims(savepoint)
}
