package replicate

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/crashpoint"
	"cleave/internal/store"
)

// How long DDL waits for the follower.
const (
	CatchUpLimit = 5 * time.Second
	// BriefCatchUp is for a transaction that has locks already. Writers may be waiting for those, and so may the relay.
	BriefCatchUp = 2 * batchEvery
)

// asRelay runs a query of one value on a shared connection. The transaction is one message, so a caller that pauses holds no lock.
// Its end removes the stage, and whatever a table's code may have left beside it.
func asRelay(ctx context.Context, db *pgxpool.Pool, query string) (value string, err error) {
	err = db.AcquireFunc(ctx, func(c *pgxpool.Conn) error {
		results, err := c.Conn().PgConn().Exec(ctx, `SET LOCAL session_replication_role = replica; SET LOCAL cleave.relay = on;
			SET LOCAL search_path = pg_catalog, pg_temp; `+query+`; DISCARD TEMP`).ReadAll()
		if err == nil {
			value = string(results[len(results)-2].Rows[0][0])
		}
		return err
	})
	return value, err
}

// CatchUp readies the follower for DDL that checks rows, such as a new constraint. It waits until the follower has what
// the owner committed before the call, and deletes the stale rows of the given tables if they are being copied. So a
// check that the owner's rows pass does not fail on older ones. Any process may call it. If the relay is stopped
// or far behind, it waits only until the deadline.
func CatchUp(ctx context.Context, group int, tables []string, owner, follower *store.Store, deadline time.Time) error {
	from, err := owner.Pool(ctx)
	if err != nil {
		return err
	}
	to, err := follower.Pool(ctx)
	if err != nil {
		return err
	}
	limited, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := awaitRelay(limited, group, from, to); err != nil && limited.Err() == nil {
		return err
	}
	crashpoint.Hit("ddl/caught-up")
	_, err = asRelay(ctx, to, `SET LOCAL lock_timeout = '100ms'; `+byScan+`SELECT cleave.drop_stale_rows(`+arrayLiteral(tables)+`)`)
	return err
}

func awaitRelay(ctx context.Context, group int, from, to *pgxpool.Pool) error {
	var goal snapshot
	if err := from.QueryRow(ctx, `SELECT pg_current_snapshot()::text`).Scan(&goal); err != nil {
		return err
	}
	for {
		var applied snapshot
		var backlog, behind bool
		if err := to.QueryRow(ctx, `SELECT (`+positionSQL+`), `+hasBacklogSQL, group).Scan(&applied, &backlog); err != nil {
			return err
		}
		if err := from.QueryRow(ctx, fmt.Sprintf(`SELECT EXISTS (SELECT FROM cleave.outbox_%d WHERE %s AND NOT %s)`,
			group, applied.unseen(), goal.unseen()), pgx.QueryExecModeExec).Scan(&behind); err != nil || !behind && !backlog {
			return err
		}
		time.Sleep(batchEvery / 2)
	}
}
