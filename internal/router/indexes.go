package router

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// An index is built, rebuilt or dropped concurrently a store at a time, and only the owner's rows can say whether that
// works. So the owner goes first, and the first store, whose catalog clients see, goes last. An index that is invalid in
// one store is then made so in all.

type index struct {
	table, definition string
	failed            bool
}

// indexesSQL lists the indexes of table $1 and its partitions, but for those that another statement is building.
const indexesSQL = `
	SELECT indexrelid::regclass::text, indrelid::regclass::text, pg_get_indexdef(indexrelid),
		indexrelid IN (SELECT indexrelid FROM cleave.failed_indexes)
	FROM pg_index JOIN pg_class c ON c.oid = indexrelid
	WHERE relkind = 'i' AND coalesce(pg_partition_root(indrelid), indrelid) = to_regclass($1)
		AND indexrelid NOT IN (SELECT index_relid FROM pg_stat_progress_create_index WHERE index_relid IS NOT NULL)`

// changeIndexes runs such a statement, or REINDEX, on one table.
func (d *ddl) changeIndexes(r *request, rebuilds bool) (string, error) {
	table := r.Writes[0].Root
	owner, err := d.tx.Locate(table, false)
	if err != nil {
		return "", err
	}
	stores := d.tx.View.Seeded
	others := slices.DeleteFunc(slices.Clone(stores), func(at *store.Store) bool { return at == owner })
	slices.Reverse(others)
	before, err := d.indexes(owner, table.Qualified)
	if err != nil {
		return "", err
	}
	if rebuilds && len(failedOf(before)) == 0 {
		others = nil
	} else if rebuilds {
		if err := d.admitWhileMoving(r); err != nil {
			return "", err
		}
	}
	if !r.alone {
		return d.runOnEach(append([]*store.Store{owner}, others...), r)
	}
	tag, failure := d.runOnEach([]*store.Store{owner}, r)
	after, err := d.indexes(owner, table.Qualified)
	if err == nil {
		err = d.failEverywhere(stores, table.Qualified, failedOf(after))
	}
	if failure == nil && err == nil {
		if _, failure = d.runOnEach(others, r); failure != nil {
			err = d.failEverywhere(stores, table.Qualified, changed(before, after))
		}
	}
	if failure == nil {
		return tag, err
	} else if err != nil {
		slog.Warn("the stores may disagree on a table's indexes; see cleave reconcile", "table", table, "error", err)
	}
	return "", failure
}

func failedOf(indexes map[string]index) map[string]index {
	failed := maps.Clone(indexes)
	maps.DeleteFunc(failed, func(_ string, i index) bool { return !i.failed })
	return failed
}

func changed(before, after map[string]index) map[string]index {
	all := maps.Clone(before)
	maps.Copy(all, after)
	maps.DeleteFunc(all, func(name string, _ index) bool { return before[name] == after[name] })
	return all
}

// indexes, like what follows, goes on after the client has cancelled its statement.
func (d *ddl) indexes(at *store.Store, table string) (map[string]index, error) {
	g, err := at.AwaitBriefly(d.life)
	if err != nil {
		return nil, err
	}
	found := map[string]index{}
	var name string
	var i index
	rows, _ := g.Pool.Query(d.life, indexesSQL, table)
	_, err = pgx.ForEachRow(rows, []any{&name, &i.table, &i.definition, &i.failed}, func() error { found[name] = i; return nil })
	return found, err
}

// failEverywhere leaves the indexes invalid in every store, and tells the routers, since no event trigger does.
func (d *ddl) failEverywhere(stores []*store.Store, table string, indexes map[string]index) error {
	if len(indexes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(d.life, store.HoldLimit)
	defer cancel()
	for _, at := range stores {
		present, err := d.indexes(at, table)
		if err != nil {
			return err
		}
		for name, i := range indexes {
			if _, ok := present[name]; ok {
				_, err = at.Last().Pool.Exec(ctx, `SELECT cleave.invalidate_index($1::text::regclass)`, name)
			} else {
				err = d.createFailed(ctx, at, name, i)
			}
			if err != nil {
				return err
			}
		}
	}
	if _, err := stores[0].Last().Pool.Exec(ctx, `UPDATE cleave.catalog SET version = version + 1`); err != nil {
		return err
	}
	d.tx.AnnounceSchema()
	return nil
}

// createFailed makes an invalid index without reading a row. A concurrent build enters its index in the catalog, and
// then waits for the table's writers; this one finds a writer there, and gives up.
func (d *ddl) createFailed(ctx context.Context, at *store.Store, name string, i index) error {
	conn, err := d.pools.Get(ctx, at, d.login, d.settings, pool.Aside)
	if err != nil {
		return err
	}
	defer conn.Release()
	defer conn.Close()
	if _, err := conn.Exec(ctx, wire.Query{SQL: `SET lock_timeout = '50ms'`}); err != nil {
		return err
	}
	build := wire.Query{SQL: strings.Replace(i.definition, " INDEX ", " INDEX CONCURRENTLY ", 1), Once: true}
	return pgx.BeginFunc(ctx, at.Last().Pool, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `LOCK ONLY `+i.table+` IN ROW EXCLUSIVE MODE`)
		for made := false; err == nil && !made; {
			if _, err = conn.Exec(ctx, build); sqlstate.Of(err) == sqlstate.LockNotAvailable {
				err = tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid::regclass::text = $1)`, name).Scan(&made)
			}
		}
		return err
	})
}
