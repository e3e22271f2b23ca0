package seed

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// hottestSQL lists a group's tables and indexes, those that the owner uses most for their size first.
const hottestSQL = `
	SELECT c.relnamespace::regnamespace || '.' || quote_ident(c.relname)
	FROM cleave.placements p
	CROSS JOIN LATERAL (SELECT p.relation::oid UNION SELECT indexrelid FROM pg_index WHERE indrelid = p.relation) r (oid)
	JOIN pg_class c ON c.oid = r.oid AND c.relkind IN ('r', 'i')
	WHERE p.group_id = $1 ORDER BY pg_stat_get_blocks_fetched(c.oid) / (c.relpages + 1.0) DESC`

// prewarmSQL reads relations, in the given order, into at most half of the store's buffers. Of one that does not fit
// it reads the end, where new rows are. The function is pg_prewarm's, declared for this session alone so that the
// application stays free to install that extension.
const (
	declarePrewarmSQL = `CREATE FUNCTION pg_temp.prewarm(regclass, text, text, int8, int8) RETURNS int8 LANGUAGE c AS '$libdir/pg_prewarm', 'pg_prewarm'`
	prewarmSQL        = `
		SELECT pg_temp.prewarm(name::regclass, 'buffer', 'main', greatest(blocks - room, 0), NULL) FROM (
			SELECT name, blocks, (SELECT setting::int8 / 2 FROM pg_settings WHERE name = 'shared_buffers')
				- (sum(blocks) OVER (ORDER BY rank))::int8 + blocks AS room
			FROM unnest($1::text[]) WITH ORDINALITY r (name, rank),
				LATERAL (SELECT pg_relation_size(to_regclass(name)) / current_setting('block_size')::int) s (blocks)
		) r WHERE blocks > 0 AND room > 0`
)

// staleSQL lists the group's tables whose statistics are missing or old. Nothing else analyzes a partitioned table.
const staleSQL = `
	SELECT p.relation::text FROM cleave.placements p JOIN pg_class c ON c.oid = p.relation
	WHERE p.group_id = $1 AND p.kind <> 'S' AND (c.reltuples < 0 OR pg_stat_get_mod_since_analyze(c.oid) > 50 + c.reltuples / 10
		OR NOT EXISTS (SELECT FROM pg_statistic WHERE starelid = c.oid))`

// Warm readies a following copy to serve: it renews stale statistics, and loads what the owner uses most into memory.
func Warm(ctx context.Context, group int, owner, follower *store.Store) error {
	from, err := owner.Pool(ctx)
	if err != nil {
		return err
	}
	rows, _ := from.Query(ctx, hottestSQL, group)
	hottest, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	to, err := follower.Await(ctx)
	if err != nil {
		return err
	}
	conn, err := to.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	// ANALYZE runs the tables' code, which must not be able to put a temporary type ahead of a built-in one.
	if _, err := conn.Exec(ctx, `SET search_path = pg_catalog, pg_temp; SET session_replication_role = replica`); err != nil {
		return err
	}
	if err := analyzeStale(ctx, conn, group); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, declarePrewarmSQL); sqlstate.IsRefusal(err) {
		slog.Warn("the store starts with a cold cache, since it cannot use pg_prewarm", "store", follower.Name, "error", err)
		return nil
	} else if err != nil {
		return err
	}
	_, err = conn.Exec(ctx, prewarmSQL, hottest)
	return err
}

func analyzeStale(ctx context.Context, conn *pgx.Conn, group int) error {
	rows, _ := conn.Query(ctx, staleSQL, group)
	stale, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, table := range stale {
		if _, err := conn.Exec(ctx, `SELECT cleave.maintain($1::text::regclass, 'ANALYZE (SKIP_LOCKED) ' || $1)`, table); err != nil {
			return fmt.Errorf("analyze %s: %w", table, err)
		}
	}
	return nil
}
