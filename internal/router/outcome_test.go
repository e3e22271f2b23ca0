package router_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// The commit of a row of slow waits for advisory lock 1.
const slowTable = `CREATE TABLE slow (n int);
	CREATE FUNCTION queue() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NULL; END $$;
	CREATE CONSTRAINT TRIGGER queue AFTER INSERT ON slow INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION queue()`

func TestCommitThatLosesItsBackendIsKnownNotToBeApplied(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}})
	conn, direct := c.Connect(0), pgtest.Connect(t, c.StoreDSN("shared"))
	runAll(t, conn, slowTable, `BEGIN`, `INSERT INTO slow VALUES (1)`)
	runAll(t, direct, `SELECT pg_advisory_lock(1)`)
	done := start(conn, `COMMIT`)
	awaitBackend(t, direct, `wait_event = 'advisory'`)
	endBackends(t, c, "shared", `wait_event = 'advisory'`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(<-done))

	done = start(conn, `INSERT INTO slow VALUES (10)`)
	awaitBackend(t, direct, `wait_event = 'advisory'`)
	endBackends(t, c, "shared", `wait_event = 'advisory'`)
	runAll(t, direct, `SELECT pg_advisory_unlock(1)`)
	require.NoError(t, <-done, "a lone statement is run again")
	require.Equal(t, 10, number(t, conn, `SELECT sum(n) FROM slow`))
}

func TestCommitWhoseAnswerIsLostIsKnownToBeApplied(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3})
	block, lone, direct, primary := c.Connect(0), c.Connect(0), pgtest.Connect(t, c.StoreDSN("shared")), c.Primary("shared")
	letSignalsThrough(t, direct, block, lone)
	runAll(t, block, slowTable, `BEGIN`, `SAVEPOINT open`, `INSERT INTO slow VALUES (1)`)
	runAll(t, direct, `SELECT pg_advisory_lock(1)`)
	committed, inserted := start(block, `COMMIT`), start(lone, `INSERT INTO slow VALUES (10)`)
	awaitBoth := func(wait string) {
		require.Eventually(t, func() bool {
			return number(t, direct, `SELECT count(*) FROM pg_stat_activity WHERE application_name NOT LIKE 'cleave%' AND wait_event = '`+wait+`'`) == 2
		}, time.Minute, 10*time.Millisecond)
	}
	awaitBoth("advisory")
	for _, n := range c.Config.Stores[0].Nodes {
		if n.Name != primary.Name {
			c.Pause(n.Name)
		}
	}
	runAll(t, direct, `SELECT pg_advisory_unlock(1)`)
	awaitBoth("SyncRep")
	for _, pid := range killCommitters(t, direct, syscall.SIGTERM, `application_name NOT LIKE 'cleave%'`) {
		require.Eventually(t, func() bool { return syscall.Kill(pid, 0) != nil }, 10*time.Second, 10*time.Millisecond)
	}
	require.Never(t, func() bool { return len(committed)+len(inserted) > 0 }, 300*time.Millisecond, 10*time.Millisecond, "no standby has them")
	c.Heal()
	require.NoError(t, <-committed)
	require.NoError(t, <-inserted)
	require.Equal(t, 11, number(t, block, `SELECT sum(n) FROM slow`))
}

// The writers keep the new primary busy, so it soon uses the transaction ids that the old one took to its grave.
func TestCommitsInFlightAtAFailoverGetTheirOutcome(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3})
	runAll(t, c.Connect(0), `CREATE TABLE written (n bigint)`)
	var next, acknowledged atomic.Int64
	var mu sync.Mutex
	var applied []int64
	var writers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stop()
	for i := range 16 {
		conn := c.Connect(0)
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				n := next.Add(1)
				if insertOnce(t, conn, n, i%2 == 0) {
					mu.Lock()
					applied = append(applied, n)
					mu.Unlock()
					acknowledged.Add(1)
				}
			}
		})
	}
	flowing := func() {
		wanted := acknowledged.Load() + 300
		require.Eventually(t, func() bool { return acknowledged.Load() > wanted }, clustertest.Timeout, 10*time.Millisecond)
	}
	for _, strike := range []func(string){c.Kill, c.Pause, c.Stop} {
		flowing()
		strike(c.Primary("shared").Name)
		flowing()
		c.Heal()
	}
	stop()
	writers.Wait()
	var missing, extra int
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), `SELECT
		(SELECT count(*) FROM (SELECT unnest($1::bigint[]) EXCEPT ALL TABLE written) d),
		(SELECT count(*) FROM (TABLE written EXCEPT ALL SELECT unnest($1::bigint[])) d)`, applied).Scan(&missing, &extra))
	assert.Zero(t, missing, "rows that were said to be committed")
	assert.Zero(t, extra, "rows that were said not to be, or were written twice")
}

// insertOnce returns what the client was told: that the row is there, or that it is not.
func insertOnce(t *testing.T, conn *pgx.Conn, n int64, alone bool) bool {
	sql := fmt.Sprintf(`INSERT INTO written VALUES (%d)`, n)
	if !alone {
		sql = `BEGIN; ` + sql + `; COMMIT`
	}
	_, err := conn.Exec(t.Context(), sql)
	switch {
	case err == nil:
		return true
	case alone && sqlstate.Of(err) == sqlstate.OutcomeUnknown:
		return assert.Contains(t, err.Error(), "was committed")
	}
	assert.Equal(t, sqlstate.Retry, sqlstate.Of(err), "%v", err)
	_, _ = conn.Exec(t.Context(), `ROLLBACK`)
	return false
}

func TestRouterReconnectsToANewPrimaryUnasked(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3})
	old := c.Primary("shared").Name
	runAll(t, c.Connect(0), `SELECT 1`)
	c.Kill(old)
	require.Eventually(t, func() bool { return c.Primary("shared").Name != old }, clustertest.Timeout, 10*time.Millisecond)
	awaitBackend(t, pgtest.Connect(t, c.StoreDSN("shared")), `usename = 'app' AND pid <> pg_backend_pid()`)
}

// It falls idle during the election, and the new primary cannot yet commit the end of its lease.
func TestRouterThatFallsIdleInAFailoverStillFollows(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3})
	conn, old := c.Connect(0), c.Primary("shared").Name
	won, promoted := c.Arm("failover/won", clustertest.Pause), c.Arm("failover/promoted", clustertest.Pause)
	runAll(t, conn, `SELECT 1`)
	c.Kill(old)
	winner := won.Wait()
	time.Sleep(2500 * time.Millisecond) // the fault's length: longer than a router takes to fall idle
	c.Resume(winner)
	winner = promoted.Wait()
	time.Sleep(500 * time.Millisecond) // and longer than it waits to give a lease up
	c.Resume(winner)
	require.Eventually(t, func() bool { return strings.Contains(c.Dev.LogTail("router-1", 50), "following a new primary") }, 20*time.Second, 10*time.Millisecond)
}
