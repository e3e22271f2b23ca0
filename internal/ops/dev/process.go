package dev

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"cleave/internal/base/config"
)

const (
	stopGrace   = 20 * time.Second // from SIGTERM to SIGKILL
	killTimeout = 30 * time.Second
)

func (c *Cluster) pidPath(name string) string { return c.path("pids", name) }

// Start runs a process unless it is running, and does not wait for it to be ready.
func (c *Cluster) Start(name string) error {
	m, err := c.Config.Member("", name)
	if err == nil {
		err = c.startNetwork()
	}
	if self := c.self(name); slices.ContainsFunc(self, proc.ending) {
		self.awaitEnd(killTimeout)
	}
	if err != nil || c.PID(name) != 0 {
		return err
	}
	if slices.Contains(c.state.Elsewhere, name) {
		return fmt.Errorf("%s runs on another machine", name)
	}
	cmd, err := c.Command(context.Background(), m.Role, "--name", name)
	if err != nil {
		return err
	}
	cmd.Env = slices.Insert(cmd.Env, 0, "GOMAXPROCS="+strconv.Itoa(c.threads(m.Role))) // the caller's own setting wins
	cmd.Env = append(cmd.Env, c.listenHost())
	if c.Prefix != nil {
		cmd.Args = append(c.Prefix(name), cmd.Args...)
		cmd.Path, cmd.Err = exec.LookPath(cmd.Args[0])
	}
	return c.spawn(name, cmd)
}

