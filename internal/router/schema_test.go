package router_test

import (
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func mustRun(t testing.TB, conn *pgconn.PgConn, sql string) [][][]byte {
	t.Helper()
	results, err := conn.Exec(t.Context(), sql).ReadAll()
	require.NoError(t, err, sql)
	return results[len(results)-1].Rows
}

// splitAndPlain returns a cluster whose table there has flipped, and the address of a plain server with the same schema.
func splitAndPlain(t *testing.T) (*clustertest.Cluster, string) {
	t.Helper()
	c := twoStores(t)
	c.Run("flip", "there")
	plain := pgtest.Start(t).DSN + "&timezone=UTC"
	mustRun(t, pgtest.Connect(t, plain).PgConn(), splitSchema)
	return c, plain
}

// play runs each line of a script through a router and on a plain server, and expects the same of both. A line that
// starts with "0A000 " or the like goes to the router alone, which must refuse it with that code.
func play(t *testing.T, routed, plain *pgconn.PgConn, name string) {
	t.Helper()
	script, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	for line := range strings.Lines(string(script)) {
		if code, sql, _ := strings.Cut(line, " "); code != "" && code[0] >= '0' && code[0] <= '9' {
			assert.Contains(t, transcript(t.Context(), routed, sql), "error "+code, sql)
		} else {
			assert.Equal(t, transcript(t.Context(), plain, line), transcript(t.Context(), routed, line), line)
		}
	}
}

func TestSchemaChangesAfterASplit(t *testing.T) {
	c, plain := splitAndPlain(t)
	routed := c.Connect(0)
	play(t, routed.PgConn(), pgtest.Connect(t, plain).PgConn(), "schema.sql")
	tag, err := routed.Exec(t.Context(), `CREATE TABLE bound AS SELECT id, $1::text AS label FROM there WHERE id > $2`, "x", 100)
	require.NoError(t, err)
	require.Equal(t, "SELECT 2", tag.String())
	for _, s := range c.Config.Stores { // each statement has looked only at what it had locked
		rows := mustRun(t, pgtest.Connect(t, c.StoreDSN(s.Name)).PgConn(), `SELECT cleave.reconcile(); SELECT pg_current_xact_id_if_assigned()`)
		assert.Nil(t, rows[0][0], "a look at the whole of store %s finds something to change", s.Name)
	}
	c.Run("reverse", "there") // which is refused if the stores' schemas differ
	c.Run("verify", "there")
}

func TestConnectionsAreUnpinnedOnceTheyHoldNothing(t *testing.T) {
	c := oneStore(t)
	conn, other := c.Connect(0).PgConn(), c.Connect(0).PgConn()
	const connections = `SELECT pg_catalog.pg_backend_pid() FROM pg_catalog.pg_class LIMIT 1`
	for _, step := range [][2]string{
		{`SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_unlock(1)`, `SELECT pg_advisory_unlock(1)`},
		{`DECLARE c CURSOR WITH HOLD FOR SELECT`, `CLOSE c`},
	} {
		mustRun(t, conn, step[0])
		pinned := mustRun(t, conn, connections)
		require.NotEqual(t, pinned, mustRun(t, other, connections), step[0])
		mustRun(t, conn, step[1])
		require.Equal(t, pinned, mustRun(t, other, connections), step[1])
	}

	mustRun(t, conn, `DO $$ BEGIN EXECUTE 'SELECT pg_advisory_lock(2)'; END $$`)
	require.Equal(t, "f", string(mustRun(t, other, `SELECT pg_advisory_unlock(2)`)[0][0]))
	require.Equal(t, "t", string(mustRun(t, conn, `SELECT pg_advisory_unlock(2)`)[0][0]))

	mustRun(t, conn, `CREATE TEMP TABLE scratch (n int)`)
	pinned := mustRun(t, conn, connections)
	mustRun(t, conn, `DROP TABLE scratch`)
	require.NotEqual(t, pinned, mustRun(t, conn, connections), "a connection with a temporary schema is closed")

	pid := mustRun(t, conn, `SELECT pg_backend_pid()`)
	require.NotEqual(t, pid, mustRun(t, other, connections))
	require.Equal(t, pid, mustRun(t, conn, `SELECT pg_backend_pid()`))
}
