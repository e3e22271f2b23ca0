package replicate

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// Install puts capture on both stores, plans the copy from source to target, and readies the way back. The stores must
// be paired, with the target as follower. Tables are qualified and quoted. Install can be repeated, and changes nothing once done.
func Install(ctx context.Context, group int, tables []string, source, target *store.Store) error {
	for _, s := range []*store.Store{target, source} {
		if err := installCapture(ctx, group, tables, s); err != nil {
			return fmt.Errorf("install capture in store %s: %w", s.Name, err)
		}
	}
	if err := openStream(ctx, group, target, source, false); err != nil {
		return fmt.Errorf("ready the way back to store %s: %w", source.Name, err)
	}
	// A partition made before the source had its stream was not captured by its DDL.
	if err := installCapture(ctx, group, tables, source); err != nil {
		return fmt.Errorf("install capture in store %s: %w", source.Name, err)
	}
	if err := openStream(ctx, group, source, target, true); err != nil {
		return fmt.Errorf("plan the copy to store %s: %w", target.Name, err)
	}
	return installCapture(ctx, group, tables, target)
}

func installCapture(ctx context.Context, group int, tables []string, s *store.Store) error {
	c := setup{s, group, true}
	if err := c.run(ctx, `SELECT cleave.begin_capture($1, $2::text[]::regclass[])`, group, tables); err != nil {
		return err
	}
	return c.runForEach(ctx, "cleave.to_capture", fmt.Sprintf(`SELECT cleave.capture_table(%d, $1)`, group))
}

// openStream records in one store that it has everything up to now from the other, or is to copy it.
func openStream(ctx context.Context, group int, from, to *store.Store, load bool) error {
	g, err := from.Await(ctx)
	if err != nil {
		return err
	}
	conn, err := g.Connect(ctx)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	var now string
	if err := conn.QueryRow(ctx, `SELECT pg_current_snapshot()::text`).Scan(&now); err != nil {
		return err
	}
	if err := store.Sync(ctx, conn); err != nil {
		return err
	}
	return setup{to, group, true}.run(ctx, `
		WITH opened AS (
			INSERT INTO cleave.streams (group_id, source, applied) VALUES ($1, $2, $3::text::pg_snapshot)
			ON CONFLICT DO NOTHING RETURNING group_id)
		SELECT cleave.require_follower(group_id), cleave.restart_load(group_id, relation)
		FROM opened JOIN cleave.to_capture USING (group_id) WHERE $4`, group, from.Name, now, load)
}

// Remove takes a group's capture and stream out of one store, which must be unpaired. It empties the tables that were only partly copied, and
// can be repeated.
func Remove(ctx context.Context, group int, s *store.Store) error {
	c := setup{s, group, false}
	err := c.run(ctx, `DELETE FROM cleave.streams WHERE group_id = $1`, group)
	if err == nil {
		err = c.runForEach(ctx, "cleave.loads",
			fmt.Sprintf(`SELECT cleave.require_follower(%d), cleave.abandon_load($1)`, group))
	}
	if err == nil {
		err = c.runForEach(ctx, "cleave.captured", `SELECT cleave.release_table($1)`)
	}
	if err == nil {
		err = c.run(ctx, `SELECT cleave.end_capture($1)`, group)
	}
	if err != nil {
		return fmt.Errorf("remove capture from store %s: %w", s.Name, err)
	}
	return nil
}

// Empty deletes a follower's copy of the tables. It refuses a store that is not a follower, or that still has its stream.
func Empty(ctx context.Context, group int, tables []string, s *store.Store) error {
	if err := (setup{s, group, false}).run(ctx, `SELECT cleave.empty_copy($1, $2::text[]::regclass[])`, group, tables); err != nil {
		return fmt.Errorf("empty the copy in store %s: %w", s.Name, named(err))
	}
	return nil
}

// These begin and end a transaction on a shared connection. The second removes the stage, and whatever a table's code
// may have left beside it.
const (
	asRelay          = `SET LOCAL session_replication_role = replica; SET LOCAL cleave.relay = on; SET LOCAL search_path = pg_catalog, pg_temp; `
	discardTemporary = `DISCARD TEMP`
)

// setup alters a group's capture in one store, provided that the store is paired with another, or is not.
type setup struct {
	store  *store.Store
	group  int
	paired bool
}

// run runs a statement that needs strong locks, giving way to the application until it can have them. The check comes
// again last, so that nothing that was done before a pause commits after the move has changed.
func (c setup) run(ctx context.Context, sql string, args ...any) error {
	pool, err := c.store.Pool(ctx)
	if err != nil {
		return err
	}
	return fence.Gently(ctx, pool, "change capture", func(tx pgx.Tx) error {
		guard := fmt.Sprintf(`SELECT cleave.require_paired(%d, %t)`, c.group, c.paired)
		_, err := tx.Exec(ctx, asRelay+guard)
		if err == nil {
			_, err = tx.Exec(ctx, sql, args...)
		}
		if err == nil {
			_, err = tx.Exec(ctx, guard+`; `+discardTemporary)
		}
		return err
	})
}

// runForEach runs a statement for each of the group's tables in a list, so that no two of them are locked at once.
func (c setup) runForEach(ctx context.Context, list, sql string) error {
	pool, err := c.store.Pool(ctx)
	if err != nil {
		return err
	}
	rows, _ := pool.Query(ctx, `SELECT relation FROM `+list+` WHERE group_id = $1`, c.group)
	tables, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	for _, table := range tables {
		if err == nil {
			err = c.run(ctx, sql, table)
		}
	}
	return err
}