func (c *Cluster) spawn(name string, cmd *exec.Cmd) error {
	log, err := os.OpenFile(c.LogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Dir, cmd.Stdout, cmd.Stderr = "/", log, log
	cmd.SysProcAttr.Setsid = true
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	p, _ := readProc(cmd.Process.Pid)
	go cmd.Wait() //nolint:errcheck // only reaps it
	return os.WriteFile(c.pidPath(name), fmt.Appendf(nil, "%d\n%s\n", cmd.Process.Pid, p.birth), 0o600)
}

// threads is how many cores a process may use at once. Each of a machine's twenty would otherwise keep waking all its cores
// to look for work, which costs a third more CPU, and on a virtual machine doubles the latency.
func (c *Cluster) threads(role string) int {
	cores := runtime.GOMAXPROCS(0)
	switch {
	case role == config.RoleNode || role == config.RoleControl:
		return 1
	case len(c.state.Elsewhere) > 0:
		return cores
	case role == config.RoleRouter && len(c.Config.Routers) > 8:
		return min(cores, max(2*cores/len(c.Config.Routers), 2))
	}
	return min(cores, max(cores/4, 4))
}

// Command prepares a cleave command against this cluster.
func (c *Cluster) Command(ctx context.Context, args ...string) (*exec.Cmd, error) {
	binary := c.Binary
	if binary == "" {
		var err error
		if binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	cmd := exec.CommandContext(ctx, binary, slices.Concat(args, []string{"--config", c.ConfigPath()})...)
	// PostgreSQL's variables are meant for the caller's own clients.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "PG") })
	cmd.Env = append(cmd.Env, c.Environ...)
	cmd.SysProcAttr = &syscall.SysProcAttr{}
	if c.Attached {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	return cmd, nil
}

// self returns the named process if it is alive, and nothing otherwise.
func (c *Cluster) self(name string) procs {
	var p proc
	text, _ := os.ReadFile(c.pidPath(name))
	if _, err := fmt.Sscan(string(text), &p.pid, &p.birth); err != nil {
		return nil
	}
	return procs{p}.alive()
}

// tree returns the named process, its descendants, and any PostgreSQL process that an earlier run left in its directory.
func (c *Cluster) tree(name string) procs { return c.trees([]string{name}) }

// trees lists the machine's processes only once, since that takes a while.
func (c *Cluster) trees(names []string) procs {
	var roots procs
	var dirs []string
	for _, name := range names {
		roots, dirs = append(roots, c.self(name)...), append(dirs, c.DataDir(name))
	}
	all := allProcs()
	return all.withDescendants(append(roots, all.postgresIn(dirs)...))
}

// OwnMemory is the bytes that some processes and their PostgreSQL hold, apart from shared memory and files.
func (c *Cluster) OwnMemory(names ...string) (bytes int) {
	for _, p := range c.trees(names) {
		var size, resident, shared int
		pages, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.pid))
		_, _ = fmt.Sscan(string(pages), &size, &resident, &shared)
		bytes += (resident - shared) * os.Getpagesize()
	}
	return bytes
}

// PID is 0 if the process is not running. A paused process counts as running.
func (c *Cluster) PID(name string) int {
	for _, p := range c.self(name) {
		return p.pid
	}
	return 0
}

func (c *Cluster) anyRuns() bool {
	return slices.ContainsFunc(c.Names(""), func(name string) bool { return c.PID(name) != 0 })
}

// Paused says whether a process has been stopped by a signal.
func (c *Cluster) Paused(name string) bool { return slices.ContainsFunc(c.self(name), proc.paused) }

// Stop ends a process cleanly, or by force if it takes too long, and returns once nothing of it is left.
func (c *Cluster) Stop(name string) error {
	if _, err := c.Config.Member("", name); err != nil {
		return err
	}
	self := c.self(name)
	if slices.Contains(c.Names(config.RoleRouter), name) {
		self.signal(syscall.SIGINT) // which spares the wait for its clients to go
	}
	self.signal(syscall.SIGTERM)
	c.tree(name).signal(syscall.SIGCONT)
	self.awaitEnd(stopGrace)
	return c.KillTree(name)
}

// Kill sends SIGKILL to the process alone, and waits for it to end. A node's PostgreSQL then shuts down by itself.
func (c *Cluster) Kill(name string) error { return c.kill(name, c.self) }

// KillTree sends SIGKILL to the process and to all of its PostgreSQL, as if its machine had crashed.
func (c *Cluster) KillTree(name string) error { return c.kill(name, c.tree) }

// discard is KillTree for processes that will not start again. Their PostgreSQL gets a moment to free its shared memory,
// of which the kernel allows only a few thousand segments.
func (c *Cluster) discard(names []string) error {
	if err := each(names, c.Kill); err != nil {
		return err
	}
	orphans := c.trees(names)
	orphans.signal(syscall.SIGCONT)
	orphans.awaitEnd(2 * time.Second)
	return killAll("the cluster's PostgreSQL", func() procs { return c.trees(names) })
}

func (c *Cluster) kill(name string, find func(string) procs) error {
	if _, err := c.Config.Member("", name); err != nil {
		return err
	}
	return killAll(name, func() procs { return find(name) })
}

func killAll(what string, find func() procs) error {
	for left := find(); len(left) > 0; left = find() {
		left.signal(syscall.SIGKILL)
		if !left.awaitEnd(killTimeout) {
			return fmt.Errorf("%s does not end, even after SIGKILL", what)
		}
	}
	return nil
}

// Pause freezes the process and all of its PostgreSQL, as if its machine had stalled.
func (c *Cluster) Pause(name string) error {
	for deadline := time.Now().Add(killTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		tree := c.tree(name)
		if len(tree) == 0 {
			return fmt.Errorf("%s is not running", name)
		}
		if tree = slices.DeleteFunc(tree, proc.paused); len(tree) == 0 {
			return nil
		}
		tree.signal(syscall.SIGSTOP)
	}
	return fmt.Errorf("%s does not pause", name)
}

// Aim finds a process and its present PostgreSQL, which takes a while, so that they can later be signalled on time.
func (c *Cluster) Aim(name string) func(syscall.Signal) { return c.tree(name).signal }

// Resume undoes Pause, or a pause at a crash point.
func (c *Cluster) Resume(name string) error {
	_, err := c.Config.Member("", name)
	if err == nil {
		c.tree(name).signal(syscall.SIGCONT)
	}
	return err
}

// LogTail returns the last lines of a process's log.
func (c *Cluster) LogTail(name string, lines int) string {
	text, _ := os.ReadFile(c.LogPath(name))
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
