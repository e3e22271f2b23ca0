package clustertest

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/crashpoint"
)

func (c *Cluster) must(err error) {
	c.t.Helper()
	require.NoError(c.t, err)
}

// Kill crashes a process, with its PostgreSQL if it is a node.
func (c *Cluster) Kill(name string) { c.t.Helper(); c.must(c.Dev.KillTree(name)) }

// Stop ends a process with SIGTERM.
func (c *Cluster) Stop(name string) { c.t.Helper(); c.must(c.Dev.Stop(name)) }

// Pause freezes a process, with its PostgreSQL if it is a node.
func (c *Cluster) Pause(name string) { c.t.Helper(); c.must(c.Dev.Pause(name)) }

// Resume wakes a process that Pause or a crash point froze.
func (c *Cluster) Resume(name string) { c.t.Helper(); c.must(c.Dev.Resume(name)) }

// Restart kills a process if it is running, and starts it again. It does not wait for it to be ready.
func (c *Cluster) Restart(name string) {
	c.t.Helper()
	c.Kill(name)
	c.must(c.Dev.Start(name))
	c.names[c.Dev.PID(name)] = name
}

// Heal wakes and starts every process, and waits until the whole cluster is ready.
func (c *Cluster) Heal() {
	c.t.Helper()
	for _, name := range c.Dev.Names("") {
		if c.Dev.Paused(name) {
			c.Resume(name)
		}
		c.must(c.Dev.Start(name))
	}
	c.must(c.Dev.AwaitReady(c.t.Context()))
}

// Action is what a process does at an armed crash point.
type Action string

// The actions.
const (
	Kill  Action = "kill"
	Pause Action = "pause"
	Wait  Action = "wait" // its other goroutines go on, and keep its leases
	Panic Action = "panic"
)

// Trap is an armed crash point. It catches the first process that gets there.
type Trap struct {
	c      *Cluster
	file   string
	pid    int // once caught
	action Action
}

// Arm sets a trap at a point such as "flip/fenced".
func (c *Cluster) Arm(point string, action Action) *Trap {
	c.t.Helper()
	trap := &Trap{c: c, file: crashpoint.File(c.points, point), action: action}
	for _, name := range c.Dev.Names("") {
		c.names[c.Dev.PID(name)] = name
	}
	draft := filepath.Join(c.points, "draft")
	c.must(os.WriteFile(draft, []byte(action), 0o600))
	c.must(os.Rename(draft, trap.file))
	return trap
}

// Wait returns the name of the process that was caught, once it is dead or paused. The name is empty for a command
// run by Try.
func (trap *Trap) Wait() string {
	c := trap.c
	c.t.Helper()
	var pid int
	defer func() { trap.pid = pid }()
	require.Eventually(c.t, func() bool {
		caught, _ := filepath.Glob(trap.file + ".[0-9]*")
		for _, file := range caught {
			pid, _ = strconv.Atoi(strings.TrimPrefix(file, trap.file+"."))
			_ = os.Remove(file) // so that the point can be armed again
		}
		return pid != 0
	}, Timeout, 2*time.Millisecond, "no process reached %s", filepath.Base(trap.file))
	name := c.names[pid]
	for _, other := range c.Dev.Names("") {
		if c.Dev.PID(other) == pid {
			name = other
		}
	}
	require.Eventually(c.t, func() bool {
		return name == "" || trap.action == Wait || trap.action == Panic || c.Dev.PID(name) != pid || trap.action == Pause && c.Dev.Paused(name)
	}, Timeout, time.Millisecond)
	return name
}

// Release wakes a command that was paused at the trap. The command marks the trap just before it stops itself, so
// the signal is repeated until done yields the command's result.
func (trap *Trap) Release(done <-chan error) error {
	for {
		_ = syscall.Kill(trap.pid, syscall.SIGCONT)
		select {
		case err := <-done:
			return err
		case <-time.After(10 * time.Millisecond):
		}
	}
}
