package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/base/secret"
	"cleave/internal/node"
	"cleave/internal/testkit/pgtest"
)

const (
	launchEnv = "CLEAVE_TEST_NODE"
	longWait  = 2 * time.Minute
)

// launch tells a copy of the test binary which node to be.
type launch struct {
	Cluster *config.Cluster
	Name    string
	Options node.Options
}

func TestMain(m *testing.M) {
	var l launch
	if json.Unmarshal([]byte(os.Getenv(launchEnv)), &l) != nil {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := node.Run(ctx, l.Cluster, l.Name, l.Options)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// group is a store of real processes. Its nodes reach each other through links that a test can cut.
type group struct {
	testing.TB
	cluster *config.Cluster
	nodes   []config.Node
	dir     string
	running []*exec.Cmd
	network *network
	options node.Options
	environ func(node int) []string
}

func newGroup(t testing.TB, size int, settings map[string]string) *group {
	g := &group{TB: t, dir: pgtest.Dir(t), running: make([]*exec.Cmd, size), network: newNetwork(t)}
	for i := range size {
		name := fmt.Sprintf("n%d", i)
		g.nodes = append(g.nodes, config.Node{Name: name, Postgres: pgtest.FreeAddr(t), Addr: pgtest.FreeAddr(t), Dir: filepath.Join(g.dir, name)})
	}
	small := map[string]string{"max_connections": "100", "max_prepared_transactions": "100", "shared_buffers": "32MB"}
	maps.Copy(small, settings)
	g.cluster = &config.Cluster{Database: "shop", Secret: secret.New(), Stores: []config.Store{{Name: "s", Nodes: g.nodes, Settings: small}}}
	t.Cleanup(func() {
		g.kill(g.all()...)
		for i := range g.nodes {
			if lines := strings.Split(g.log(i), "\n"); t.Failed() {
				t.Logf("log of node %d:\n%s", i, strings.Join(lines[max(0, len(lines)-60):], "\n"))
			}
		}
	})
	return g
}

// startGroup returns a healthy group under load, which is checked when the test ends.
func startGroup(t testing.TB, size int, settings map[string]string) (*group, *load) {
	return newGroup(t, size, settings).underLoad()
}

func (g *group) underLoad() (*group, *load) {
	g.start(g.all()...)
	g.healthy()
	return g, startLoad(g)
}

func (g *group) all() []int { return g.except() }

func (g *group) except(nodes ...int) []int {
	var rest []int
	for i := range g.nodes {
		if !slices.Contains(nodes, i) {
			rest = append(rest, i)
		}
	}
	return rest
}

func (g *group) log(i int) string {
	text, _ := os.ReadFile(g.nodes[i].Dir + ".log")
	return string(text)
}

func (g *group) start(nodes ...int) {
	for _, i := range nodes {
		view := *g.cluster
		view.Stores = slices.Clone(view.Stores)
		view.Stores[0].Nodes = slices.Clone(g.nodes)
		for _, peer := range g.except(i) {
			n := &view.Stores[0].Nodes[peer]
			n.Postgres, n.Addr = g.network.link(i, peer, n.Postgres), g.network.link(i, peer, n.Addr)
		}
		orders, err := json.Marshal(launch{&view, g.nodes[i].Name, g.options})
		require.NoError(g, err)
		log, err := os.OpenFile(g.nodes[i].Dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		require.NoError(g, err)
		cmd := exec.Command(os.Args[0])
		cmd.Env = append(os.Environ(), launchEnv+"="+string(orders), crashpoint.Env+"="+g.dir)
		if g.environ != nil {
			cmd.Env = append(cmd.Env, g.environ(i)...)
		}
		cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(g, cmd.Start())
		require.NoError(g, log.Close())
		g.running[i] = cmd
	}
}

// children lists a process's children, and theirs.
func children(pid int) []int {
	var all []int
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for field := range strings.FieldsSeq(string(text)) {
			child, _ := strconv.Atoi(field)
			all = append(append(all, child), children(child)...)
		}
	}
	return all
}

func (g *group) supervisor(i int) []int { return []int{g.running[i].Process.Pid} }
func (g *group) postgres(i int) []int   { return children(g.running[i].Process.Pid) }
func (g *group) machine(i int) []int    { return append(g.supervisor(i), g.postgres(i)...) }

// send signals processes now, and returns a function that signals them later, but never others that got their ids.
func send(sig syscall.Signal, pids []int) (later func(syscall.Signal)) {
	processes := make([]*os.Process, len(pids))
	for i, pid := range pids {
		processes[i], _ = os.FindProcess(pid)
	}
	later = func(sig syscall.Signal) {
		for _, p := range processes {
			_ = p.Signal(sig)
		}
	}
	later(sig)
	return later
}

func alive(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !strings.Contains(string(stat), ") Z ")
}

// end signals a supervisor, and waits for it and for its PostgreSQL.
func (g *group) end(i int, sig syscall.Signal) error {
	pids := g.machine(i)
	send(sig, pids[:1])
	err := g.running[i].Wait()
	g.running[i] = nil
	g.await("PostgreSQL to end with its supervisor", func() bool { return !slices.ContainsFunc(pids, alive) })
	return err
}

// kill crashes whole machines at once.
func (g *group) kill(nodes ...int) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(i int) bool { return g.running[i] == nil })
	var pids []int
	for known := -1; len(pids) > known; { // a process can fork until it is stopped
		known = len(pids)
		for _, i := range nodes {
			pids = append(pids, g.machine(i)...)
		}
		slices.Sort(pids)
		pids = slices.Compact(pids)
		send(syscall.SIGSTOP, pids)
	}
	send(syscall.SIGKILL, pids)
	for _, i := range nodes {
		_ = g.end(i, syscall.SIGKILL)
	}
	g.await("killed processes to end", func() bool { return !slices.ContainsFunc(pids, alive) })
}

