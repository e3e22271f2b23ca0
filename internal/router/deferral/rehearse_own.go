package deferral

import (
	"fmt"
	"slices"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// This file answers the statements that concern rows whose inserts the transaction has deferred. A query may read steady tables too.

// concerns says whether a table has pending rows, or could refer to one.
func (d *Deferral) concerns(table *catalog.Relation) bool {
	return d.has(func(item *deferred) bool {
		return item.table.Table == table.Qualified ||
			slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool { return key.Parent.Qualified == item.table.Table })
	})
}

// mayOrphan says whether a statement can leave rows without their parent until the commit. A new row with that key would then have children.
func (d *Deferral) mayOrphan(p *analyze.Plan) bool {
	deferrable := func(key *catalog.ForeignKey) bool { return key.Deferrable }
	return takesParents(p, deferrable) || p.Opaque && p.MayWrite && slices.ContainsFunc(d.Tx.View.Catalog.ForeignKeys, deferrable)
}

// takesParents says whether a statement, or a trigger or a cascade of its, may delete the parents of such a key or set what that refers to.
func takesParents(p *analyze.Plan, such func(*catalog.ForeignKey) bool) bool {
	return slices.ContainsFunc(slices.Concat(p.Changes, p.Actions), func(change analyze.Change) bool {
		sets := func(c *catalog.Column) bool {
			return c.Generated || slices.Contains(change.Columns, change.Table.Column(c.Name))
		}
		return slices.ContainsFunc(slices.Concat(change.Table.ReferencedBy, change.Table.Root.ReferencedBy), func(key *catalog.ForeignKey) bool {
			return such(key) && (change.Deleted || slices.ContainsFunc(key.ParentColumns, sets))
		})
	})
}

func (d *Deferral) rehearseAmendment(r *state.Request, at *store.Store, def *shape.Table, row *ownRow) (answer, error) {
	u := &d.use
	if def.Relation != u.Table {
		return answer{obstacle: shape.ErrRedefined}, nil
	}
	if d.has(func(item *deferred) bool { return slices.Contains(item.rows, row) && d.burying(item) != nil }) { // no rollback would undo it
		return answer{obstacle: shape.ErrOlderRow}, nil
	}
	if d.isLog(u.Table) {
		return answer{obstacle: shape.ErrNotOwn}, nil
	}
	if def.Published {
		return answer{obstacle: shape.ErrBothVersions}, nil
	}
	sc, obstacle := d.script(u.template, at, "amendment", func(sc *script) (err error) {
		sc.amendment, err = u.RehearseAmendment(def, sc.paramOIDs, d.sourceFor(u.template, at))
		return err
	})
	if obstacle != "" {
		return answer{obstacle: obstacle}, nil
	}
	if len(row.hidden) > 0 {
		if ok, err := d.revealIDs(); !ok {
			return answer{obstacle: shape.ErrNoTicket}, err
		}
	}
	q, obstacle, err := d.bindRehearsal(r, &sc.amendment.Query, false, func(need shape.Need) []byte { return row.values[need.Index] })
	if obstacle != "" || err != nil {
		return answer{obstacle: obstacle}, err
	}
	d.clock.Fix()
	width := len(row.values)
	withResults(&q, r, width+1+sc.amendment.Returns, sc.amendment.Returns)
	result, obstacle, err := d.rehearseIn(at, sc, q, false)
	if obstacle != "" || err != nil {
		return answer{obstacle: obstacle}, err
	}
	if len(result.Rows) == 0 || !shape.IsTrue(result.Rows[0][width]) {
		return answer{obstacle: shape.ErrOwnKey}, nil
	}
	d.describeRehearsed(r, sc)
	if row.values = result.Rows[0][:width:width]; sc.amendment.Returns > 0 {
		d.Out.Row(result.Rows[0][width+1:])
	}
	return answer{tag: "UPDATE 1"}, nil
}

