package seed

import (
	"context"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

const (
	comparedSQL = `SELECT DISTINCT format('%s.%I', relnamespace::regnamespace, relname)
		FROM cleave.xmin_claims JOIN cleave.members USING (relation) JOIN pg_class ON oid = relation WHERE group_id = $1 AND use IN ('seen', 'compared') ORDER BY 1`
	compareSQL = `SELECT cleave.claim_xmin(name, 'compared', 'nested', false) FROM unnest($1::text[]) name`
)

// CarryClaims tells a follower whose xmin has been read in the owner. Otherwise a write under a router's savepoint could come first after
// the flip, and have those readers refused for good. See router/versions.
func CarryClaims(ctx context.Context, group int, owner, follower *store.Store) error {
	from, err := owner.Pool(ctx)
	if err != nil {
		return err
	}
	rows, _ := from.Query(ctx, comparedSQL, group)
	tables, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(tables) == 0 {
		return err
	}
	to, err := follower.Pool(ctx)
	if err != nil {
		return err
	}
	_, err = to.Exec(ctx, compareSQL, tables)
	return err
}
