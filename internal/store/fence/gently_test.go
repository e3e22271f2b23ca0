package fence_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/store/fence"
)

func lockCustomers(ctx context.Context, s side, timeouts *[]string) error {
	return fence.Gently(ctx, s.db, "lock customers", func(tx pgx.Tx) error {
		var timeout string
		require.NoError(s.t, tx.QueryRow(ctx, `SHOW lock_timeout`).Scan(&timeout))
		*timeouts = append(*timeouts, timeout)
		_, err := tx.Exec(ctx, `LOCK customers`)
		return err
	})
}

func TestGentlyNamesALongTransactionAndKeepsItsWaitsShort(t *testing.T) {
	source, _ := pair(t)
	slow := source.app(`SET application_name = nightly`, `BEGIN`, `TABLE customers`)
	var timeouts []string
	shown := 0
	ctx := fence.OnWait(t.Context(), func(waiting string) func() {
		if len(timeouts) >= 4 && strings.Contains(waiting, `"nightly"`) {
			exec(t, slow, `COMMIT`)
		}
		shown++
		return func() { shown-- }
	})
	require.NoError(t, lockCustomers(ctx, source, &timeouts))
	require.Zero(t, shown, "a wait is still shown")
	for _, timeout := range timeouts {
		require.Equal(t, "100ms", timeout)
	}
}

func TestGentlyGetsTheLockOfATableThatIsNeverIdle(t *testing.T) {
	source, _ := pair(t)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	exec(t, source.db, `INSERT INTO customers VALUES (1)`)
	for range 10 { // they queue for one row, each with the table's lock
		conn := source.app()
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = conn.Exec(ctx, `UPDATE customers SET id = 1; SELECT pg_sleep(0.03)`)
			}
		})
	}
	require.Eventually(t, func() bool {
		return number(t, source.db, `SELECT count(*) FROM pg_locks WHERE NOT granted`) >= 8
	}, time.Minute, time.Millisecond)
	var timeouts []string
	require.NoError(t, lockCustomers(ctx, source, &timeouts))
	require.NotEqual(t, "100ms", timeouts[len(timeouts)-1])
}

func TestAStepIsRunAgainAfterItsProcessHasStalled(t *testing.T) {
	source, _ := pair(t)
	stalled := map[int]bool{}
	insert := func(tx pgx.Tx, id int) error {
		_, err := tx.Exec(t.Context(), `INSERT INTO steps VALUES ($1)`, id)
		if err == nil && id%2 == 0 && !stalled[id] {
			stalled[id] = true
			require.Eventually(t, func() bool {
				return number(t, source.db, fmt.Sprint(`SELECT count(*) FROM pg_stat_activity WHERE pid = `, tx.Conn().PgConn().PID())) == 0
			}, time.Minute, 20*time.Millisecond)
		}
		return err
	}
	exec(t, source.db, `CREATE TABLE steps (id int PRIMARY KEY)`)
	require.NoError(t, fence.Gently(t.Context(), source.db, "insert", func(tx pgx.Tx) error { return insert(tx, 0) }))
	require.NoError(t, fence.Each(t.Context(), source.db, "insert", []int{1, 2, 3}, insert))
	require.EqualValues(t, 4, number(t, source.db, `SELECT count(*) FROM steps`))
}
