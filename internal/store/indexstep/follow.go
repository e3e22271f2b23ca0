package indexstep

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// Whatever gives a table new files builds its indexes anew, as REINDEX, VACUUM FULL, CLUSTER and TRUNCATE do. That makes a failed index
// valid in the stores where it runs, and only the owner's rows can say whether it should be.

const rootSQL = `coalesce(pg_partition_root(indrelid), indrelid)::regclass::text`

// FailedTables returns the tables that have a failed index in a store, by their roots.
func FailedTables(ctx context.Context, at *store.Store) ([]string, error) {
	g, err := at.AwaitBriefly(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := g.Pool.Query(ctx, `SELECT DISTINCT `+rootSQL+` FROM cleave.failed_indexes`)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// FollowOwners makes each index as valid in the given stores as it is in its table's owner, if that is among them. They must
// be seeded, and begin with the first store. It passes over a table whose step, or other DDL, lasts.
func FollowOwners(ctx context.Context, stores []*store.Store) error {
	tables, err := disputed(ctx, stores)
	errs := []error{err}
	for _, table := range tables {
		errs = append(errs, followInTurn(ctx, stores, table))
	}
	return errors.Join(errs...)
}

// disputed returns the tables with an index that has failed in only some of the stores, by their roots.
func disputed(ctx context.Context, stores []*store.Store) (tables []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	type index struct{ table, name string }
	failures := map[index]int{}
	for _, at := range stores {
		g, err := at.AwaitUp(ctx)
		if err != nil {
			return nil, err
		}
		var i index
		rows, _ := g.Pool.Query(ctx, `SELECT `+rootSQL+`, indexrelid::regclass::text FROM cleave.failed_indexes`)
		if _, err := pgx.ForEachRow(rows, []any{&i.table, &i.name}, func() error { failures[i]++; return nil }); err != nil {
			return nil, err
		}
	}
	for i, n := range failures {
		if n < len(stores) {
			tables = append(tables, i.table)
		}
	}
	slices.Sort(tables)
	return slices.Compact(tables), nil
}

// followLimit bounds the tries for one table.
const followLimit = 5 * time.Second

// followInTurn tries again for a while. A coordinator may be doing the same, the table may be locked, and a following copy may
// still have rows that fail an index which the owner's pass.
func followInTurn(ctx context.Context, stores []*store.Store, table string) error {
	for start := time.Now(); ; {
		var found survey
		err := withTable(ctx, stores[0].Last(), table, func(first *pgx.Conn) (err error) {
			if found, err = takeSurvey(ctx, stores, table); found == nil {
				return err
			}
			return followOwner(ctx, first, found, table)
		})
		if found != nil && err == nil || time.Since(start) > followLimit || !sleep.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// rebuildsRemnant matches the indexes that an interrupted REINDEX CONCURRENTLY leaves.
var rebuildsRemnant = regexp.MustCompile(`_cc(new|old)\d*$`)

func followOwner(ctx context.Context, first *pgx.Conn, found survey, table string) (err error) {
	var owners map[string]Index
	for at, indexes := range found {
		var owns bool
		if err := at.Last().Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cleave.placements WHERE relation = to_regclass($1) AND cleave.owns(group_id))`,
			table).Scan(&owns); err != nil {
			return err
		} else if owns {
			owners = indexes
		}
	}
	var errs []error
	for at, indexes := range found {
		for name, i := range indexes {
			lacking := slices.ContainsFunc(slices.Collect(maps.Values(found)), func(other map[string]Index) bool { _, has := other[name]; return !has })
			switch want, known := owners[name]; {
			case lacking && i.Failed && rebuildsRemnant.MatchString(i.Name):
				err = dropRemnant(ctx, at, name)
			case !known || want.Failed == i.Failed:
				continue
			default:
				err = setValidity(ctx, at, name, !want.Failed)
			}
			errs = append(errs, err)
		}
	}
	if errs != nil {
		_, err = first.Exec(ctx, `UPDATE cleave.catalog SET version = version + 1`)
	}
	return errors.Join(append(errs, err)...)
}

// patience bounds each wait for a table: clients queue behind it, and its holder may be waiting for the caller.
const patience = `lock_timeout = '1s'`

func dropRemnant(ctx context.Context, at *store.Store, index string) error {
	conn, err := at.Last().Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	if _, err = conn.Exec(ctx, `SET `+patience); err == nil {
		_, err = conn.Exec(ctx, `DROP INDEX CONCURRENTLY IF EXISTS `+index)
	}
	return err
}

func setValidity(ctx context.Context, at *store.Store, index string, valid bool) error {
	return pgx.BeginFunc(ctx, at.Last().Pool, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SET LOCAL session_replication_role = replica; SET LOCAL cleave.relay = on; SET LOCAL `+patience)
		if err == nil {
			_, err = tx.Exec(ctx, `SELECT CASE WHEN $2 THEN cleave.rebuild_index(index) ELSE cleave.invalidate_index(index) END
				FROM to_regclass($1) index WHERE index IS NOT NULL`, index, valid)
		}
		return err
	})
}
