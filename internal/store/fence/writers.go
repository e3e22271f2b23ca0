package fence

import (
	"context"
	"fmt"
	"time"

	"cleave/internal/base/sleep"
)

// writersSQL finds the transactions that write any of the tables $1 or their partitions, or those of them that are among $2.
// A transaction keeps its virtual id when it is prepared.
const writersSQL = `
	WITH RECURSIVE tables (oid) AS (SELECT unnest($1::oid[]) UNION SELECT inhrelid FROM pg_inherits JOIN tables ON inhparent = oid)
	SELECT array_agg(DISTINCT l.virtualtransaction), coalesce((array_agg(a.who ORDER BY a.xact_start))[1], 'a prepared transaction')
	FROM pg_locks l LEFT JOIN (SELECT pid, xact_start, ` + backendSQL + ` FROM pg_stat_activity) a (pid, xact_start, who) USING (pid)
	WHERE l.mode = 'RowExclusiveLock' AND l.granted AND l.relation IN (TABLE tables)
		AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND ($2::text[] IS NULL OR l.virtualtransaction = ANY ($2))`

// AwaitWriters returns once every transaction that has written one of the tables has ended, so that all their writers
// have the triggers that were committed before the call. It keeps nobody waiting.
func AwaitWriters(ctx context.Context, db DB, what string, tables []uint32) error {
	var open []string
	var oldest, named string
	for start := time.Now(); len(tables) > 0; {
		if err := db.QueryRow(ctx, writersSQL, tables, open).Scan(&open, &oldest); err != nil || open == nil {
			return err
		}
		waited := time.Since(start)
		if waited > time.Second && oldest != named {
			named = oldest
			reportWait(ctx, what, oldest)
		}
		if !sleep.For(ctx, min(10*time.Millisecond+waited/4, 200*time.Millisecond)) {
			return fmt.Errorf("%s: waiting for %s: %w", what, oldest, context.Cause(ctx))
		}
	}
	return nil
}
