package router_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// alterBehind starts a schema change, and returns once it waits for a lock in the store.
func alterBehind(t *testing.T, c *clustertest.Cluster, store, sql string) (wait func() error) {
	t.Helper()
	conn, done := c.Connect(0), make(chan error, 1)
	go func() { _, err := conn.Exec(context.Background(), sql); done <- err }()
	direct := pgtest.Connect(t, c.StoreDSN(store))
	require.Eventually(t, func() (waiting bool) {
		_ = direct.QueryRow(t.Context(), `SELECT bool_or(NOT granted) FROM pg_locks WHERE mode = 'AccessExclusiveLock'`).Scan(&waiting)
		return waiting
	}, clustertest.Timeout, 5*time.Millisecond)
	return func() error { return <-done }
}

func TestATransactionGoesOnAheadOfAQueuedSchemaChange(t *testing.T) {
	c := twoStores(t)
	app := c.Connect(0)
	for i, owner := range []string{"shared", "other"} {
		ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout/4)
		_, err := app.Exec(ctx, `BEGIN; INSERT INTO there (here_id) VALUES (0)`)
		require.NoError(t, err)
		altered := alterBehind(t, c, owner, fmt.Sprintf(`ALTER TABLE there ADD extra_%d int`, i))
		_, err = app.Exec(ctx, fmt.Sprintf(`UPDATE there SET here_id = here_id + %d WHERE id = $1`, i+1), 100)
		require.NoError(t, err, owner)
		_, err = app.Exec(ctx, `COMMIT`)
		require.NoError(t, err)
		require.NoError(t, altered())
		cancel()
		c.Run("flip", "there")
	}
}

func TestAHotUpdateGoesOnAheadOfAQueuedSchemaChange(t *testing.T) {
	h := startHotShop(t)
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout/4)
	defer cancel()
	err := pgx.BeginFunc(ctx, h.Connect(0), func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `SELECT FROM stock WHERE id = 1`); err != nil {
			return err
		}
		altered := alterBehind(t, h.Cluster, "inventory", `ALTER TABLE stock ADD extra int`)
		t.Cleanup(func() { require.NoError(t, altered()) })
		_, err := tx.Exec(ctx, guarded, 1, 1)
		return err
	})
	require.NoError(t, err)
}

func TestPreparingAStatementKeepsRepeatableReadOnOneMoment(t *testing.T) {
	c := twoStores(t)
	c.Run("flip", "there")
	reader := c.Connect(0)
	_, err := reader.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL work_mem = '8MB'`)
	require.NoError(t, err)
	_, err = reader.Prepare(t.Context(), "here", `SELECT count(*) FROM here`)
	require.NoError(t, err)
	_, err = c.Connect(0).Exec(t.Context(), `BEGIN; INSERT INTO here DEFAULT VALUES; INSERT INTO there DEFAULT VALUES; COMMIT`)
	require.NoError(t, err)
	var here, there int
	require.NoError(t, reader.QueryRow(t.Context(), "here").Scan(&here))
	require.NoError(t, reader.QueryRow(t.Context(), `SELECT count(*) FROM there`).Scan(&there))
	require.Equal(t, here, there)
}
