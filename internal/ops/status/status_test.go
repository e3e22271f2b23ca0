package status_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/node"
	"cleave/internal/ops/status"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestStatusShowsWhatIsLeftDuringAnOutage(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{AllControl: true})
	_, err := c.Connect(0).Exec(t.Context(), `CREATE TABLE orders (id int PRIMARY KEY)`)
	require.NoError(t, err)
	c.Run("group", "create", "sales", "--owner", "checkout", "--tables", "orders")

	var s status.Status
	c.RunJSON(&s, "status")
	require.Empty(t, s.Problems)
	require.Equal(t, c.Dev.PID("router-1"), s.Routers[0].PID)
	require.Equal(t, c.Dev.PID("orders-1"), s.Stores[1].Nodes[0].PID)
	require.Equal(t, node.Primary, s.Stores[1].Nodes[0].Role)
	require.Equal(t, "declared", s.Groups[0].Phase)
	for _, dsn := range []string{s.Routers[0].DSN, s.Stores[1].Nodes[0].DSN} {
		require.NoError(t, pgtest.Connect(t, dsn).Ping(t.Context()))
	}
	require.Contains(t, c.Run("audit"), "group create sales")

	c.Kill("control-1")
	c.Pause("control-2")
	c.Kill("orders-1")
	s = status.Status{}
	c.RunJSON(&s, "status")
	require.Equal(t, c.Dev.PID("router-1"), s.Routers[0].PID)
	require.Equal(t, "shared", s.Groups[0].Store)
	require.Equal(t, status.Down, s.Stores[1].Nodes[0].Role)
	require.Empty(t, s.Stores[1].Primary)
	require.Subset(t, s.Problems, []string{"orders-1: not running", "control-1: not running", "control-2: does not answer"})
	require.Regexp(t, "(?s)control-2 +down, or slow.*store orders has no primary.*most control members are down, or slow", c.Run("status"))
}

func TestStatusDuringAMove(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{})
	_, err := c.Connect(0).Exec(t.Context(), `CREATE TABLE orders (id int PRIMARY KEY)`)
	require.NoError(t, err)
	c.Run("group", "create", "sales", "--owner", "checkout", "--tables", "orders")
	c.Run("move", "sales", "--to", "orders")
	warnsOfDDLThatBypassedTheRouters(t, c)
	blamesTheFlipForRefusals(t, c)
}

func warnsOfDDLThatBypassedTheRouters(t *testing.T, c *clustertest.Cluster) {
	direct := pgtest.Connect(t, c.StoreDSN("shared"))
	_, err := direct.Exec(t.Context(), `CREATE TABLE stray (id int)`)
	require.NoError(t, err)
	require.Regexp(t, "Warnings:\n  CREATE TABLE public.stray.*`cleave reconcile`", c.Run("status", "--check"))

	_, err = direct.Exec(t.Context(), `DROP TABLE stray`)
	require.NoError(t, err)
	c.Run("reconcile")
	require.Contains(t, c.Run("status"), "All is well.")
}

func blamesTheFlipForRefusals(t *testing.T, c *clustertest.Cluster) {
	conn := pgtest.Connect(t, c.DSN(0)+"&application_name=web")
	send := func(sql, code string) {
		t.Helper()
		_, err := conn.Exec(t.Context(), sql)
		require.Equal(t, code, sqlstate.Of(err), "%s: %v", sql, err)
	}
	send(`CREATE TABLE stock (id int PRIMARY KEY); CREATE TABLE notes (id int REFERENCES stock);
		CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; END $$`, "")
	c.Run("flip", "sales")

	// One PostgreSQL gives these too.
	send(`INSERT INTO notes VALUES (1)`, "23503")
	send(`DO $$ BEGIN RAISE serialization_failure; END $$`, sqlstate.Retry)
	send(`SELECT count(*) FROM orders FOR UPDATE`, sqlstate.Unsupported)
	send(`SELECT lastval()`, "55000")
	require.Contains(t, c.Run("status", "--check"), "All is well.")

	send(`SELECT run('TABLE orders')`, sqlstate.Unsupported)
	for range 3 {
		send(`WITH s AS (DELETE FROM stock RETURNING id) DELETE FROM orders WHERE id = 424242`, sqlstate.Unsupported)
	}
	out, err := c.Try("status", "--check")
	require.Error(t, err)
	require.Regexp(t, `(?s)Problems:\n  clients get SQLSTATE 0A000, 0.3 a second.*web sends: WITH s AS .* WHERE id = \?\n.*SELECT run\(\?\)`, out)
	require.Contains(t, out, "since its flip to store orders; `cleave reverse sales`")
	require.NotContains(t, out, "424242")
	require.Equal(t, 4, c.Metric("router-1", `cleave_router_own_errors_total{.*sqlstate="0A000".*}`))
	c.Run("status", "--check-members")

	c.Run("reverse", "sales")
	require.NotContains(t, c.Run("status"), "cleave reverse")
	c.Run("flip", "sales", "--force")
	require.NotContains(t, c.Run("status"), "cleave reverse")
	send(`SELECT run('TABLE orders')`, sqlstate.Unsupported)
	require.Contains(t, c.Run("status"), "`cleave reverse sales`")
}
