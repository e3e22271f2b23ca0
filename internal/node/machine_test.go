package node_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

// smallDisks gives each node a file system of its own.
func (g *group) smallDisks() {
	for _, n := range g.nodes {
		require.NoError(g, os.Mkdir(n.Dir, 0o755))
		if err := syscall.Mount("tmpfs", n.Dir, "tmpfs", 0, "size=400m"); err != nil {
			pgtest.Lacks(g, "cannot mount a small file system: "+err.Error())
		}
		g.Cleanup(func() { assert.NoError(g, syscall.Unmount(n.Dir, syscall.MNT_DETACH)) })
	}
}

func fillDisk(g *group, i int) (undo func()) {
	ballast, err := os.Create(filepath.Join(g.nodes[i].Dir, "ballast"))
	require.NoError(g, err)
	for block := make([]byte, 1<<20); err == nil; {
		_, err = ballast.Write(block)
	}
	require.ErrorIs(g, err, syscall.ENOSPC)
	require.NoError(g, ballast.Close())
	return func() { require.NoError(g, os.Remove(ballast.Name())) }
}

func TestFullDisk(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	g.smallDisks()
	_, l := g.underLoad()
	survive(g, l, fillDisk)

	primary := g.healthy()
	term, standby := g.status(primary).Term, g.except(primary)[0]
	free := fillDisk(g, standby)
	l.exec(`SELECT pg_switch_wal()`)
	l.flowing()
	g.kill(standby)
	g.start(standby)
	g.await("the node to report its disk", func() bool { return g.status(standby).Detail == "the disk is full; free some space" })
	free()
	assert.Equal(t, term, g.status(g.healthy()).Term)
}

// The supervisor reads only the monotonic clock. PostgreSQL times replication by the wall clock, which is moved here.
func TestClockJumps(t *testing.T) {
	t.Parallel()
	library, _ := filepath.Glob("/usr/lib/*/faketime/libfaketime.so.1")
	if len(library) == 0 {
		pgtest.Lacks(t, "libfaketime is not installed")
	}
	g := newGroup(t, 3, nil)
	jump := func(i int, offset string) {
		clock := g.nodes[i].Dir + ".clock"
		require.NoError(t, os.WriteFile(clock+".next", []byte(offset), 0o644))
		require.NoError(t, os.Rename(clock+".next", clock))
	}
	g.environ = func(i int) []string {
		jump(i, "+0")
		return []string{"LD_PRELOAD=" + library[0], "FAKETIME_TIMESTAMP_FILE=" + g.nodes[i].Dir + ".clock", "FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"}
	}
	_, l := g.underLoad()
	primary := g.healthy()
	term := g.status(primary).Term
	for _, offset := range []string{"+2h", "-2h"} {
		for i := range g.nodes {
			jump(i, offset)
			l.flowing()
		}
	}
	l.exec(`DO $$ BEGIN ASSERT now() < '` + time.Now().Add(-time.Hour).Format(time.RFC3339) + `'; END $$`)
	assert.Equal(t, term, g.status(g.healthy()).Term)
	survive(g, l, faults["cut off"])
}
