package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/timing"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// The row is written here as the primary's supervisor would write it for slow disks.
func TestLongLeasesAreWaitedOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3, Routers: 2})
	ctx, conn, old := t.Context(), c.Connect(0), c.Primary("shared")
	direct := pgtest.Connect(t, c.StoreDSN("shared"))
	number := func(sql string) (n int64) {
		require.NoError(t, direct.QueryRow(ctx, sql).Scan(&n))
		return n
	}
	number(`INSERT INTO cleave.long_leases VALUES (true) RETURNING 1`)

	t.Log("a router is paused just after a renewal")
	const beat = `SELECT coalesce(max(beat), 0) FROM cleave.leases WHERE router ^@ 'router-2'`
	paused, began := c.Connect(1), time.Now()
	for now := number(`SELECT txid_current()`); number(beat) <= now; {
		_, err := paused.Exec(ctx, `SELECT FROM pg_class LIMIT 1`)
		require.NoError(t, err)
	}
	c.Pause("router-2")
	_, err := conn.Exec(ctx, `CREATE TABLE notes (id int)`)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return number(beat) == 0 }, clustertest.Timeout, 20*time.Millisecond)
	require.Greater(t, time.Since(began), timing.LongLease)

	t.Log("the primary is paused just after a write")
	began = time.Now()
	_, err = conn.Exec(ctx, `INSERT INTO notes VALUES (1)`)
	require.NoError(t, err)
	c.Pause(old.Name)
	require.Eventually(t, func() bool {
		_, err := conn.Exec(ctx, `UPDATE notes SET id = 2`)
		if conn.IsClosed() {
			conn = c.Connect(0)
		}
		return err == nil
	}, clustertest.Timeout, 20*time.Millisecond)
	require.Greater(t, time.Since(began), timing.LongLease)

	t.Log("the disks are quick, so its successor makes leases short again")
	c.Kill(old.Name)
	direct = pgtest.Connect(t, c.StoreDSN("shared"))
	require.Eventually(t, func() bool { return number(`SELECT count(*) FROM cleave.long_leases`) == 0 }, clustertest.Timeout, 100*time.Millisecond)
}
