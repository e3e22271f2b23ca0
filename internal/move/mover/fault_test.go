package mover_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/control"
	"cleave/internal/move/mover"
	"cleave/internal/testkit/clustertest"
)

var flipPoints = []string{"measure", "hold", "await", "fence", "drain", "hand-over", "take-over", "retire"}

// The mover is the only one, so it is the routers that must get writes flowing again.
func TestWritesFlowWhereverTheMoverStopsInAFlip(t *testing.T) {
	t.Parallel()
	for _, action := range []clustertest.Action{clustertest.Kill, clustertest.Pause} {
		for _, points := range [][]string{flipPoints[:4], flipPoints[4:]} {
			t.Run(string(action)+" from "+points[0], func(t *testing.T) {
				c := start(t, clustertest.Options{Edit: func(c *config.Cluster) { c.Movers = c.Movers[:1] }})
				l := c.load()
				c.Run("move", "orders", "--to", "orders")
				for i, point := range points {
					trap := c.Arm("flip/"+point, action)
					flipped := c.background([]string{"flip", "reverse"}[i%2], "orders")
					trap.Wait()
					l.flows()
					c.Heal()
					require.NoError(t, flipped(), point)
					c.awaitPhase([]string{"flipped", "following"}[i%2], []string{"orders", "shared"}[i%2])
				}
				c.Run("verify", "orders")
				require.NoError(t, l.end())
			})
		}
	}
}

func twoMovers(c *config.Cluster) {
	c.Movers = append(c.Movers[:1], config.Process{Name: "spare-mover"})
}

func TestAMoverThatSleptThroughTwoFlipsDoesNoHarm(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"drain", "hand-over"} {
		t.Run(point, func(t *testing.T) {
			c := start(t, clustertest.Options{Edit: twoMovers})
			l := c.load()
			c.Run("move", "orders", "--to", "orders")
			trap := c.Arm("flip/"+point, clustertest.Pause)
			flipped := c.background("flip", "orders")
			sleeper := trap.Wait()
			require.NoError(t, flipped())
			c.Run("reverse", "orders")
			c.Resume(sleeper)
			c.Run("verify", "orders")
			c.awaitPhase("following", "shared")
			require.NoError(t, l.end())
		})
	}
}

func TestAMoverThatSleptThroughTheEndOfAMoveLeavesTheNextAlone(t *testing.T) {
	c := start(t, clustertest.Options{Edit: twoMovers})
	c.Run("move", "orders", "--to", "orders")
	trap := c.Arm("move/ending", clustertest.Pause)
	aborted := c.background("abort", "orders")
	sleeper := trap.Wait()
	require.NoError(t, aborted())
	c.Run("move", "orders", "--to", "orders")
	c.Resume(sleeper)
	l := c.load()
	c.Run("verify", "orders")
	c.Run("flip", "orders")
	require.NoError(t, l.end())
}

func TestSetUpAndRetirementResumeAfterACrash(t *testing.T) {
	c := start(t, clustertest.Options{Edit: func(c *config.Cluster) { c.Movers = c.Movers[:1] }})
	l := c.load()
	crashThrough := func(points []string, args ...string) {
		trap := c.Arm(points[0], clustertest.Kill)
		ended := c.background(args...)
		for _, next := range points[1:] {
			trap.Wait()
			trap = c.Arm(next, clustertest.Kill)
			require.NoError(t, c.Dev.Start(c.movers()[0]))
		}
		trap.Wait()
		c.Heal()
		require.NoError(t, ended())
	}
	crashThrough([]string{"seed/dumped", "move/guarded", "move/paired", "move/captured"}, "move", "orders", "--to", "orders")
	c.Run("flip", "orders")
	crashThrough([]string{"move/unpaired", "move/emptied"}, "finish", "orders")
	require.NoError(t, l.end())
}

func TestAFlipOutlastsEitherStoresPrimary(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"shared", "orders"} {
		t.Run(lost, func(t *testing.T) {
			c := start(t, clustertest.Options{Nodes: 3, Edit: func(c *config.Cluster) { c.Movers = c.Movers[:1] }})
			l := c.load()
			c.Run("move", "orders", "--to", "orders")
			for i, point := range []string{"drain", "hand-over"} {
				trap := c.Arm("flip/"+point, clustertest.Pause)
				flipped := c.background([]string{"flip", "reverse"}[i], "orders")
				paused := trap.Wait()
				c.Kill(c.Primary(lost).Name)
				c.Resume(paused)
				require.NoError(t, flipped())
				l.flows()
				c.Heal()
			}
			c.Run("verify", "orders")
			_ = l.end() // a transaction that was open on the lost primary fails
		})
	}
}

func TestAMoveOutlastsTheControlMembersAndItsOwnJob(t *testing.T) {
	c := start(t, clustertest.Options{AllControl: true})
	l := c.load()
	c.Run("move", "orders", "--to", "orders")
	c.Run("flip", "orders")
	for _, name := range c.Dev.Names(config.RoleControl) {
		c.Kill(name)
	}
	follower := c.relay("shared")
	for range 3 { // each takes a second or more, so the mover's lock runs out meanwhile
		c.awaitPhase("unknown", "orders")
		for placed := l.placed.Load(); c.number(follower, `SELECT count(*) FROM orders`) < placed; {
			l.flows()
		}
	}
	c.Heal()
	c.awaitPhase("flipped", "orders")

	for _, name := range c.movers() {
		c.Kill(name)
	}
	require.NoError(t, control.NewTable[mover.Job](c.control, "jobs", 1).Delete(t.Context(), "orders"))
	c.Heal()
	c.Run("move", "orders", "--to", "orders")
	c.Run("reverse", "orders")
	c.awaitPhase("following", "shared")
	require.NoError(t, l.end())
}
