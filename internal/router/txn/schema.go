package txn

import (
	"context"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// SchemaStamp differs after every schema change that the process knows of.
func (tx *Tx) SchemaStamp() uint64 {
	return uint64(tx.View.Catalog.Version) + tx.cluster.schemaChanges.Load()
}

// AnnounceSchema returns once every router knows of a committed schema change.
func (tx *Tx) AnnounceSchema() {
	tx.cluster.schemaChanges.Add(1)
	ctx, cancel := context.WithTimeout(tx.cluster.life, store.HoldLimit)
	defer cancel()
	var all errgroup.Group
	for _, at := range tx.cluster.stores.All() { // a router that is cut off from the first store hears of it from the others
		if at.Index == 0 || slices.Contains(tx.View.Seeded, at) && at.Last().Valid() {
			all.Go(func() error { return at.Announce(ctx) })
		}
	}
	if err := all.Wait(); err != nil {
		slog.Warn("not every router has confirmed a schema change", "error", err)
	}
}

// ShareSchemaVersion comes before the commit. If the transaction has changed the schema, it tells its other stores the version
// that the first store's catalog is about to have. So any store can tell a router that its catalog is old.
func (tx *Tx) ShareSchemaVersion() error {
	first := tx.cluster.stores.First()
	if !tx.ChangedSchema || !tx.BegunAt(first) || len(tx.Begun()) == 1 {
		return nil
	}
	results, err := tx.Exec(tx.Participant(first), wire.Text(`SELECT cleave.catalog_version($1)`, tx.cluster.token))
	if err != nil {
		return err
	}
	adopt := wire.Text(`SELECT cleave.adopt_catalog_version($1, $2)`, tx.cluster.token, string(results[0].Rows[0][0]))
	for _, p := range tx.Begun() {
		if p.Store != first && p.Writer {
			if _, err := tx.Exec(p, adopt); err != nil {
				return err
			}
		}
	}
	return nil
}
