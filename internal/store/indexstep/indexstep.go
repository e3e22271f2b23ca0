// Package indexstep records the changes to indexes that a router makes a store at a time, with no transaction around them.
//
// The record is a row in the first store, and a shared lock, for its table, on the connection that wrote it.
// While the row is there, no store is seeded. If the lock goes first, the router has been lost, and Sweep makes the
// stores agree again.
package indexstep

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

// Index is an index of a table or of one of its partitions.
type Index struct {
	Name              string // without its schema
	Table, Definition string
	Failed            bool
}

const listSQL = `
	SELECT indexrelid::regclass::text, relname::text, indrelid::regclass::text, pg_get_indexdef(indexrelid),
		indexrelid IN (SELECT indexrelid FROM cleave.failed_indexes)
	FROM cleave.print_exactly(), pg_index JOIN pg_class c ON c.oid = indexrelid
	WHERE relkind = 'i' AND coalesce(pg_partition_root(indrelid), indrelid) = to_regclass($1)
		AND indexrelid NOT IN (SELECT index_relid FROM pg_stat_progress_create_index WHERE index_relid IS NOT NULL)`

// List returns a table's indexes in a store by qualified name, but for those that are being built.
func List(ctx context.Context, at *store.Store, table string) (map[string]Index, error) {
	g, err := at.AwaitBriefly(ctx)
	if err != nil {
		return nil, err
	}
	found := map[string]Index{}
	var name string
	var i Index
	rows, _ := g.Pool.Query(ctx, listSQL, table)
	_, err = pgx.ForEachRow(rows, []any{&name, &i.Name, &i.Table, &i.Definition, &i.Failed}, func() error { found[name] = i; return nil })
	return found, err
}

// Step is one change under way.
type Step struct {
	first *store.Store
	conn  *pgx.Conn
	id    int64
	table string
	kept  []string // the indexes that were there before, and that it does not drop
	ended bool
}

const (
	insertSQL = `INSERT INTO cleave.index_steps SELECT $1, $2, $3 FROM pg_advisory_xact_lock_shared(hashtextextended('cleave ddl', 0))
		ON CONFLICT DO NOTHING`
	lockKey = `hashtextextended('cleave indexes of ' || $1, 0)`
)

// connect returns a connection of its own, since it is to hold a lock.
func connect(ctx context.Context, first *store.Grant) (*pgx.Conn, error) {
	conn, err := first.Connect(ctx)
	if err != nil {
		return nil, err
	}
	if _, err = conn.Exec(ctx, `SET idle_session_timeout = 0`); err != nil {
		_ = conn.Close(ctx)
		return nil, err
	}
	return conn, nil
}

// Begin waits for any seeding or sweep to end, and records a step. Dropped is the bare name of an index that the step
// drops, if any. The caller must Close the step.
func Begin(ctx context.Context, first, owner *store.Store, table, dropped string) (*Step, error) {
	g, err := first.AwaitBriefly(ctx)
	if err != nil {
		return nil, err
	}
	s := &Step{first: first, id: rand.Int64(), table: table, kept: []string{}} //nolint:gosec // it is no secret
	if s.conn, err = connect(ctx, g); err != nil {
		return nil, err
	}
	if err := s.record(ctx, owner, dropped); err != nil {
		_ = s.conn.Close(ctx)
		return nil, err
	}
	return s, nil
}

func (s *Step) record(ctx context.Context, owner *store.Store, dropped string) error {
	if _, err := s.conn.Exec(ctx, `SELECT pg_advisory_lock_shared(`+lockKey+`)`, s.table); err != nil {
		return err
	}
	for _, at := range slices.Compact([]*store.Store{s.first, owner}) {
		indexes, err := List(ctx, at, s.table)
		if err != nil {
			return err
		}
		for name, i := range indexes {
			if i.Name != dropped {
				s.kept = append(s.kept, name)
			}
		}
	}
	_, err := s.conn.Exec(ctx, insertSQL, s.id, s.table, s.kept)
	return err
}

// End says that the stores agree. It fails if a sweep may have come between.
func (s *Step) End(ctx context.Context) error {
	_, err := s.conn.Exec(ctx, `DELETE FROM cleave.index_steps WHERE id = $1`, s.id)
	s.ended = err == nil
	return err
}

// Close leaves a step that has not ended to Sweep. It is recorded anew, in case a failover has had it swept too early.
func (s *Step) Close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	if _ = s.conn.Close(ctx); s.ended {
		return
	}
	err := s.first.Retry(ctx, func(g *store.Grant) error {
		_, err := g.Pool.Exec(ctx, insertSQL, s.id+1, s.table, s.kept)
		return err
	})
	if err != nil {
		slog.Warn("the stores may disagree on a table's indexes; see cleave reconcile", "table", s.table, "error", err)
	}
}
