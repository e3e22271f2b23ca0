package router_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// The first has the plain program. If it were not counted, or the others spelt their row differently, they would be short of a crowd.
func TestTheSmallestCrowdOfLoneUpdatesMakesATableHot(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}})
	ctx, shopper := t.Context(), c.Connect(0)
	_, err := shopper.Exec(ctx, `CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 100), (2, 100)`)
	require.NoError(t, err)
	const sell = `UPDATE stock SET n = n - 1 WHERE id = $1`
	sellInTransaction := func() (deferred int) {
		require.NoError(t, pgx.BeginFunc(ctx, shopper, func(tx pgx.Tx) error { _, err := tx.Exec(ctx, sell, 2); return err }))
		return c.Metric("router-1", "cleave_hot_deferred_total")
	}
	require.Zero(t, sellInTransaction())

	holder, watcher := pgtest.Connect(t, c.StoreDSN("shared")), pgtest.Connect(t, c.StoreDSN("shared"))
	_, err = holder.Exec(ctx, `BEGIN; SELECT FROM stock WHERE id = 1 FOR UPDATE`)
	require.NoError(t, err)
	var crowd errgroup.Group
	for i, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeCacheStatement} {
		conn := c.Connect(0)
		crowd.Go(func() error { _, err := conn.Exec(ctx, sell, mode, 1); return err })
		require.Eventually(t, func() bool { // the last may be waiting in a batch
			var waiting int
			return watcher.QueryRow(ctx, `SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'stock'`).Scan(&waiting) == nil &&
				(waiting > i || c.Metric("router-1", "cleave_hot_waiting") > 0)
		}, clustertest.Timeout, 10*time.Millisecond)
	}
	_, err = holder.Exec(ctx, `COMMIT`)
	require.NoError(t, err)
	require.NoError(t, crowd.Wait())
	require.Positive(t, sellInTransaction())
	var left int
	require.NoError(t, shopper.QueryRow(ctx, `SELECT n FROM stock WHERE id = 1`).Scan(&left))
	require.Equal(t, 96, left)
}
