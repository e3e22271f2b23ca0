package member_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/control"
	"cleave/internal/control/member"
	"cleave/internal/testkit/clustertest"
)

// loaded is three control processes, under writers that note every write that was acknowledged.
type loaded struct {
	*clustertest.Cluster
	t      *testing.T
	client *control.Client
	table  control.Table[int64]
	acked  sync.Map
	count  atomic.Int64
}

func startLoaded(t *testing.T) *loaded {
	t.Helper()
	t.Parallel()
	c := &loaded{t: t, Cluster: clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, AllControl: true, Edit: func(c *config.Cluster) {
		c.Routers, c.Coordinators, c.Movers = nil, nil, nil
	}})}
	var err error
	c.client, err = control.Open(c.Config)
	require.NoError(t, err)
	c.table = control.NewTable[int64](c.client, "numbers", 1)
	var writers sync.WaitGroup
	var next atomic.Int64
	for range 4 {
		writers.Go(func() {
			for t.Context().Err() == nil {
				n := next.Add(1)
				if _, err := c.table.Swap(t.Context(), strconv.FormatInt(n, 10), 0, n); err == nil {
					c.acked.Store(n, true)
					c.count.Add(1)
				}
			}
		})
	}
	t.Cleanup(func() { writers.Wait(); c.client.Close() })
	c.awaitWrites()
	return c
}

func (c *loaded) awaitWrites() {
	c.t.Helper()
	goal := c.count.Load() + 50
	require.Eventually(c.t, func() bool { return c.count.Load() > goal }, clustertest.Timeout, 10*time.Millisecond)
}

func (c *loaded) requireNothingLost() {
	c.t.Helper()
	c.awaitWrites()
	missing := map[int64]bool{}
	c.acked.Range(func(n, _ any) bool { missing[n.(int64)] = true; return true })
	records, err := c.table.List(c.t.Context())
	require.NoError(c.t, err)
	for _, r := range records {
		delete(missing, r.Value)
	}
	require.Empty(c.t, missing)
}

// backUp copies a member's disk, and returns a function that puts the copy back.
func (c *loaded) backUp(name string) (restore func()) {
	c.t.Helper()
	saved, dir := c.t.TempDir(), c.Dev.DataDir(name)
	c.Pause(name)
	require.NoError(c.t, os.CopyFS(saved, os.DirFS(dir)))
	c.Resume(name)
	return func() { require.NoError(c.t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(saved)))) }
}

func TestEachMemberLosesItsDiskInTurn(t *testing.T) {
	c := startLoaded(t)
	for _, name := range c.Dev.Names(config.RoleControl) {
		c.Kill(name)
		c.awaitWrites()
		require.NoError(t, os.RemoveAll(c.Dev.DataDir(name)))
		c.Heal()
	}
	c.requireNothingLost()
}

func TestAPausedMemberStopsNoWrites(t *testing.T) {
	c := startLoaded(t)
	for _, name := range c.Dev.Names(config.RoleControl) {
		c.Pause(name)
		c.awaitWrites()
		c.Heal()
	}
	c.requireNothingLost()
}

// Only control-3 ends up with the last writes. With plain Raft the other two would form a majority without them.
func TestAnOldDiskAndALaggingMemberWaitForTheThird(t *testing.T) {
	c := startLoaded(t)
	restore := c.backUp("control-1")
	c.Kill("control-2")
	c.awaitWrites()
	c.Kill("control-1")
	c.Kill("control-3")
	restore()
	c.Restart("control-1")
	c.Restart("control-2")
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	require.ErrorIs(t, c.client.Ping(ctx), control.ErrUnavailable)
	c.Heal()
	c.requireNothingLost()
}

func TestOneSurvivorRestoresTwoEmptyDisks(t *testing.T) {
	c := startLoaded(t)
	c.Kill("control-1")
	c.awaitWrites()
	c.Kill("control-2")
	require.NoError(t, errors.Join(os.RemoveAll(c.Dev.DataDir("control-1")), os.RemoveAll(c.Dev.DataDir("control-2"))))
	c.Heal()
	c.requireNothingLost()
}

func TestACopyWhoseLogIsOlderThanItsDatabaseFoundsTheCluster(t *testing.T) {
	c := startLoaded(t)
	saved, log := t.TempDir(), filepath.Join(c.Dev.DataDir("control-1"), "etcd", "member", "wal")
	c.Pause("control-1")
	require.NoError(t, os.CopyFS(saved, os.DirFS(log)))
	c.Resume("control-1")
	c.awaitWrites()
	require.NoError(t, c.Dev.Stop("control-1")) // which commits its database
	c.Kill("control-2")
	c.Kill("control-3")
	require.NoError(t, errors.Join(os.RemoveAll(c.Dev.DataDir("control-2")), os.RemoveAll(c.Dev.DataDir("control-3")),
		os.RemoveAll(log), os.CopyFS(log, os.DirFS(saved))))
	c.Heal()
	c.awaitWrites()
	records, err := c.table.List(t.Context())
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(records, func(r control.Record[int64]) bool { return r.Value < 50 }), "the early writes are there")
}

func TestAllMembersCrashRepeatedly(t *testing.T) {
	c := startLoaded(t)
	names := c.Dev.Names(config.RoleControl)
	for round := range 8 {
		for _, name := range names {
			c.Kill(name)
		}
		for _, name := range names {
			c.Restart(name)
		}
		time.Sleep(time.Duration(round) * 150 * time.Millisecond) // so that the crashes fall in different steps of the recovery
	}
	c.Heal()
	c.requireNothingLost()
}

// slowly passes connections on, with a delay each way.
func slowly(t *testing.T, to string, delay time.Duration) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	pass := func(from, to net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 1<<16); ; {
			n, err := from.Read(buffer)
			time.Sleep(delay)
			if _, lost := to.Write(buffer[:n]); err != nil || lost != nil {
				return
			}
		}
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := net.Dial("tcp", to); err == nil {
				go pass(in, out)
				go pass(out, in)
			}
		}
	}()
	return listener.Addr().String()
}

func TestAMemberGetsAVoteFromOthersThatAreSlowToAnswer(t *testing.T) {
	c := startLoaded(t)
	c.Kill("control-1")
	c.awaitWrites()
	view := *c.Config
	view.Control = slices.Clone(view.Control)
	for i := 1; i < len(view.Control); i++ {
		view.Control[i].Addr = slowly(t, view.Control[i].Addr, 550*time.Millisecond)
	}
	var m member.Member
	ended := make(chan error)
	go func() { ended <- m.Run(t.Context(), &view, "control-1") }()
	t.Cleanup(func() { require.NoError(t, <-ended) })
	require.Eventually(t, m.Voting, clustertest.Timeout, 100*time.Millisecond)
	c.requireNothingLost()
}
