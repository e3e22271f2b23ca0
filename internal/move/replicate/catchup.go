package replicate

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

const catchUpLimit = 5 * time.Second

// These begin and end a transaction on a shared connection. The second removes the stage, and whatever a table's code
// may have left beside it.
const (
	asRelay          = `SET LOCAL session_replication_role = replica; SET LOCAL cleave.relay = on; SET LOCAL search_path = pg_catalog, pg_temp; `
	discardTemporary = `DISCARD TEMP`
)

// CatchUp readies the follower for DDL that checks rows, such as a new constraint. It waits until the follower has what
// the owner committed before the call, and deletes the stale rows of the given tables if they are being copied. So a
// check that the owner's rows pass does not fail on older ones. Any process may call it. If the relay is stopped
// or far behind, it waits only a few seconds.
func CatchUp(ctx context.Context, group int, tables []string, owner, follower *store.Store) error {
	from, err := owner.Pool(ctx)
	if err != nil {
		return err
	}
	to, err := follower.Pool(ctx)
	if err != nil {
		return err
	}
	var goal snapshot
	if err := from.QueryRow(ctx, `SELECT pg_current_snapshot()::text`).Scan(&goal); err != nil {
		return err
	}
	for behind, start := true, time.Now(); behind && time.Since(start) < catchUpLimit; {
		var applied snapshot
		if err := to.QueryRow(ctx, `SELECT applied::text FROM cleave.streams WHERE group_id = $1`, group).Scan(&applied); err != nil {
			return err
		}
		if err := from.QueryRow(ctx, fmt.Sprintf(`SELECT EXISTS (SELECT FROM cleave.outbox_%d WHERE %s AND NOT %s)`,
			group, applied.unseen(), goal.unseen()), pgx.QueryExecModeExec).Scan(&behind); err != nil {
			return err
		}
		if behind {
			time.Sleep(batchEvery / 2)
		}
	}
	return pgx.BeginFunc(ctx, to, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, asRelay+`SET LOCAL lock_timeout = '100ms'; `+byScan)
		if err == nil {
			_, err = tx.Exec(ctx, `SELECT cleave.drop_stale_rows($1::text[]::regclass[])`, tables)
		}
		if err == nil {
			_, err = tx.Exec(ctx, discardTemporary)
		}
		return err
	})
}
