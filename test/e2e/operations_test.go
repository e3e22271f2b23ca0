package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
	"cleave/internal/base/config"
	"cleave/internal/ops/dev"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestARollingRestartLosesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Routers: 2})
	size := schema.Default
	size.Customers, size.Orders, size.Plain = 1000, 1000, true
	require.NoError(t, schema.Load(t.Context(), c.DSN(0), size))
	orders := size.Groups()[0]
	c.Run("group", "create", orders.Name, "--owner", "checkout", "--tables", strings.Join(orders.Tables, ","))
	c.Run("move", orders.Name, "--to", "orders")
	c.Run("flip", orders.Name)

	var placed atomic.Int64
	shop, err := traffic.Start(t.Context(), traffic.Config{
		Routers: c.Dev.RouterDSNs(), Conns: 8,
		Loads: []traffic.Load{{Name: "uniform", Rate: 50}, {Name: "read-back", Rate: 10}},
		Watch: func(op *history.Op) {
			if op.Kind == history.Checkout && op.Outcome == history.Done {
				placed.Add(1)
			}
		},
	})
	require.NoError(t, err)
	for _, name := range c.Dev.Names("") {
		goal := placed.Load() + 10
		require.Eventually(t, func() bool { return placed.Load() > goal }, clustertest.Timeout, 10*time.Millisecond, "before %s", name)
		c.Stop(name)
		c.Heal()
	}
	c.Run("verify", orders.Name)
	c.Run("reverse", orders.Name)
	verdict, err := judge.Check(t.Context(), c.DSN(0), shop.Stop())
	require.NoError(t, err)
	require.NoError(t, verdict.Err())
}

func TestAnExistingDatabaseGetsToItsFirstFlip(t *testing.T) {
	t.Parallel()
	existing := pgtest.Start(t, "max_prepared_transactions=0")
	direct := pgtest.Connect(t, existing.DSN)
	mustExec(t, direct, `CREATE TABLE authors (id int PRIMARY KEY); INSERT INTO authors VALUES (1);
		CREATE TABLE books (id serial PRIMARY KEY, author int REFERENCES authors); INSERT INTO books (author) VALUES (1)`)
	require.NoError(t, direct.Close(t.Context())) // a direct writer would block the move
	dir := pgtest.Dir(t)
	require.NoError(t, os.Chmod(dir, 0o755))
	path := filepath.Join(dir, "cluster.yaml")
	command := func(args ...string) *exec.Cmd {
		return exec.Command(clustertest.Binary(t), append(args, "--config", path)...)
	}
	cleave := func(args ...string) {
		out, err := command(args...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	base, release, err := dev.ReservePorts(40)
	require.NoError(t, err)
	t.Cleanup(release)
	cleave("init", existing.DSN, "--stores", "library", "--nodes", "1", "--data-dir", ".", "--base-port", strconv.Itoa(base))

	var log strings.Builder
	run := command("run")
	run.Stderr, run.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, run.Start())
	t.Cleanup(func() {
		assert.NoError(t, run.Process.Signal(os.Interrupt))
		if assert.NoError(t, run.Wait()); t.Failed() {
			t.Log(&log)
		}
	})
	require.Eventually(t, func() bool { return command("status", "--check").Run() == nil }, clustertest.Timeout, 100*time.Millisecond)
	cleave("group", "create", "books", "--owner", "library", "--tables", "books")
	cleave("move", "books", "--to", "library")
	cleave("flip", "books")

	c, err := config.Load(path)
	require.NoError(t, err)
	app := pgtest.Connect(t, strings.Replace(existing.DSN, existing.Addr, c.Routers[0].Addr, 1))
	require.Equal(t, 2, queryInt(t, app, `INSERT INTO books (author) VALUES (1) RETURNING id`))
	_, err = app.Exec(t.Context(), `INSERT INTO books (author) VALUES (9)`)
	require.ErrorContains(t, err, "23503")
}
