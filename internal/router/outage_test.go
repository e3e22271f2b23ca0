package router_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// splitInTwo has the table near in store shared, and far in store orders. A transaction that writes both commits once.
func splitInTwo(t *testing.T, edit func(*config.Cluster)) *clustertest.Cluster {
	t.Helper()
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Edit: edit})
	conn := c.Connect(0)
	runAll(t, conn, `CREATE TABLE near (n int); CREATE TABLE far (n int); CREATE TABLE apart (n int)`)
	c.Run("group", "create", "far", "--owner", "team", "--tables", "far")
	c.Run("move", "far", "--to", "orders")
	c.Run("flip", "far")
	c.Run("finish", "far")
	runAll(t, conn, `BEGIN; INSERT INTO near VALUES (0); INSERT INTO far VALUES (0); COMMIT`)
	return c
}

func TestWorkThatWaitsForADeadStoreLeavesOthersTheirConnections(t *testing.T) {
	c := splitInTwo(t, func(c *config.Cluster) { c.Pool.Size = 2 })
	bystander := c.Connect(0)
	runAll(t, bystander, `BEGIN`, `INSERT INTO apart VALUES (1)`)
	c.Kill("orders-1")
	killed := time.Now()
	require.Equal(t, sqlstate.Retry, errorCode(t, bystander, `UPDATE far SET n = 1`)) // while the lease still runs
	require.Less(t, time.Since(killed), store.HoldLimit, "it has waited as long as a new transaction would")
	runAll(t, bystander, `ROLLBACK`)
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	var refused atomic.Int64
	for range 20 {
		conn := c.Connect(0)
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				assert.Equal(t, sqlstate.Retry, errorCode(t, conn, `BEGIN; INSERT INTO apart VALUES (1); INSERT INTO far VALUES (1); COMMIT`))
				assert.Empty(t, errorCode(t, conn, `ROLLBACK`))
				refused.Add(1)
			}
		})
	}
	require.Eventually(t, func() bool { return refused.Load() > 200 }, clustertest.Timeout, 10*time.Millisecond)
	for range 50 {
		runAll(t, bystander, `BEGIN`, `INSERT INTO apart VALUES (10)`, `COMMIT`)
	}
	require.Equal(t, 500, number(t, bystander, `SELECT sum(n) FROM apart`))
}

// A paused primary closes no connection, and this one has no successor.
func TestNothingWaitsForEverOnAStoreThatHangs(t *testing.T) {
	c := splitInTwo(t, nil)
	shared, orders := pgtest.Connect(t, c.StoreDSN("shared")), pgtest.Connect(t, c.StoreDSN("orders"))
	reader, writer, committer := c.Connect(0), c.Connect(0), c.Connect(0)
	runAll(t, reader, slowTable)
	runAll(t, shared, `SELECT pg_advisory_lock(1)`)
	runAll(t, committer, `BEGIN`, `INSERT INTO slow VALUES (1)`, `INSERT INTO far VALUES (1)`, `NOTIFY decide_here`)
	committed := start(committer, `COMMIT`)
	awaitBackend(t, shared, `wait_event = 'advisory'`) // so far is prepared
	read, written := start(reader, `SELECT pg_sleep(1000) FROM far`), start(writer, `UPDATE far SET n = n + length(pg_sleep(1000)::text)`)
	require.Eventually(t, func() bool {
		return number(t, orders, `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'`) == 2
	}, time.Minute, 10*time.Millisecond)
	c.Pause("orders-1")
	runAll(t, shared, `SELECT pg_advisory_unlock(1)`)

	require.Equal(t, sqlstate.Retry, sqlstate.Of(<-read))
	require.Equal(t, sqlstate.Retry, sqlstate.Of(<-written), "no commit was sent")
	require.Equal(t, sqlstate.OutcomeUnknown, sqlstate.Of(<-committed))
	c.Heal()
	require.Equal(t, 1, number(t, reader, `SELECT sum(n) FROM far`))
}

func TestReaderOfATableInDoubtIsRefusedWhileItsDeciderIsDown(t *testing.T) {
	c := splitInTwo(t, nil)
	orders, shared := pgtest.Connect(t, c.StoreDSN("orders")), pgtest.Connect(t, c.StoreDSN("shared"))
	committer, reader := c.Connect(0), c.Connect(0)
	runAll(t, reader, slowTable)
	runAll(t, shared, `SELECT pg_advisory_lock(1)`)
	runAll(t, committer, `BEGIN`, `INSERT INTO slow VALUES (1)`, `INSERT INTO far VALUES (1)`, `NOTIFY decide_here`)
	committed := start(committer, `COMMIT`)
	awaitBackend(t, shared, `wait_event = 'advisory'`)
	c.Kill("shared-1")
	require.Equal(t, sqlstate.Retry, errorCode(t, reader, `SELECT sum(n) FROM far`))
	require.Equal(t, 1, number(t, orders, `SELECT count(*) FROM pg_prepared_xacts`))
	c.Heal()
	require.Error(t, <-committed)
	require.Zero(t, number(t, reader, `SELECT sum(n) FROM far`))
	require.Eventually(t, func() bool { return number(t, orders, `SELECT count(*) FROM pg_prepared_xacts`) == 0 }, time.Minute, 10*time.Millisecond)
}

func TestDecisionsAreDroppedWithNoCoordinator(t *testing.T) {
	c := splitInTwo(t, func(c *config.Cluster) { c.Coordinators = nil })
	for _, name := range []string{"shared", "orders"} {
		direct := pgtest.Connect(t, c.StoreDSN(name))
		runAll(t, direct, `INSERT INTO cleave.decisions VALUES (1, 1, true, '')`, `SELECT setval('cleave.era', last_value + 100) FROM cleave.era`)
		require.Eventually(t, func() bool { return number(t, direct, `SELECT count(*) FROM cleave.decisions`) == 0 }, time.Minute, 50*time.Millisecond)
	}
}
