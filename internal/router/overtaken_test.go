package router_test

import (
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// readsOvertakenByAFlip has transactions that have written in the first store read a table there. Their backends stand
// still until it has flipped to the other.
func readsOvertakenByAFlip(t *testing.T, c *clustertest.Cluster) {
	cases := map[string]string{
		`SELECT id FROM parents`:              `SELECT 1 [["1"]]; error , status T`,
		`SELECT count(*) FROM parents, there`: `SELECT 1 [["1"]]; error , status T`,
		`INSERT INTO children VALUES (1)`:     `INSERT 0 1 []; error , status T`,
		`INSERT INTO children VALUES (2)`:     `error 23503, status E`,
	}
	conns := map[string]*pgconn.PgConn{}
	for sql := range cases {
		conns[sql] = c.Connect(0).PgConn()
		mustRun(t, conns[sql], `BEGIN; INSERT INTO here (v) VALUES ('kept'); SAVEPOINT a`)
	}
	backends := mustRun(t, pgtest.Connect(t, c.StoreDSN("shared")).PgConn(),
		`SELECT pid FROM pg_locks WHERE relation = 'here'::regclass AND mode = 'RowExclusiveLock'`)
	signal := func(s syscall.Signal) {
		for _, row := range backends {
			pid, err := strconv.Atoi(string(row[0]))
			require.NoError(t, err)
			require.NoError(t, syscall.Kill(pid, s))
		}
	}
	var readers sync.WaitGroup
	func() {
		signal(syscall.SIGSTOP)
		defer signal(syscall.SIGCONT)
		for sql, want := range cases {
			readers.Go(func() {
				assert.Contains(t, transcript(t.Context(), conns[sql], sql), want, sql)
				assert.Contains(t, transcript(t.Context(), conns[sql], `ROLLBACK TO a; COMMIT`), "error , status I", sql)
			})
		}
		c.Run("flip", "family") // which takes far longer than they do to get there
	}()
	readers.Wait()
	require.Equal(t, "4", string(mustRun(t, c.Connect(0).PgConn(), `SELECT count(*) FROM here WHERE v = 'kept'`)[0][0]))
}

func savepointsLostWithAConnection(t *testing.T, c *clustertest.Cluster) {
	conn := c.Connect(0).PgConn()
	mustRun(t, conn, `BEGIN; SAVEPOINT a; INSERT INTO there DEFAULT VALUES; SAVEPOINT b`)
	mustRun(t, pgtest.Connect(t, c.StoreDSN("other")).PgConn(),
		`SELECT pg_terminate_backend(pid, 60000) FROM pg_locks WHERE relation = 'there'::regclass AND mode = 'RowExclusiveLock'`)
	for _, step := range [][2]string{
		{`INSERT INTO there DEFAULT VALUES`, "error 40001, status E"}, {`ROLLBACK TO b`, "error 40001, status E"}, {`ROLLBACK TO a`, "error 40001, status E"},
		{`ROLLBACK TO never`, "error 3B001, status E"}, {`COMMIT`, "error 40001, status I"}, {`BEGIN; ROLLBACK TO a`, "error 3B001, status E"},
	} {
		assert.Contains(t, transcript(t.Context(), conn, step[0]), step[1], step[0])
	}
}

// movedFromUnderATransaction has one enter a group and lock nothing there. A flip waits for no router that has lost its lease.
func movedFromUnderATransaction(t *testing.T, c *clustertest.Cluster) {
	conn := c.Connect(0)
	runAll(t, conn, `BEGIN`, `EXPLAIN UPDATE parents SET id = id`)
	c.Pause("router-1")
	c.Run("reverse", "family")
	c.Resume("router-1")
	runAll(t, c.Connect(0), `UPDATE parents SET id = id`) // so the router knows
	runAll(t, conn, `TABLE here`)                         // and so does the transaction
	_, err := conn.Exec(t.Context(), `INSERT INTO parents VALUES (9)`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(err), "%v", err)
	runAll(t, conn, `ROLLBACK`)
}

// writeThatTheCatalogHides has a function come to write without the routers hearing of it, as one with an old catalog would not.
func writeThatTheCatalogHides(t *testing.T, c *clustertest.Cluster) {
	conn := c.Connect(0).PgConn()
	mustRun(t, conn, `ALTER TABLE there ADD UNIQUE (here_id) INITIALLY DEFERRED; CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'`)
	mustRun(t, conn, `SELECT peek() FROM there LIMIT 1`)
	mustRun(t, pgtest.Connect(t, c.StoreDSN("other")).PgConn(), `SET cleave.relay = on; CREATE OR REPLACE FUNCTION peek() RETURNS int LANGUAGE plpgsql
		AS 'BEGIN INSERT INTO there (here_id) VALUES (7), (7); RETURN 1; END'`)
	for _, script := range [][]string{
		{`SELECT peek() FROM there LIMIT 1`},
		{`BEGIN`, `SELECT peek() FROM there LIMIT 1`, `COMMIT`},
		{`BEGIN`, `INSERT INTO here (v) VALUES ('half')`, `SELECT peek() FROM there LIMIT 1`, `COMMIT`},
	} {
		var told string
		for _, sql := range script {
			told += transcript(t.Context(), conn, sql)
		}
		assert.Contains(t, told, "error 23505", "%q", script)
	}
	require.Empty(t, mustRun(t, conn, `SELECT FROM here WHERE v = 'half'`))
}

func TestTransactionsMeetChangesInTheStores(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}})
	mustRun(t, c.Connect(0).PgConn(), splitSchema+`CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent int REFERENCES parents);
		INSERT INTO parents VALUES (1); INSERT INTO there DEFAULT VALUES`)
	for group, tables := range map[string]string{"there": "there,children", "family": "parents"} {
		c.Run("group", "create", group, "--owner", "team", "--tables", tables)
		c.Run("move", group, "--to", "other")
	}
	c.Run("flip", "there")
	t.Run("a flip overtakes reads", func(t *testing.T) { readsOvertakenByAFlip(t, c) })
	t.Run("a group moves from under a transaction", func(t *testing.T) { movedFromUnderATransaction(t, c) })
	t.Run("a group moves after a snapshot", func(t *testing.T) {
		conn := c.Connect(0)
		runAll(t, conn, `BEGIN ISOLATION LEVEL REPEATABLE READ`, `SELECT FROM pg_class LIMIT 1`, `SAVEPOINT s`)
		c.Run("reverse", "there")
		defer c.Run("flip", "there")
		for _, sql := range []string{`INSERT INTO there DEFAULT VALUES`, `TABLE there`} {
			_, err := conn.Exec(t.Context(), sql)
			require.Equal(t, sqlstate.Retry, sqlstate.Of(err), "%s: %v", sql, err)
			runAll(t, conn, `ROLLBACK TO s`)
		}
		runAll(t, conn, `ROLLBACK`)
	})
	t.Run("a connection is lost", func(t *testing.T) { savepointsLostWithAConnection(t, c) })
	t.Run("a function comes to write", func(t *testing.T) { writeThatTheCatalogHides(t, c) })
}
