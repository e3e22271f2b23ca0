package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// Reconcile does what cleave.reconcile does, but a table at a time, so that it is safe on a busy store.
func Reconcile(ctx context.Context, db *pgxpool.Pool) error {
	if _, err := db.Exec(ctx, `SELECT cleave.refresh_members(), cleave.exhaust_sequences(), cleave.provide_readers()`); err != nil {
		return err
	}
	rows, _ := db.Query(ctx, `SELECT relation::oid, relation::text FROM cleave.repairs()`)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		OID  uint32
		Name string
	}])
	if err != nil {
		return err
	}
	for _, t := range tables {
		err := Gently(ctx, db, "guard "+t.Name, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, `SELECT cleave.repair($1::oid)`, t.OID)
			return err
		})
		if err != nil {
			return fmt.Errorf("guard %s: %w", t.Name, err)
		}
	}
	return nil
}
