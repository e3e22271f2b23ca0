package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/store"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestRouterIsReadyForAFailoverAndCostsNothingWhenIdle(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3, Routers: 2})
	run := func(conn *pgx.Conn, sql string) {
		t.Helper()
		_, err := conn.Exec(ctx, sql)
		require.NoError(t, err, sql)
	}
	number := func(conn *pgx.Conn, sql string) (n int) {
		require.NoError(t, conn.QueryRow(ctx, sql, pgx.QueryExecModeSimpleProtocol).Scan(&n), sql)
		return n
	}
	idler, busy, direct := c.Connect(0), c.Connect(1), pgtest.Connect(t, c.StoreDSN("shared"))
	run(busy, `CREATE TABLE visits (pid int)`)
	const leases = `SELECT count(*) FROM cleave.leases WHERE router ^@ 'router-1/'`
	awaitIdle := func() {
		require.Eventually(t, func() bool { return number(direct, leases) == 0 }, clustertest.Timeout, 10*time.Millisecond)
	}

	t.Log("a router with no work gives up its lease, and hears of a schema change that did not wait for it")
	awaitIdle()
	c.Pause("router-1")
	run(busy, `CREATE TABLE late AS SELECT 7 AS n`)
	c.Resume("router-1")
	require.Equal(t, 7, number(idler, `SELECT n FROM late`))

	t.Log("an open transaction keeps the lease")
	run(idler, `BEGIN; UPDATE late SET n = 8`)
	waiter := make(chan error, 1)
	go func() { _, err := busy.Exec(ctx, `UPDATE late SET n = n + 1`); waiter <- err }()
	time.Sleep(4 * time.Second)
	run(idler, `COMMIT`)
	require.NoError(t, <-waiter)
	require.Equal(t, 9, number(idler, `SELECT n FROM late`))
	awaitIdle()

	t.Log("a router at work logs in to the next primary before it is promoted")
	working, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for ; working.Err() == nil; time.Sleep(5 * time.Millisecond) {
			_, _ = busy.Exec(ctx, `INSERT INTO visits VALUES (pg_backend_pid())`) // one that the kill catches may fail
		}
		waiter <- nil
	}()
	require.Eventually(t, func() bool { return number(direct, `SELECT count(*) FROM visits`) > 0 }, clustertest.Timeout, 10*time.Millisecond)
	trap, lost := c.Arm("failover/sealed", clustertest.Pause), c.Primary("shared").Name
	c.Kill(lost)
	voter := trap.Wait() // there is no majority without it
	var early []int
	for _, n := range c.Config.Stores[0].Nodes {
		if n.Name == lost {
			continue
		}
		standby := pgtest.Connect(t, store.NodeURL(c.Config, n.Postgres))
		var pids []int
		require.Eventually(t, func() bool {
			err := standby.QueryRow(ctx, `SELECT array_agg(pid) FROM pg_stat_activity WHERE usename = 'app' AND pg_is_in_recovery()`).Scan(&pids)
			return err == nil && len(pids) > 0
		}, clustertest.Timeout, 5*time.Millisecond)
		early = append(early, pids...)
	}
	c.Resume(voter)
	direct = pgtest.Connect(t, c.StoreDSN("shared"))
	require.Eventually(t, func() (used bool) { // only a connection that has been admitted is greeted
		return direct.QueryRow(ctx, `SELECT count(*) > 0 FROM pg_locks WHERE pid = ANY ($1) AND locktype = 'advisory'`, early).Scan(&used) == nil && used
	}, clustertest.Timeout, 10*time.Millisecond)
	stop()
	require.NoError(t, <-waiter)

	t.Log("the idle router has followed too")
	run(idler, `UPDATE late SET n = 10`)
	require.Equal(t, 10, number(busy, `SELECT n FROM late`))
}