func (g *group) wipe(i int) { require.NoError(g, os.RemoveAll(g.nodes[i].Dir)) }

// snapshot copies a stopped node's disk, and returns a function that puts the copy back.
func (g *group) snapshot(i int) (restore func()) {
	dir := g.nodes[i].Dir
	out, err := exec.Command("cp", "-a", dir, dir+".old").CombinedOutput()
	require.NoError(g, err, "%s", out)
	return func() {
		g.wipe(i)
		require.NoError(g, os.Rename(dir+".old", dir))
	}
}

func (g *group) await(what string, condition func() bool) {
	g.Helper()
	for deadline := time.Now().Add(longWait); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for i := range g.nodes {
				g.Logf("%+v", g.status(i))
			}
			g.Fatalf("gave up waiting for %s", what)
		}
	}
}

// status is a node's report, or the zero Report if it does not answer.
func (g *group) status(i int) node.Report {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	if r, err := node.Status(ctx, g.cluster, g.nodes[i]); err == nil {
		return *r
	}
	return node.Report{}
}

// healthy waits until the given nodes, or all, are one primary and its standbys, all with a vote. It returns the primary.
func (g *group) healthy(nodes ...int) (primary int) {
	g.Helper()
	if len(nodes) == 0 {
		nodes = g.all()
	}
	g.await(fmt.Sprint("nodes ", nodes, " to be healthy"), func() bool {
		primary = -1
		terms := map[uint64]bool{}
		for _, i := range nodes {
			r := g.status(i)
			if !r.Voting || r.Role == node.Joining || r.Detail != "" {
				return false
			}
			if terms[r.Term] = true; r.Role == node.Primary {
				primary = i
			}
		}
		return primary >= 0 && len(terms) == 1
	})
	return primary
}

// leaderless checks that nodes wait for the given reason, for much longer than an election takes.
func (g *group) leaderless(reason string, nodes ...int) {
	g.Helper()
	g.await("a node to say: "+reason, func() bool {
		return slices.ContainsFunc(nodes, func(i int) bool { return strings.Contains(g.status(i).Detail, reason) })
	})
	assert.Never(g, func() bool {
		return slices.ContainsFunc(nodes, func(i int) bool { return g.status(i).Role == node.Primary })
	}, 4*time.Second, 50*time.Millisecond, "a node became the primary")
}

func (g *group) pid(i int) string { return strconv.Itoa(g.running[i].Process.Pid) }
