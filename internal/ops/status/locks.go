package status

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

// PostgreSQL has no privilege for an advisory lock's key. These are the ones that all writes of a group, all DDL or all cuts wait for, and that
// only cleave's own user takes exclusively. The locks are read only if someone waits, since that stops the lock manager for a moment.
const squattersSQL = `SELECT DISTINCT pid, usename::text FROM pg_locks JOIN pg_stat_activity USING (pid)
	WHERE EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory') AND locktype = 'advisory' AND mode = 'ExclusiveLock'
		AND usename <> session_user AND datname = current_database() AND CASE objsubid WHEN 2 THEN classid = 1668050481
			ELSE classid::bigint << 32 | objid::bigint IN (hashtextextended('cleave ddl', 0), hashtextextended('cleave cut', 0)) END`

// squatters describes the applications' sessions that have taken one of cleave's locks.
func squatters(ctx context.Context, g *store.Grant) (problems []string, err error) {
	var pid int
	var role string
	rows, _ := g.Pool.Query(ctx, squattersSQL)
	_, err = pgx.ForEachRow(rows, []any{&pid, &role}, func() error {
		problems = append(problems, fmt.Sprintf("role %s has taken one of cleave's locks, and holds others up; end it with: cleave psql %s -- -c 'SELECT pg_terminate_backend(%d)'",
			role, g.Store.Name, pid))
		return nil
	})
	return problems, err
}
