package indexstep

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

// Sweep tidies up after the steps of lost routers. First is the first store's grant.
func Sweep(ctx context.Context, stores *store.Set, first *store.Grant) error {
	rows, _ := first.Pool.Query(ctx, `SELECT DISTINCT relation FROM cleave.index_steps`)
	tables, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, table := range tables {
		err = errors.Join(err, withTable(ctx, first, table, func(conn *pgx.Conn) error { return sweepTable(ctx, stores, conn, table) }))
	}
	return err
}

// withTable does nothing while a router works on the table's indexes, and otherwise keeps routers from starting to.
func withTable(ctx context.Context, first *store.Grant, table string, work func(first *pgx.Conn) error) error {
	var free bool
	if err := first.Pool.QueryRow(ctx, `SELECT pg_try_advisory_xact_lock(`+lockKey+`)`, table).Scan(&free); err != nil || !free {
		return err
	}
	conn, err := connect(ctx, first)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	if err := conn.QueryRow(ctx, `SELECT pg_try_advisory_lock(`+lockKey+`)`, table).Scan(&free); err != nil || !free {
		return err
	}
	return work(conn)
}

func sweepTable(ctx context.Context, stores *store.Set, conn *pgx.Conn, table string) error {
	rows, _ := conn.Query(ctx, `SELECT id, kept FROM cleave.index_steps WHERE relation = $1`, table)
	steps, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (*Step, error) {
		s := &Step{conn: conn, table: table}
		return s, row.Scan(&s.id, &s.kept)
	})
	for i := 0; err == nil && i < len(steps); i++ {
		err = steps[i].undo(ctx, stores)
	}
	return err
}

// A survey has a table's indexes in each seeded store.
type survey map[*store.Store]map[string]Index

// busySQL finds DDL on the table: a backend's, which outlives its router, or a prepared transaction's.
const busySQL = `
	SELECT EXISTS (SELECT FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid) LEFT JOIN pg_index ON indexrelid = l.relation,
		coalesce(indrelid, l.relation) rel
	WHERE mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock') AND coalesce(backend_type = 'client backend', true)
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND coalesce(pg_partition_root(rel), rel) = to_regclass($1))`

// takeSurvey returns nil while DDL on the table is under way in any store.
func takeSurvey(ctx context.Context, stores []*store.Store, table string) (survey, error) {
	found := survey{}
	for _, at := range stores {
		if spare, err := at.IsSpare(ctx); err != nil {
			return nil, err
		} else if spare {
			continue
		}
		g, err := at.AwaitBriefly(ctx)
		if err != nil {
			return nil, err
		} else if !g.State.Seeded {
			continue
		}
		var busy bool
		if err := g.Pool.QueryRow(ctx, busySQL, table).Scan(&busy); err != nil || busy {
			return nil, err
		}
		if found[at], err = List(ctx, at, table); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// undo drops each index that the step has made or dropped in some stores only. One that has failed in any fails in all.
func (s *Step) undo(ctx context.Context, stores *store.Set) error {
	if err := stores.RequireWhole(stores.First().Last().State); err != nil {
		return err
	}
	found, err := takeSurvey(ctx, stores.All(), s.table)
	if found == nil {
		return err
	}
	// Other DDL may have committed between two stores' listings.
	if again, err := takeSurvey(ctx, stores.All(), s.table); !maps.EqualFunc(found, again, maps.Equal) {
		return err
	}
	all := map[string]Index{}
	for _, indexes := range found {
		maps.Copy(all, indexes)
	}
	for name := range all {
		if err := s.align(ctx, name, found); err != nil {
			return err
		}
	}
	if _, err = s.conn.Exec(ctx, `UPDATE cleave.catalog SET version = version + 1`); err != nil {
		return err
	}
	return s.End(ctx)
}

func (s *Step) align(ctx context.Context, name string, found survey) error {
	var missing, failed bool
	for _, indexes := range found {
		i, has := indexes[name]
		missing, failed = missing || !has, failed || i.Failed
	}
	for at, indexes := range found {
		var err error
		switch i, has := indexes[name]; {
		case !has, missing && slices.Contains(s.kept, name): // that difference is older than the step
		case missing:
			slog.Warn("dropping an index that a lost router has left in some stores only", "index", name, "store", at.Name)
			_, err = at.Last().Pool.Exec(ctx, `DROP INDEX CONCURRENTLY IF EXISTS `+name)
		case failed && !i.Failed:
			_, err = at.Last().Pool.Exec(ctx, `SELECT cleave.invalidate_index($1::text::regclass)`, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
