package fence

import (
	"context"
	"fmt"
	"time"

	"cleave/internal/base/sleep"
)

// holdersSQL finds the transactions that hold some kind of lock, or those of them that are among $2. A transaction keeps its
// virtual id when it is prepared.
const holdersSQL = `
	WITH RECURSIVE tables (oid) AS (SELECT unnest($1::oid[]) UNION SELECT inhrelid FROM pg_inherits JOIN tables ON inhparent = oid)
	SELECT array_agg(DISTINCT l.virtualtransaction), coalesce((array_agg(a.who ORDER BY a.xact_start))[1], 'a prepared transaction')
	FROM pg_locks l LEFT JOIN (SELECT pid, xact_start, ` + backendSQL + ` FROM pg_stat_activity) a (pid, xact_start, who) USING (pid)
	WHERE l.granted AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
		AND ($2::text[] IS NULL OR l.virtualtransaction = ANY ($2)) AND `

// The kinds of lock, on any of the tables $1 or their partitions. That of a key between stores is in its child's store, and looks like
// any other advisory lock.
const (
	writesSQL = `l.relation IN (TABLE tables) AND (l.mode = 'RowExclusiveLock'
		OR l.mode IN ('ExclusiveLock', 'AccessExclusiveLock') AND (SELECT relkind FROM pg_class WHERE oid = l.relation) = 'm')`
	anyLockSQL = `l.relation = ANY ($1) AND l.mode <> 'SIReadLock'`
	keyLockSQL = `l.locktype = 'advisory' AND l.objsubid = 1 AND l.mode = 'ExclusiveLock' AND l.virtualtransaction NOT LIKE '%/0'
		AND EXISTS (SELECT FROM cleave.stand_ins WHERE child::oid IN (TABLE tables))`
)

// AwaitWriters returns once every transaction that has written one of the tables has ended, so that all their writers
// have the triggers that were committed before the call. It keeps nobody waiting.
func AwaitWriters(ctx context.Context, db DB, what string, tables []uint32) error {
	return awaitHolders(ctx, db, what, writesSQL, tables)
}

// AwaitKeyLocks returns once every transaction has ended that may have locked a foreign key of the group's tables, to remove a parent
// in another store. One that began before the table joined the group has not entered that.
func AwaitKeyLocks(ctx context.Context, db DB, group int) error {
	var tables []uint32
	if err := db.QueryRow(ctx, `SELECT array_agg(relation::oid) FROM cleave.members WHERE group_id = $1`, group).Scan(&tables); err != nil {
		return err
	}
	return awaitHolders(ctx, db, "guard the foreign keys", keyLockSQL, tables)
}

func awaitHolders(ctx context.Context, db DB, what, kind string, tables []uint32) error {
	var open []string
	var oldest, named string
	var waiting wait
	defer waiting.end()
	for start := time.Now(); len(tables) > 0; {
		err := db.QueryRow(ctx, holdersSQL+kind, tables, open).Scan(&open, &oldest)
		if timeIsUp := ctx.Err() != nil && oldest != ""; err != nil && !timeIsUp || open == nil {
			return err
		}
		waited := time.Since(start)
		if waited > time.Second && oldest != named {
			named = oldest
			waiting.report(ctx, what, oldest)
		}
		if !sleep.For(ctx, min(10*time.Millisecond+waited/4, 200*time.Millisecond)) {
			return fmt.Errorf("%s: waiting for %s: %w", what, oldest, context.Cause(ctx))
		}
	}
	return nil
}
