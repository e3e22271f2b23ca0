package deferral

import (
	"context"
	"log/slog"
	"slices"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A deferred statement holds no lock. This file reports the statements that would have waited for one.

// disturbsFirst says whether a statement must keep its locks until disturb has run, and so cannot commit in its own pipeline.
func disturbsFirst(r *state.Request) bool {
	return r.Kind != analyze.Lock && !r.Commits && !r.NoTransaction &&
		(r.HiddenLock || slices.ContainsFunc(r.Disturbs, func(rel *catalog.Relation) bool { return rel.Kind != catalog.Sequence }))
}

// Disturb follows a statement that a deferred one would have kept waiting, and makes those fail instead.
func (d *Deferral) Disturb(r *state.Request) {
	note := func(rel *catalog.Relation, names ...string) {
		at := d.Tx.View.Place(rel.Group).Store
		if at == nil || !d.Stores.First().Last().State.Watched {
			return
		}
		raw := make([][]byte, len(names))
		for i, name := range names {
			raw[i] = []byte(name)
		}
		if err := d.tell(at, `SELECT cleave.disturb($1)`, raw...); err != nil {
			slog.Warn("cannot tell deferred statements of a lock", "table", rel.Qualified, "error", err)
		}
	}
	for _, rel := range slices.Concat(r.Disturbs, d.lockedOutOfSight(r)) {
		note(rel, rel.Root.Qualified)
	}
	if r.Kind == analyze.Truncate {
		for _, rel := range r.Sequences {
			note(rel, shape.Restarted(rel.Qualified))
		}
	}
	if u := &d.use; u.template != nil && u.ChangesKey && u.exact && d.hot.heat.Hot(u.Table.Qualified) {
		note(u.Table, u.rows...)
		return
	}
	for _, change := range r.Changes {
		// A plan lists every column if a trigger could change any.
		if len(change.Columns) > 0 && (len(change.Columns) < len(change.Table.Columns) || d.use.template != nil && d.use.ChangesKey) &&
			d.hot.heat.Hot(change.Table.Qualified) &&
			slices.ContainsFunc(change.Columns, func(c *catalog.Column) bool { return slices.Contains(shape.RowKey(change.Table), c) }) {
			note(change.Table, change.Table.Qualified)
		}
	}
}

// lockedOutOfSight asks the store which tables the transaction has shut to writers, after a statement that may do so in dynamic SQL.
func (d *Deferral) lockedOutOfSight(r *state.Request) []*catalog.Relation {
	if !r.HiddenLock || r.Commits || r.NoTransaction || !d.Stores.First().Last().State.Watched {
		return nil
	}
	return d.askLocks(r.RanAt, `SELECT * FROM cleave.shut_tables()`)
}

// askLocks returns the tables that a query names in a participant, if there is one.
func (d *Deferral) askLocks(p *txn.Participant, sql string) (tables []*catalog.Relation) {
	if p == nil {
		return nil
	}
	results, err := d.Tx.Exec(p, wire.Query{SQL: sql})
	if err != nil {
		slog.Warn("cannot tell deferred statements of a lock", "error", err) // its transaction can no longer commit
		return nil
	}
	for _, row := range results[0].Rows {
		if rel := d.Tx.View.Catalog.Lookup(nil, string(row[0]), string(row[1])); rel != nil && rel.Root != nil {
			tables = append(tables, rel)
		}
	}
	return tables
}

// tell runs a call of cleave.disturb, outside the transaction.
func (d *Deferral) tell(at *store.Store, sql string, names ...[]byte) error {
	ctx, cancel := context.WithTimeout(d.Life, store.HoldLimit)
	defer cancel()
	return at.Retry(ctx, func(g *store.Grant) error {
		_, err := g.Pool.Exec(ctx, sql, names)
		return err
	})
}
