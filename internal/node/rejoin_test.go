package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/crashpoint"
	"cleave/internal/node"
	"cleave/internal/node/wal"
	"cleave/internal/testkit/pgtest"
)

// The writes are on the primary and on one standby. That standby then forgets them, and the primary is lost. The two
// nodes that are left form a majority that has never heard of the writes.
func TestNodeThatForgotHasNoVote(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			g, l := startGroup(t, 3, nil)
			primary := g.healthy()
			forgetful, behind := g.except(primary)[0], g.except(primary)[1]
			forget := func() { g.wipe(forgetful) }
			if disk == "old" {
				g.kill(forgetful)
				forget = g.snapshot(forgetful)
				g.start(forgetful)
				g.healthy()
			}
			g.network.partition([]int{behind}, []int{primary})
			l.flowing()
			g.kill(primary, forgetful)
			forget()
			g.network.reset()
			g.start(forgetful)
			g.leaderless("must hear the term", forgetful, behind)
			g.start(primary)
			assert.Equal(t, primary, g.healthy())
		})
	}
}

func TestStoreWithANodeDownOutlastsARestartOnPurpose(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	down := g.except(g.healthy())[0]
	g.kill(down)
	restart := func(i int) {
		require.NoError(t, g.end(i, syscall.SIGTERM))
		g.start(i)
		g.healthy(g.except(down)...)
		l.flowing()
	}
	restart(g.except(down, g.healthy(g.except(down)...))[0])
	restart(g.healthy(g.except(down)...))

	t.Log("nothing vouches for the disk of one that crashed")
	primary := g.healthy(g.except(down)...)
	g.kill(primary)
	g.start(primary)
	g.leaderless("it waits for "+g.nodes[down].Name, g.except(down)...)
	g.start(down)
	g.healthy()
}

// The writes are on the primary and on one standby. That comes back from the copy of an earlier stop, whose farewell the third has kept.
func TestNodeThatReturnsFromAnOldCopyHasNoVote(t *testing.T) {
	t.Parallel()
	for _, ending := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(ending.String(), func(t *testing.T) {
			t.Parallel()
			g, l := startGroup(t, 3, nil)
			primary := g.healthy()
			forgetful := g.except(primary)[0]
			g.network.block([]int{forgetful}, []int{primary})
			require.NoError(t, g.end(forgetful, syscall.SIGTERM))
			forget := g.snapshot(forgetful)
			g.network.heal()
			g.start(forgetful)
			primary = g.healthy()
			behind := g.except(primary, forgetful)[0]
			g.network.partition([]int{behind}, []int{primary})
			l.flowing()
			g.network.slow.Store(primary, 50*time.Millisecond) // so that the third answers first
			_ = g.end(forgetful, ending)
			g.kill(primary)
			forget()
			g.network.reset()
			g.start(forgetful)
			g.leaderless("it waits for "+g.nodes[primary].Name, forgetful, behind)
			g.start(primary)
			g.healthy()
		})
	}
}

func TestAfterAPowerLossTheGroupWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	survive(g, l, faults["cut off"])
	g.kill(g.all()...)
	g.start(0, 1)
	g.leaderless("must hear the term", 0, 1)
	g.start(2)
	g.healthy()
}

func TestEmptyFirstNodeNeverFoundsASecondStore(t *testing.T) {
	t.Parallel()
	g, _ := startGroup(t, 3, nil)
	g.kill(0)
	g.healthy(1, 2)
	g.wipe(0)
	g.network.partition([]int{0}, []int{1, 2})
	g.start(0)
	g.leaderless("must hear the term", 0)
	assert.NoDirExists(t, filepath.Join(g.nodes[0].Dir, "data"))
	g.network.heal()
	g.healthy()
}

func TestLossOfMostDisksNeedsAnOperator(t *testing.T) {
	t.Parallel()
	g, _ := startGroup(t, 3, nil)
	primary := g.healthy()
	g.kill(g.all()...)
	for _, i := range g.except(primary) {
		g.wipe(i)
	}
	g.start(g.all()...)
	g.leaderless("--trust-disk", g.all()...)
	g.kill(primary)
	g.options = node.Options{TrustDisk: true}
	g.start(primary)
	assert.Equal(t, primary, g.healthy())
}

func TestForkedPrimaryRewinds(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	primary := g.healthy()
	survive(g, l, faults["cannot send"])
	assert.Contains(t, g.log(primary), "method=rewind")
	assert.Equal(t, 1, strings.Count(g.log(primary), "rebuilding the data"), "a rewind should have been enough")
}

// A rewind that is cut short leaves its node empty, which must not count as the loss of a second disk.
func TestDiskLostWhileAnotherNodeRewinds(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	primary := g.healthy()
	armed := crashpoint.File(g.dir, "rejoin/rewind")
	require.NoError(t, os.WriteFile(armed, []byte("kill"), 0o644))
	g.network.partition([]int{primary}, g.except(primary))
	g.healthy(g.except(primary)...)
	l.flowing()
	g.network.heal()
	g.kill(g.victim(armed))
	next := g.healthy(g.except(primary)...)
	g.kill(next)
	g.wipe(next)
	g.start(primary, next)
	g.healthy()
}

func TestForkedNodeKeepsItsDataWhileTheStoreCannotSpareIt(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	old := g.healthy()
	g.network.partition([]int{old}, g.except(old))
	primary := g.healthy(g.except(old)...)
	l.flowing()
	g.kill(g.except(old, primary)...)
	g.network.heal()
	g.healthy(old, primary)
	assert.NotContains(t, g.log(old), "method=rewind")
}

