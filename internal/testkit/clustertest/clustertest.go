// Package clustertest runs dev clusters, of real cleave processes, for tests.
package clustertest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/base/shortcut"
	"cleave/internal/ops/dev"
	"cleave/internal/testkit/pgtest"
)

// Timeout bounds every wait. It is generous, because tests assert no speeds.
const Timeout = 2 * time.Minute

// Options shape a test's cluster. The zero value is the stores "shared" and "orders" of one node each, and one router.
type Options struct {
	Stores     []string
	Nodes      int // in each store
	Routers    int
	AllControl bool                  // keeps three control members, where TemplatesEnv would leave one
	Settings   map[string]string     // PostgreSQL settings
	Edit       func(*config.Cluster) // changes the cluster file before anything starts
}

// Cluster is a running cluster that ends with its test. Its methods fail that test, so call them from its goroutine;
// Try and the methods of Dev return errors instead.
type Cluster struct {
	Dev    *dev.Cluster
	Config *config.Cluster

	t      testing.TB
	points string
	names  map[int]string // of processes by pid, since one that a trap has killed has none
}

// Start returns once the cluster is ready.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	if len(o.Stores) == 0 {
		o.Stores = []string{"shared", "orders"}
	}
	settings := map[string]string{"shared_buffers": "32MB", "max_connections": "400", "max_prepared_transactions": "400"}
	maps.Copy(settings, o.Settings)
	c := &Cluster{t: t, points: t.TempDir(), names: map[int]string{}}
	var err error
	c.Dev, err = dev.Up(t.Context(), pgtest.Dir(t), dev.Options{
		Shape:    dev.Shape{Stores: o.Stores, Nodes: max(o.Nodes, 1), Routers: max(o.Routers, 1), BasePort: dev.AnyPort},
		Launch:   dev.Launch{Binary: Binary(t), Attached: true, Environ: []string{crashpoint.Env + "=" + c.points, shortcut.Env + "=" + os.Getenv(shortcut.Env)}},
		Settings: settings, Edit: o.Edit,
		Templates: templates(t), OneControl: os.Getenv(TemplatesEnv) != "" && o.Nodes <= 1 && !o.AllControl,
	})
	require.NoError(t, err)
	c.own()
	return c
}

// TemplatesEnv names the directory for dev.Options.Templates. With it, stores of one node are copied from there, and come
// with one control member.
const TemplatesEnv = "CLEAVE_TEST_TEMPLATES"

var copied sync.Map // the names of the tests that have had a cluster from a template

// templates is for a test's first cluster only, because a second one must have a secret and system identifiers of its own.
func templates(t testing.TB) string {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, has := copied.Load(name); has {
			return ""
		}
	}
	copied.Store(t.Name(), true)
	return os.Getenv(TemplatesEnv)
}

// own ends the cluster with its test.
func (c *Cluster) own() {
	t := c.t
	c.Config = c.Dev.Config
	t.Cleanup(func() {
		for _, name := range c.Dev.Names("") {
			if log, _ := os.ReadFile(c.Dev.LogPath(name)); bytes.Contains(log, []byte("WARNING: DATA RACE")) {
				t.Errorf("%s has a data race:\n%s", name, log)
			}
		}
		if t.Failed() {
			for _, name := range c.Dev.Names("") {
				// The test's own log is printed when it ends, so the reason for the failure comes after these.
				fmt.Printf("%s: the end of %s's log:\n%s\n", t.Name(), name, c.Dev.LogTail(name, 25))
			}
		}
		require.NoError(t, c.Dev.Destroy())
	})
}

// Try runs a cleave command, which can hit crash points too, and returns its standard output.
// The error includes its standard error.
func (c *Cluster) Try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	cmd, err := c.Dev.Command(ctx, args...)
	if err != nil {
		return "", err
	}
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return stdout.String(), fmt.Errorf("cleave %s: %w\n%s", strings.Join(args, " "), err, &stderr)
	}
	return stdout.String(), nil
}

// Run is Try for a command that must succeed.
func (c *Cluster) Run(args ...string) string {
	c.t.Helper()
	out, err := c.Try(args...)
	require.NoError(c.t, err, out)
	return out
}

// RunJSON runs a command with --json and decodes its output.
func (c *Cluster) RunJSON(result any, args ...string) {
	c.t.Helper()
	out := c.Run(append(args, "--json")...)
	require.NoError(c.t, json.Unmarshal([]byte(out), result), out)
}

// DSN is the application's URL for a router, counted from 0.
func (c *Cluster) DSN(router int) string { return c.Dev.RouterDSNs()[router] }

// Without returns a router's URL for sessions that go without some shortcuts.
func Without(off shortcut.Set, dsn string) string {
	if off == 0 {
		return dsn
	}
	return dsn + "&" + shortcut.Parameter + "=" + off.String()
}

// Connect opens a connection to a router, counted from 0.
func (c *Cluster) Connect(router int) *pgx.Conn {
	c.t.Helper()
	return pgtest.Connect(c.t, c.DSN(router))
}

// Primary waits for a store to have a primary, and returns that node.
func (c *Cluster) Primary(store string) config.Node {
	c.t.Helper()
	n, err := c.Dev.Primary(c.t.Context(), store)
	require.NoError(c.t, err)
	return n
}

// StoreDSN is the application's URL for a store's present primary, which bypasses the routers.
func (c *Cluster) StoreDSN(store string) string {
	c.t.Helper()
	return c.Dev.DSN(c.Primary(store).Postgres)
}

// Environ is the environment for psql, pgbench and the like, pointed at the first router.
func (c *Cluster) Environ() []string { return append(os.Environ(), c.Dev.Env()...) }
