package versions

import (
	"context"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// These keep a store from batching any table for the first time, and Admit undoes the second. See cleave.claim_xmin.
var (
	UntilCommit   = wire.Query{SQL: `SELECT pg_catalog.pg_advisory_xact_lock_shared(1668050476, 0)`}
	UntilAdmitted = wire.Query{SQL: `SELECT pg_catalog.pg_advisory_lock_shared(1668050476, 0)`}
	Admit         = wire.Query{SQL: `SELECT pg_catalog.pg_advisory_unlock_shared(1668050476, 0)`}
)

// AnyBatched returns a table that a store has batched and that is not exempt, or nil. It waits for the claims that are being made.
func (c *Claims) AnyBatched(ctx context.Context, at *store.Store, cat *catalog.Catalog) (*catalog.Relation, error) {
	db, err := at.Pool(ctx)
	if err != nil {
		return nil, err
	}
	var names []string
	queries := &pgx.Batch{}
	queries.Queue(`DO 'BEGIN LOCK cleave.xmin_claims IN SHARE MODE; END'`)
	queries.Queue(`SELECT ARRAY(SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM cleave.xmin_claims JOIN pg_class ON oid = relation WHERE use = $1 ORDER BY 1)`,
		Batched.name).QueryRow(func(row pgx.Row) error { return row.Scan(&names) })
	if err := db.SendBatch(ctx, queries).Close(); err != nil {
		return nil, err
	}
	for _, name := range names {
		if table := cat.Named(name); table != nil && !c.Exempts(table) {
			return table, nil
		}
	}
	return nil, nil
}