func TestRetainedLogIsBounded(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, map[string]string{"max_slot_wal_keep_size": "32MB", "wal_keep_size": "0", "max_wal_size": "32MB", "min_wal_size": "32MB"})
	primary := g.healthy()
	standby := g.except(primary)[0]
	g.kill(standby)
	for range 160 << 20 / wal.SegmentSize {
		l.flowing()
		l.exec(`SELECT pg_switch_wal()`)
		l.exec(`CHECKPOINT`)
	}
	segments, _ := filepath.Glob(filepath.Join(g.nodes[primary].Dir, "data", "pg_wal", strings.Repeat("?", 24)))
	assert.LessOrEqual(t, len(segments)*wal.SegmentSize, 96<<20)
	g.start(standby)
	g.healthy()
	assert.Contains(t, g.log(standby), "no longer has the log")
}

func TestDiskRemovedUnderARunningSupervisor(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	survive(g, l, func(g *group, primary int) func() {
		resume := faults["machine paused"](g, primary)
		require.NoError(t, os.RemoveAll(filepath.Join(g.nodes[primary].Dir, "data")))
		return resume
	})
}

func TestPausedPostgreSQLOfADeadSupervisorIsCleared(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	survive(g, l, func(g *group, primary int) func() {
		later := send(syscall.SIGSTOP, g.postgres(primary))
		g.Cleanup(func() { later(syscall.SIGKILL) })
		send(syscall.SIGKILL, g.supervisor(primary))
		_ = g.running[primary].Wait()
		return func() { g.start(primary) }
	})
}

func TestReplacementAtANewAddress(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	lost := g.healthy()
	g.kill(lost)
	primary := g.healthy(g.except(lost)...)
	g.wipe(lost)
	g.nodes[lost].Postgres, g.nodes[lost].Addr = pgtest.FreeAddr(t), pgtest.FreeAddr(t)
	g.start(lost)
	for _, i := range []int{g.except(lost, primary)[0], primary} {
		g.healthy()
		require.NoError(t, g.end(i, syscall.SIGTERM))
		g.start(i)
	}
	_, err := node.Switchover(t.Context(), g.cluster, "s", g.nodes[g.healthy()].Name)
	require.NoError(t, err)
	l.stop()
	moved := &load{g: g, store: g.follow(g.nodes...), committed: l.committed, prepared: l.prepared, stale: l.stale}
	require.NoError(t, moved.check())
	l.checked = true
}

func TestSingleNodeRestarts(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 1, nil)
	for _, name := range []string{"machine killed", "supervisor stopped", "PostgreSQL killed"} {
		faults[name](g, 0)()
		l.flowing()
	}
}

func TestLimitsChangeByRestart(t *testing.T) {
	t.Parallel()
	g, l := startGroup(t, 3, nil)
	for _, limit := range []string{"150", "90"} {
		g.kill(g.all()...)
		g.cluster.Stores[0].Settings["max_connections"] = limit
		g.start(g.all()...)
		g.healthy()
		l.flowing()
		l.exec(`DO $$ BEGIN ASSERT current_setting('max_connections') = '` + limit + `'; END $$`)
	}
}

func TestSettingsCannotWeakenDurability(t *testing.T) {
	t.Parallel()
	for setting, complaint := range map[string]string{
		"fsync": "cleave manages fsync", "synchronous_commit": "cleave manages", "FSYNC": "lower case",
		"synchronous_standby_names": "cleave manages", "shared_bufers": "unrecognized configuration parameter",
	} {
		g := newGroup(t, 3, map[string]string{setting: "off"})
		require.ErrorContains(t, node.Run(t.Context(), g.cluster, "n0", node.Options{}), complaint)
	}
}

func TestALogThatWouldGoNowhereIsRefused(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, map[string]string{"log_destination": "syslog"})
	require.ErrorContains(t, node.Run(t.Context(), g.cluster, "n0", node.Options{}), "reaches syslog")
}

func TestLocaleAndEncoding(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, nil)
	g.cluster.Stores[0].Locale, g.cluster.Stores[0].Encoding = "C", "LATIN1"
	_, l := g.underLoad()
	l.exec(`DO $$ BEGIN ASSERT (SELECT datcollate = 'C' AND encoding = pg_char_to_encoding('LATIN1') FROM pg_database WHERE datname = 'shop'); END $$`)
}

func TestStoreGrowsFromOneNodeToThree(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	all := g.nodes
	g.nodes, g.cluster.Stores[0].Nodes = all[:1], all[:1]
	_, l := g.underLoad()
	require.NoError(t, g.end(0, syscall.SIGTERM))
	g.nodes, g.cluster.Stores[0].Nodes = all, all
	g.start(1, 2)
	g.options.TrustDisk = true
	g.start(0)
	g.healthy()
	l.flowing()
}

func TestEmptyReplacementEndsTheWaitForALostNode(t *testing.T) {
	t.Parallel()
	g, _ := startGroup(t, 3, nil)
	lost := g.healthy()
	g.kill(g.all()...)
	g.wipe(lost)
	g.start(g.all()...)
	assert.NotEqual(t, lost, g.healthy())
}

func TestNodeOfAnArchivingStoreCatchesUpOverTwoQuickTerms(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 5, map[string]string{"archive_mode": "on", "archive_command": "true"})
	g.start(g.all()...)
	away := g.except(g.healthy())[0]
	g.kill(away)
	for range 3 { // in one segment, which a clean shutdown would end
		primary := g.healthy(g.except(away)...)
		g.kill(primary)
		g.healthy(g.except(away, primary)...)
		g.start(primary)
	}
	g.start(away)
	g.healthy()
}
