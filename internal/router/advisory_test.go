package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestWorkUnderASessionLockEndsWithTheLock(t *testing.T) {
	c := twoStores(t)
	c.Run("flip", "there")
	other, direct := c.Connect(0), pgtest.Connect(t, c.StoreDSN("other"))
	runAll(t, other, `INSERT INTO there (id, here_id) VALUES (1, 0)`,
		`CREATE PROCEDURE put() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO there DEFAULT VALUES; COMMIT; END $$`)

	// The second write notifies, so its own store must decide.
	for _, write := range []string{`UPDATE there SET here_id = 1`, `INSERT INTO there (here_id, mood) VALUES (1, 'sad')`} {
		holder := c.Connect(0)
		runAll(t, holder, `SELECT pg_advisory_lock(1)`, write, `BEGIN READ ONLY`, `TABLE there`, `COMMIT`, `UPDATE there SET here_id = 0`)
		require.Equal(t, sqlstate.Unsupported, errorCode(t, holder, `CALL put()`))
		runAll(t, direct, `BEGIN`, `SELECT set_config('cleave.relay', 'on', true)`, `LOCK there`)
		done := start(holder, write)
		awaitBackend(t, pgtest.Connect(t, c.StoreDSN("other")), `wait_event = 'relation'`)
		endBackends(t, c, "shared", `pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = (0, 1))`)
		runAll(t, other, `SELECT pg_advisory_xact_lock(1)`)
		runAll(t, direct, `COMMIT`)
		require.Error(t, <-done, write)
		require.Zero(t, number(t, other, `SELECT sum(here_id) FROM there`), write)
	}

	// A guard stands for a lock that a failover has taken from a transaction which may still commit.
	first := pgtest.Connect(t, c.StoreDSN("shared"))
	runAll(t, first, `BEGIN`, `SELECT cleave.guard_locks()`, `PREPARE TRANSACTION 'guarded'`, `CREATE ROLE taker LOGIN PASSWORD 'x'`)
	done := start(pgtest.Connect(t, withUser(t, c.DSN(0), "taker", "x")), `SELECT pg_advisory_lock(1)`)
	awaitBackend(t, first, `wait_event = 'advisory'`)
	runAll(t, first, `COMMIT PREPARED 'guarded'`)
	require.NoError(t, <-done)
}

func TestDrawsAreReplicatedAndDefaultsStopNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3})
	conn := c.Connect(0)
	runAll(t, conn, `CREATE SEQUENCE voucher`)
	for tries := 1; !drawWaitsForStandbys(t, c); tries++ {
		require.Less(t, tries, 10, "the lease lapsed each time")
	}

	alter := `ALTER DATABASE ` + c.Config.Database
	runAll(t, c.Connect(0), alter+` SET default_transaction_read_only = on;`+alter+` SET role = pg_monitor;`+alter+` SET quote_all_identifiers = on`)
	c.Stop("router-1")
	c.Heal()
	conn = c.Connect(0)
	require.Equal(t, "25006", errorCode(t, conn, `CREATE TABLE t ()`))
	runAll(t, conn, `SET ROLE NONE`, `BEGIN READ WRITE`, alter+` RESET ALL`, `COMMIT`)
	runAll(t, c.Connect(0), `CREATE TABLE t ()`)
}

// drawWaitsForStandbys is false if pausing them took so long that the primary's lease lapsed, and the draw was rightly refused.
func drawWaitsForStandbys(t *testing.T, c *clustertest.Cluster) bool {
	t.Helper()
	conn, direct, primary := c.Connect(0), pgtest.Connect(t, c.StoreDSN("shared")), c.Primary("shared")

	// The rollback has logged the sequence's next values, so the draw has nothing of its own to write.
	runAll(t, conn, `BEGIN`, `SELECT nextval('voucher')`, `ROLLBACK`)
	runAll(t, direct, `SELECT pg_advisory_lock(1)`)
	done := start(conn, `SELECT nextval('voucher') FROM pg_advisory_xact_lock(1)`)
	awaitBackend(t, direct, `wait_event = 'advisory'`)
	paused := time.Now()
	for _, n := range c.Config.Stores[0].Nodes {
		if n.Name != primary.Name {
			c.Pause(n.Name)
		}
	}
	runAll(t, direct, `SELECT pg_advisory_unlock(1)`)
	require.Eventually(t, func() bool {
		return len(done) > 0 || number(t, direct, `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'app'`) > 0
	}, time.Minute, 10*time.Millisecond)
	waits, answers := len(done) == 0, []string{sqlstate.Retry, sqlstate.OutcomeUnknown}
	if waits {
		answers = append(answers, "")
	} else {
		require.Greater(t, time.Since(paused), store.Lease/4, "the draw has not waited")
	}
	c.Heal()
	require.Contains(t, answers, sqlstate.Of(<-done))
	return waits
}
