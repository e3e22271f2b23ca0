package dev_test

import (
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/ops/dev"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func storesOnly(c *config.Cluster) { c.Routers, c.Coordinators, c.Movers = nil, nil, nil }

func TestDownLeavesNothingAndUpKeepsTheData(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3, Edit: storesOnly})
	_, err := pgtest.Connect(t, c.StoreDSN("shared")).Exec(t.Context(), `CREATE TABLE kept AS SELECT 7 AS n`)
	require.NoError(t, err)

	c.Pause("control-2")
	c.Pause("shared-2")
	c.Pause("shared-3")
	require.NoError(t, c.Dev.Kill("shared-3")) // leaves its PostgreSQL behind, paused
	require.NoError(t, c.Dev.Down())
	for _, m := range c.Config.Members() {
		require.Zero(t, c.Dev.PID(m.Name), m.Name)
	}
	for _, n := range c.Config.Stores[0].Nodes {
		_, err := net.Dial("tcp", n.Postgres)
		require.Error(t, err, "%s's PostgreSQL still listens", n.Name)
	}

	_, err = dev.Up(t.Context(), c.Dev.Dir, dev.Options{Shape: dev.Shape{Nodes: 5}})
	require.ErrorContains(t, err, "--nodes 3")
	_, err = dev.Up(t.Context(), c.Dev.Dir, dev.Options{Launch: c.Dev.Launch})
	require.NoError(t, err)
	var n int
	require.NoError(t, pgtest.Connect(t, c.StoreDSN("shared")).QueryRow(t.Context(), `SELECT n FROM kept`).Scan(&n))
	require.Equal(t, 7, n)
}

func TestStartReplacesAProcessThatHasJustBeenKilled(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 1})
	for range 5 {
		old := c.Dev.PID("router-1")
		require.NotZero(t, old)
		require.NoError(t, syscall.Kill(old, syscall.SIGKILL))
		require.NoError(t, c.Dev.Start("router-1"))
		require.NoError(t, c.Dev.AwaitRunning(t.Context(), "router-1"))
	}
}

func TestUpInAPrivateDirectoryGivesEveryStoreOneVerifier(t *testing.T) {
	t.Parallel()
	private := filepath.Join(t.TempDir(), "private")
	require.NoError(t, os.Mkdir(private, 0o700))
	c, err := dev.Up(t.Context(), filepath.Join(private, "my cluster"), dev.Options{
		Shape:  dev.Shape{Stores: []string{"a", "b"}, Nodes: 1, BasePort: dev.AnyPort},
		Launch: dev.Launch{Binary: clustertest.Binary(t), Attached: true},
		Edit:   storesOnly,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, c.Destroy())
		require.NoDirExists(t, c.Dir)
		require.NoDirExists(t, c.DataDir(""))
	})
	var verifiers [2]string
	for i, s := range c.Config.Stores {
		conn := pgtest.Connect(t, c.DSN(s.Nodes[0].Postgres))
		require.NoError(t, conn.QueryRow(t.Context(), `SELECT rolpassword FROM pg_authid WHERE rolname = user`).Scan(&verifiers[i]))
	}
	require.Equal(t, verifiers[0], verifiers[1])
}

func TestUpRefusesATakenPort(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	dir := t.TempDir()
	_, err = dev.Up(t.Context(), dir, dev.Options{Shape: dev.Shape{BasePort: l.Addr().(*net.TCPAddr).Port}})
	require.ErrorContains(t, err, "--base-port")
	_, err = dev.Open(dir)
	require.ErrorIs(t, err, dev.ErrNoCluster)
}
