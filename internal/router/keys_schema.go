package router

import (
	"slices"

	"cleave/internal/commit/xact"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
)

// planKeyChange works out what DDL means for foreign keys between stores, and may give the request another text.
func (d *ddl) planKeyChange(r *request) (*foreignkey.SchemaChange, error) {
	tree, err := r.Tree()
	if err != nil {
		return nil, err
	}
	if d.keys.hasDeferred() {
		if err := d.keys.enforcer().RequireNonePendingFor(tree, r.Path); err != nil {
			return nil, err
		}
	}
	current := d.tx.View.Catalog
	if d.tx.ChangedSchema && len(d.tx.View.Seeded) > 1 {
		if !d.lastListed().MayConcernKeys(tree) {
			plain := foreignkey.NoSchemaChange(d.token)
			plain.SQL = r.SQL
			return plain, nil
		}
		if current, err = d.catalogInTransaction(); err != nil {
			return nil, err
		}
	}
	change, err := foreignkey.PlanSchemaChange(r.SQL, tree, foreignkey.Layout{
		Catalog: current, Path: r.Path, Token: d.token,
		Settled: func(group int) bool { p := d.tx.View.Place(group); return p.Store == d.stores.First() && p.Peer == "" },
	})
	if err != nil {
		return nil, err
	}
	if change.SQL != r.SQL {
		r.query = wire.Query{SQL: change.SQL, Once: true}
	}
	return change, d.keys.enforcer().NoteOrphans(d.tx.Context(), change)
}

// finishKeyChange validates the keys that DDL has made, and lets the rest of the transaction write their tables.
func (d *ddl) finishKeyChange(change *foreignkey.SchemaChange) error {
	d.keys.enforcer().ForgetDropped(change)
	if err := d.shareKeyOrder(); err != nil {
		return err
	}
	if err := d.keys.enforcer().Validate(d.tx.Context(), change); err != nil || !change.Outdates(d.tx.View.Catalog) && d.tx.OwnCatalog() == nil {
		return err
	}
	return d.keys.useOwnCatalog()
}

// shareKeyOrder has each store's own keys fire in the first store's order.
func (d *ddl) shareKeyOrder() error {
	others := slices.DeleteFunc(d.tx.Begun(), func(p *txn.Participant) bool { return p.Store.Index == 0 || !slices.Contains(p.Wrote, xact.Schema) })
	if len(others) == 0 {
		return nil
	}
	results, err := d.tx.Exec(d.tx.Participant(d.stores.First()), wire.Text(`SELECT cleave.key_order($1)`, d.token))
	for i := 0; err == nil && results[0].Rows[0][0] != nil && i < len(others); i++ {
		_, err = d.tx.Exec(others[i], wire.Text(`SELECT cleave.adopt_key_order($1, $2)`, d.token, string(results[0].Rows[0][0])))
	}
	return err
}