func (d *Deferral) rehearseRead(r *state.Request) (answer, error) {
	u := &d.use
	owns := func(table *catalog.Relation, column *catalog.Column, value string) bool {
		return d.owns(table, []*catalog.Column{column}, []string{value})
	}
	// A table that the transaction has written may have stored rows that refer to a pending one.
	if !d.readsOnly(r) || slices.ContainsFunc(u.reading.Tables, func(table *catalog.Relation) bool { return d.hasReallyWritten(table) || d.isLog(table) }) {
		return answer{obstacle: shape.ErrNotOwn}, nil
	}
	var rows []*ownRow
	var counts []int
	var stored []*catalog.Relation
	for i, confined := range u.reading.Confined(&u.query, owns, d.isChildless) {
		table := u.reading.Tables[i]
		if !confined {
			stored, counts = append(stored, table), append(counts, shape.Stored)
			continue
		}
		own, def := d.ownRows(table.Qualified)
		if def != nil && def.Relation != table {
			return answer{obstacle: shape.ErrRedefined}, nil
		}
		rows, counts = append(rows, own...), append(counts, len(own))
	}
	if stored != nil && (!d.ordered() || d.HasHoles() || len(d.reads) >= maxDeferred) {
		return answer{obstacle: shape.ErrNotOwn}, nil
	}
	if slices.ContainsFunc(stored, func(table *catalog.Relation) bool { return !d.isSteady(table) }) {
		return answer{obstacle: shape.ErrUnsteady}, nil
	}
	at := d.readerOfOwn(slices.Concat(stored, u.reading.Tables)[0])
	sc, obstacle := d.script(u.template, at, fmt.Sprint(counts), func(sc *script) (err error) { return d.writeReading(u.template, at, sc, counts) })
	if obstacle != "" {
		return answer{obstacle: obstacle}, nil
	}
	if slices.ContainsFunc(rows, func(row *ownRow) bool { return len(row.hidden) > 0 }) {
		if ok, err := d.revealIDs(); !ok {
			return answer{obstacle: shape.ErrNoTicket}, err
		}
	}
	var values [][]byte
	for _, row := range rows {
		values = append(values, row.values...)
	}
	q, obstacle, err := d.bindRehearsal(r, sc.reading, false, func(need shape.Need) []byte { return values[need.Index] })
	if obstacle != "" || err != nil {
		return answer{obstacle: obstacle}, err
	}
	d.clock.Fix()
	q.ResultFormats = r.Query.ResultFormats
	result, ok := d.runReading(at, stored, q)
	if !ok {
		return answer{obstacle: shape.ErrUnrehearsed}, d.Tx.Interruption()
	}
	d.describeRehearsed(r, sc)
	for _, row := range result.Rows {
		d.Out.Row(row)
	}
	return answer{tag: result.Tag}, nil
}

func (d *Deferral) isChildless(key *catalog.ForeignKey, value string) bool {
	results := d.readOutside([]*catalog.Relation{key.Child.Root}, rowsQuery(key.Child, key.ChildColumns, []string{value}))
	return results != nil && len(results[0].Rows) == 0
}

// readsOnly says whether a query does no more than read the tables that it names.
func (d *Deferral) readsOnly(r *state.Request) bool {
	return !r.Opaque && !r.MayWrite && !slices.ContainsFunc(r.Reads, func(rel *catalog.Relation) bool { return !slices.Contains(d.use.reading.Tables, rel) })
}

// runReading runs the present query, which takes the rows of some tables from the store and has the others as parameters.
func (d *Deferral) runReading(at *store.Store, stored []*catalog.Relation, q wire.Query) (_ wire.Result, ok bool) {
	reading, queries := d.use.reading, []wire.Query{q}
	if len(stored) < len(reading.Tables) {
		queries = append(queries, wire.Query{SQL: reading.MayReadSQL()})
	}
	var results []wire.Result
	if stored != nil {
		d.announceReads(stored)
		results = d.readOutside(stored, queries...)
	} else if p := d.runShared(at, queries...); p.err == nil {
		results = p.results
	} else {
		logRehearsal(q, p.err)
	}
	if results == nil || len(results) > 1 && string(results[1].Rows[0][0]) != "t" {
		return wire.Result{}, false
	}
	if stored != nil {
		d.rely(stored, q, reading.Sorts(), results[0])
	}
	return results[0], true
}

// readerOfOwn is the store that evaluates such a query. Any could.
func (d *Deferral) readerOfOwn(table *catalog.Relation) *store.Store {
	if at := d.Tx.View.Place(table.Group).Store; at != nil {
		return at
	}
	return d.Tracker.AnyStore()
}

func (d *Deferral) writeReading(t *template, at *store.Store, sc *script, counts []int) (err error) {
	defs := make([]*shape.Table, len(counts))
	for i, table := range t.reading.Tables {
		if defs[i], err = d.hot.definition(table, d.readerOfOwn(table)); err != nil {
			return err
		}
		if counts[i] != shape.Stored && slices.ContainsFunc(defs[i].Columns, func(c *shape.Column) bool { return !c.Portable }) {
			return shape.ErrType
		}
	}
	sc.reading, err = t.reading.Rehearse(defs, counts, sc.paramOIDs, d.sourceFor(t, at))
	return err
}

// hasReallyWritten says whether a store may have rows of the transaction's in a table.
func (d *Deferral) hasReallyWritten(table *catalog.Relation) bool {
	return slices.ContainsFunc(d.Tx.Participants(), func(p *txn.Participant) bool {
		return slices.Contains(p.Wrote, table.Qualified) || slices.Contains(p.Wrote, store.AllTables)
	})
}
