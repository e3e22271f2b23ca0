package txn

import (
	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
	"cleave/internal/router/view"
	"cleave/internal/store"
)

// A backend hears of schema changes only as its transaction begins, or as it takes a lock that it does not have. On one PostgreSQL, whoever
// has a table's row has that table's lock. A row that a router brings from another store comes with none, and could be read by an older type.

// hearOfChanges locks a relation that does not exist, and lets it go.
var hearOfChanges = wire.Query{SQL: `SELECT pg_catalog.pg_relation_is_updatable(0::pg_catalog.oid::pg_catalog.regclass, false)`}

// heardOf is what the router knew when a backend last heard of changes.
type heardOf struct {
	view  *view.View
	grant *store.Grant // its store may then have been yet to commit a change that the view has
}

func (h heardOf) covers(latest *view.View) bool {
	return h.view != nil && h.view.Catalog != nil && h.view.Catalog.Schema >= latest.Catalog.Schema && (h.grant == nil || !xact.SchemaCrossed(h.grant.State))
}

// RenewRowTypes comes before a statement that may be given a row from another store. It costs nothing unless the schema has changed since
// the transaction began. A spare participant has no lock yet, so it is left out unless the statement is known to be for its store.
func (tx *Tx) RenewRowTypes(known *store.Store) error {
	latest := tx.cluster.tracker.Latest()
	for _, p := range tx.participants {
		if p.conn == nil || p.conn.TxStatus != 'T' || (p.spare || !p.begun) && p.Store != known || p.heard.covers(latest) {
			continue
		}
		p.RetireBarrier()
		if err := tx.PassBarrier(p); err != nil {
			return err
		}
		if err := tx.BeforeSnapshot(p); err != nil {
			return err
		}
		if _, err := tx.Exec(p, hearOfChanges); err != nil {
			return err
		}
		p.heard = heardOf{view: latest}
	}
	return nil
}
