package ddl

import (
	"slices"

	"cleave/internal/commit/xact"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// planKeyChange works out what DDL means for foreign keys between stores, and may give the request another text.
func (d *Runner) planKeyChange(r *state.Request) (*foreignkey.SchemaChange, error) {
	tree, err := r.Tree()
	if err != nil {
		return nil, err
	}
	if d.keys.HasDeferred() {
		if err := d.keys.Enforcer().RequireNonePendingFor(tree, r.Path); err != nil {
			return nil, err
		}
	}
	current := d.Tx.View.Catalog
	if d.Tx.ChangedSchema && len(d.Tx.View.Seeded) > 1 {
		if !d.lastListed().MayConcernKeys(tree) {
			plain := foreignkey.NoSchemaChange(d.Token())
			plain.SQL = r.SQL
			return plain, nil
		}
		if current, err = d.CatalogInTransaction(); err != nil {
			return nil, err
		}
	}
	change, err := foreignkey.PlanSchemaChange(r.SQL, tree, foreignkey.Layout{
		Catalog: current, Path: r.Path, Token: d.Token(),
		Settled: func(group int) bool { p := d.Tx.View.Place(group); return p.Store == d.Stores.First() && p.Peer == "" },
	})
	if err != nil {
		return nil, err
	}
	if change.SQL != r.SQL {
		r.Query = wire.Query{SQL: change.SQL, Once: true}
	}
	return change, d.keys.Enforcer().NoteOrphans(d.Tx.Context(), change)
}

// finishKeyChange validates the keys that DDL has made, and lets the rest of the transaction write their tables.
func (d *Runner) finishKeyChange(change *foreignkey.SchemaChange) error {
	if err := d.keys.Enforcer().ForgetDropped(d.Tx.Context(), change, d.Tx.Execer(d.Tx.Participant(d.Stores.First()))); err != nil {
		return err
	}
	if err := d.shareKeyOrder(); err != nil {
		return err
	}
	if err := d.keys.Enforcer().Validate(d.Tx.Context(), change); err != nil || !change.Outdates(d.Tx.View.Catalog) && d.Tx.OwnCatalog() == nil {
		return err
	}
	return d.keys.UseOwnCatalog()
}

// shareKeyOrder has each store's own keys fire in the first store's order.
func (d *Runner) shareKeyOrder() error {
	others := slices.DeleteFunc(d.Tx.Begun(), func(p *txn.Participant) bool { return p.Store.Index == 0 || !slices.Contains(p.Wrote, xact.Schema) })
	if len(others) == 0 {
		return nil
	}
	results, err := d.Tx.Exec(d.Tx.Participant(d.Stores.First()), wire.Text(`SELECT cleave.key_order($1)`, d.Token()))
	for i := 0; err == nil && results[0].Rows[0][0] != nil && i < len(others); i++ {
		_, err = d.Tx.Exec(others[i], wire.Text(`SELECT cleave.adopt_key_order($1, $2)`, d.Token(), string(results[0].Rows[0][0])))
	}
	return err
}
