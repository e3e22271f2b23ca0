package status_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/node"
	"cleave/internal/ops/status"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestStatusShowsWhatIsLeftDuringAnOutage(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{})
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
	require.Contains(t, c.Run("status"), "store orders has no primary")
}

func TestStatusWarnsOfDDLThatBypassedTheRouters(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{})
	_, err := c.Connect(0).Exec(t.Context(), `CREATE TABLE orders (id int PRIMARY KEY)`)
	require.NoError(t, err)
	c.Run("group", "create", "sales", "--owner", "checkout", "--tables", "orders")
	c.Run("move", "sales", "--to", "orders")

	direct := pgtest.Connect(t, c.StoreDSN("shared"))
	_, err = direct.Exec(t.Context(), `CREATE TABLE stray (id int)`)
	require.NoError(t, err)
	require.Regexp(t, "Warnings:\n  CREATE TABLE public.stray.*`cleave reconcile`", c.Run("status", "--check"))

	_, err = direct.Exec(t.Context(), `DROP TABLE stray`)
	require.NoError(t, err)
	c.Run("reconcile")
	require.Contains(t, c.Run("status"), "All is well.")
}
