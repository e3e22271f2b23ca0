package replicate

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// Install puts capture on both stores, plans the copy from source to target, and readies the way back. The stores must
// be paired, with the target as follower. Install can be repeated, and changes nothing once done.
func Install(ctx context.Context, group int, source, target *store.Store) error {
	for _, s := range []*store.Store{target, source} {
		if err := installCapture(ctx, group, s); err != nil {
			return fmt.Errorf("install capture in store %s: %w", s.Name, err)
		}
	}
	if err := openStream(ctx, group, target, source, false); err != nil {
		return fmt.Errorf("ready the way back to store %s: %w", source.Name, err)
	}
	if err := openStream(ctx, group, source, target, true); err != nil {
		return fmt.Errorf("plan the copy to store %s: %w", target.Name, err)
	}
	return nil
}

// installCapture returns once every write to the group's tables is captured, and passes any guard that was up before the call.
func installCapture(ctx context.Context, group int, s *store.Store) error {
	c := setup{s, group, true}
	if err := c.run(ctx, `SELECT cleave.begin_capture($1, ARRAY(
		SELECT relation FROM cleave.members JOIN pg_class ON oid = relation WHERE group_id = $1 AND relkind IN ('r', 'p')))`, group); err != nil {
		return err
	}
	if err := c.runForEach(ctx, "cleave.to_capture", `cleave.capture_table(group_id, relation)`); err != nil {
		return err
	}
	return c.awaitWriters(ctx)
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

// Remove takes a group's capture and stream out of one store, which must be unpaired. It empties the tables that were only partly
// copied, and can be repeated.
func Remove(ctx context.Context, group int, s *store.Store) error {
	c := setup{s, group, false}
	for _, step := range []func() error{
		func() error { return c.run(ctx, endOthersSQL, streamName(group)) }, // a paused mover would keep its locks
		func() error { return c.run(ctx, `DELETE FROM cleave.streams WHERE group_id = $1`, group) },
		func() error { return c.runForEach(ctx, "cleave.captured", `cleave.disarm_capture(relation)`) },
		func() error { return c.runForEach(ctx, "cleave.loads", `cleave.empty_copy(group_id, relation)`) },
		func() error { return c.awaitWriters(ctx) },
		func() error { return c.runForEach(ctx, disarmed, `cleave.release_table(relation)`) },
		func() error { return c.run(ctx, `SELECT cleave.end_capture($1)`, group) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("remove capture from store %s: %w", s.Name, err)
		}
	}
	return nil
}

// Lists of a group's tables.
const (
	disarmed = `(SELECT * FROM cleave.captured
		WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE oid = ANY (cleave.capture_triggers(relation)) AND tgenabled <> 'D')) t`
	withRows  = `(SELECT group_id, relation::oid FROM cleave.placements WHERE kind IN ('r', 'm')) t`
	unindexed = `(SELECT group_id, c.oid AS relation FROM cleave.placements JOIN pg_class c ON c.oid = relation
		WHERE ARRAY[c.oid, reltoastrelid] && ARRAY(SELECT indrelid FROM cleave.suspended)) t`
)

// Empty discards a follower's copy of the tables. It refuses a store that is not a follower, or that still has its stream.
func Empty(ctx context.Context, group int, s *store.Store) error {
	for _, list := range []string{withRows, unindexed} { // the second for a disk that was full
		if err := (setup{s, group, false}).runForEach(ctx, list, `cleave.empty_copy(group_id, relation)`); err != nil {
			return fmt.Errorf("empty the copy in store %s: %w", s.Name, named(err))
		}
	}
	return nil
}

// setup alters a group's capture in one store, provided that the store is paired with another, or is not.
type setup struct {
	store  *store.Store
	group  int
	paired bool
}

// run runs a statement as one step.
func (c setup) run(ctx context.Context, sql string, args ...any) error {
	pool, err := c.store.Pool(ctx)
	if err != nil {
		return err
	}
	return fence.Gently(ctx, pool, "change capture", func(tx pgx.Tx) error { return c.exec(ctx, tx, sql, args...) })
}

// exec checks the pairing again last, so that nothing that was done before a pause commits after the move has changed.
func (c setup) exec(ctx context.Context, tx pgx.Tx, sql string, args ...any) error {
	guard := &pgx.QueuedQuery{SQL: `SELECT cleave.require_paired($1, $2), set_config('cleave.relay', 'on', true)`, Arguments: []any{c.group, c.paired}}
	return tx.SendBatch(ctx, &pgx.Batch{QueuedQueries: []*pgx.QueuedQuery{guard, {SQL: sql, Arguments: args}, guard}}).Close()
}

func (c setup) list(ctx context.Context, list string) (pool *pgxpool.Pool, tables []uint32, err error) {
	if pool, err = c.store.Pool(ctx); err == nil {
		err = pool.QueryRow(ctx, `SELECT array_agg(relation) FROM `+list+` WHERE group_id = $1`, c.group).Scan(&tables)
	}
	return pool, tables, err
}

// runForEach makes a call for each of the group's tables in a list, unless DDL has taken it off the list by then.
func (c setup) runForEach(ctx context.Context, list, call string) error {
	pool, tables, err := c.list(ctx, list)
	if err != nil {
		return err
	}
	return fence.Each(ctx, pool, "change capture", tables, func(tx pgx.Tx, table uint32) error {
		return c.exec(ctx, tx, `SELECT `+call+` FROM `+list+` WHERE group_id = $1 AND relation = $2`, c.group, table)
	})
}

func (c setup) awaitWriters(ctx context.Context) error {
	pool, tables, err := c.list(ctx, "cleave.captured")
	if err != nil {
		return err
	}
	return fence.AwaitWriters(ctx, pool, "change capture", tables)
}
