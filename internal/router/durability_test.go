package router_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func runAll(t *testing.T, conn *pgx.Conn, statements ...string) {
	t.Helper()
	for _, sql := range statements {
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err, sql)
	}
}

func errorCode(t *testing.T, conn *pgx.Conn, sql string) string {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	return sqlstate.Of(err)
}

func number(t *testing.T, conn *pgx.Conn, sql string) (n int) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&n), sql)
	return n
}

// start runs a statement that is expected to wait.
func start(conn *pgx.Conn, sql string) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := conn.Exec(context.Background(), sql)
		done <- err
	}()
	return done
}

// awaitBackend returns once a store has a backend that meets the condition.
func awaitBackend(t *testing.T, direct *pgx.Conn, condition string) {
	t.Helper()
	require.Eventually(t, func() bool { return number(t, direct, `SELECT count(*) FROM pg_stat_activity WHERE `+condition) > 0 },
		time.Minute, 10*time.Millisecond, condition)
}

// endBackends ends the routers' connections to a store that meet the condition.
func endBackends(t *testing.T, c *clustertest.Cluster, store, condition string) {
	t.Helper()
	ended := number(t, pgtest.Connect(t, c.StoreDSN(store)), `SELECT count(pg_terminate_backend(pid, 10000)) FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND application_name NOT LIKE 'cleave%' AND pid <> pg_backend_pid() AND `+condition)
	require.NotZero(t, ended)
}

// letSignalsThrough has a signal end these sessions' waits for the standbys at once, as it does in an external store.
func letSignalsThrough(t *testing.T, direct *pgx.Conn, sessions ...*pgx.Conn) {
	t.Helper()
	runAll(t, direct, `UPDATE pg_proc SET prosrc = 'BEGIN END' WHERE oid = 'cleave.heed_warnings'::regproc`)
	for _, conn := range sessions {
		runAll(t, conn, `SET log_min_messages = error`)
	}
}

// killCommitters signals the backends that wait for the standbys and meet the condition.
func killCommitters(t *testing.T, direct *pgx.Conn, signal syscall.Signal, condition string) (pids []int) {
	t.Helper()
	require.NoError(t, direct.QueryRow(t.Context(), `SELECT ARRAY(SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND `+condition+`)`).Scan(&pids))
	for _, pid := range pids {
		require.NoError(t, syscall.Kill(pid, signal))
	}
	return pids
}

func TestWriteOnASecondConnectionStillCommitsAtomically(t *testing.T) {
	h := startHotShop(t)
	conn := h.Connect(0)
	runAll(t, conn, `BEGIN`, `INSERT INTO orders VALUES (-1, 1)`, `UPDATE stock SET available = available - 5 WHERE id = 1`)
	require.False(t, h.locked(1), "the update is deferred")
	h.stopHeating()
	endBackends(t, h.Cluster, "inventory", `state = 'idle'`)
	runAll(t, conn, `SELECT count(*) FROM orders`) // runs the update, after finding the pool's connections dead
	endBackends(t, h.Cluster, "inventory", `state = 'idle in transaction'`)
	require.Equal(t, sqlstate.Retry, errorCode(t, conn, `COMMIT`))
	require.Zero(t, h.count(`SELECT count(*) FROM orders WHERE id = -1`))
}

func TestCommitMakesItsSequenceValuesDurable(t *testing.T) {
	c := twoStores(t)
	c.Run("flip", "there")
	conn := c.Connect(0)
	for _, work := range []string{`SELECT nextval('here_id_seq'); INSERT INTO there (id) VALUES (1)`, `SELECT setval('here_id_seq', 500)`} {
		runAll(t, conn, `BEGIN`, work)
		endBackends(t, c, "shared", `state = 'idle in transaction'`)
		require.NotEmpty(t, errorCode(t, conn, `COMMIT`), work)
	}
	require.Zero(t, number(t, conn, `SELECT count(*) FROM there`))
}

func TestBareNextvalIsFenced(t *testing.T) {
	c := twoStores(t)
	conn, direct := c.Connect(0), pgtest.Connect(t, c.StoreDSN("shared"))
	runAll(t, conn, `SELECT nextval('there_id_seq')`)
	runAll(t, direct, `SELECT cleave.set_epoch(1, -1)`) // as a router that has slept through the fence finds it
	require.NotEmpty(t, errorCode(t, conn, `SELECT nextval('there_id_seq')`))
	runAll(t, direct, `SET cleave.relay = on`) // the fence refuses this read too
	require.Equal(t, 100, number(t, direct, `SELECT last_value FROM there_id_seq`))
}

func TestLoneWriteIsNotAcknowledgedBeforeItIsReplicated(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3})
	conn, direct, primary := c.Connect(0), pgtest.Connect(t, c.StoreDSN("shared")), c.Primary("shared")
	letSignalsThrough(t, direct, conn)
	// It waits inside its commit. Before that, the router would rightly refuse it once the pause had ended the lease.
	runAll(t, conn, `CREATE TABLE t (n int UNIQUE DEFERRABLE INITIALLY DEFERRED)`, `SET synchronous_commit = off`)
	runAll(t, direct, `BEGIN`, `INSERT INTO t VALUES (1)`)
	done := start(conn, `INSERT INTO t VALUES (1)`)
	awaitBackend(t, direct, `wait_event = 'transactionid'`)
	pid := number(t, direct, `SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'`)
	for _, n := range c.Config.Stores[0].Nodes {
		if n.Name != primary.Name {
			c.Pause(n.Name)
		}
	}
	runAll(t, direct, `ROLLBACK`)
	require.Eventually(t, func() bool { // as an administrator might
		killCommitters(t, direct, syscall.SIGINT, fmt.Sprint("pid = ", pid))
		return len(done) > 0
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, sqlstate.OutcomeUnknown, sqlstate.Of(<-done))
	c.Heal()
}

func TestProcedureThatHasCommittedIsNotRunAgain(t *testing.T) {
	c := twoStores(t)
	conn, direct := c.Connect(0), pgtest.Connect(t, c.StoreDSN("shared"))
	runAll(t, conn, `CREATE PROCEDURE steps(next text) LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO here DEFAULT VALUES; COMMIT; EXECUTE next; END $$`)
	runAll(t, direct, `SELECT pg_advisory_lock(1)`)
	done := start(conn, `CALL steps('SELECT pg_advisory_xact_lock(1); INSERT INTO there DEFAULT VALUES')`)
	awaitBackend(t, direct, `wait_event = 'advisory'`)
	c.Run("flip", "there", "--force")
	runAll(t, direct, `SELECT pg_advisory_unlock(1)`)
	require.Equal(t, sqlstate.OutcomeUnknown, sqlstate.Of(<-done))
	require.Equal(t, 1, number(t, conn, `SELECT count(*) FROM here`))
}

func TestLoneWriteThatFailsAfterItRanIsNotApplied(t *testing.T) {
	conn := oneStore(t).Connect(0)
	runAll(t, conn, `CREATE TABLE t (v text)`)
	require.Equal(t, sqlstate.Unsupported, errorCode(t, conn, `INSERT INTO t SELECT set_config('standard_conforming_strings', 'off', false)`))
	require.Zero(t, number(t, conn, `SELECT count(*) FROM t`))
}

func TestDeferredTriggersSeeTheLatestSettings(t *testing.T) {
	c := twoStores(t)
	c.Run("flip", "there")
	runAll(t, c.Connect(0), `CREATE FUNCTION signed() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			ASSERT current_setting('app.signer', true) = 'ann'; RETURN NULL; END $$`,
		`CREATE CONSTRAINT TRIGGER signed AFTER INSERT ON here INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION signed()`,
		`BEGIN`, `INSERT INTO here DEFAULT VALUES`, `INSERT INTO there DEFAULT VALUES`, `SET LOCAL app.signer = 'ann'`, `COMMIT`)
}

func TestRollbackNeverReachesAnOlderSavepointOfTheSameName(t *testing.T) {
	c := twoStores(t)
	c.Run("flip", "there")
	conn := c.Connect(0)
	runAll(t, pgtest.Connect(t, c.StoreDSN("shared")), `CREATE ROLE only_here SUPERUSER`)
	runAll(t, conn, `BEGIN`, `TABLE here`, `SAVEPOINT a`, `INSERT INTO here (v) VALUES ('decides') RETURNING pg_notify('jobs', '')`, `INSERT INTO there DEFAULT VALUES`,
		`SET LOCAL ROLE only_here`, `RELEASE a`, `SAVEPOINT a`)
	require.NotEmpty(t, errorCode(t, conn, `TABLE there`), "the other store fails before it has the second savepoint")
	require.NotEmpty(t, errorCode(t, conn, `ROLLBACK TO a`))
	require.Equal(t, sqlstate.Retry, errorCode(t, conn, `COMMIT`))
	require.Equal(t, number(t, conn, `SELECT count(*) FROM here`), number(t, conn, `SELECT count(*) FROM there`))
}

func TestSignalledCommitIsHeldAlthoughItsRoleLogsNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3, Routers: 1})
	direct, primary := pgtest.Connect(t, c.StoreDSN("shared")), c.Primary("shared")
	runAll(t, c.Connect(0), slowTable, `CREATE PROCEDURE add() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO slow VALUES (1); COMMIT; END $$`,
		`CREATE ROLE quiet LOGIN PASSWORD 'secret'`, `GRANT ALL ON slow TO quiet`,
		`ALTER ROLE quiet SET log_min_messages = panic`, `ALTER ROLE quiet SET log_error_verbosity = terse`)
	runAll(t, direct, `SELECT pg_advisory_lock(1)`)
	config := c.Connect(0).Config()
	config.User, config.Password = "quiet", "secret"
	var conns []*pgx.Conn
	var done []<-chan error
	for _, sql := range []string{`CALL add()`, `INSERT INTO slow VALUES (10)`} {
		conn, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer conn.Close(t.Context())
		conns, done = append(conns, conn), append(done, start(conn, sql))
	}
	awaitBoth := func(wait string) {
		awaitBackend(t, direct, `2 = (SELECT count(*) FROM pg_stat_activity WHERE usename = 'quiet' AND wait_event = '`+wait+`')`)
	}
	awaitBoth("advisory")
	for _, n := range c.Config.Stores[0].Nodes {
		if n.Name != primary.Name {
			c.Pause(n.Name)
		}
	}
	runAll(t, direct, `SELECT pg_advisory_unlock(1)`)
	awaitBoth("SyncRep")
	killCommitters(t, direct, syscall.SIGINT, `usename = 'quiet'`)
	time.Sleep(200 * time.Millisecond)
	require.Zero(t, number(t, direct, `SELECT coalesce(sum(n), 0) FROM slow`))
	c.Heal()
	for i, conn := range conns {
		require.NoError(t, <-done[i])
		require.Equal(t, 2, number(t, conn, `SELECT count(*) FROM pg_settings WHERE (name, setting, source) IN
			(('log_min_messages', 'panic', 'user'), ('log_error_verbosity', 'terse', 'user'))`))
	}
}
