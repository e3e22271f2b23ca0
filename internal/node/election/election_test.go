package election

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var seeds = flag.Uint64("seeds", 300, "how many random histories to simulate for each size of store")

// misbehave inflicts one random fault, which ends by itself.
func (w *world) misbehave() {
	i, lasts := w.IntN(len(w.machines)), w.upTo([]time.Duration{100 * time.Millisecond, 5 * time.Second}[w.IntN(2)])
	switch m := w.machines[i]; w.IntN(8) {
	case 0, 1:
		w.restart(i, lasts)
	case 2:
		m.pausedUntil = w.now + lasts
	case 3:
		m.snapshot = slices.Clip(m.disk)
	case 4:
		if m.doing.Task == Lead {
			m.local.Failed, m.doing = m.doing, Goal{}
		}
	case 5:
		w.cutUntil[[2]int{i, w.IntN(len(w.machines))}] = w.now + lasts
	default:
		w.isolate(i, lasts, w.IntN(3))
	}
}

// isolate cuts what a node sends (0), what it hears (1), or both (2).
func (w *world) isolate(i int, lasts time.Duration, ways int) {
	for peer := range w.machines {
		if ways != 1 {
			w.cutUntil[[2]int{i, peer}] = w.now + lasts
		}
		if ways != 0 {
			w.cutUntil[[2]int{peer, i}] = w.now + lasts
		}
	}
}

// restart may bring a node back with an old or empty disk, unless that would destroy the last copy of a write.
func (w *world) restart(i int, downFor time.Duration) {
	m := w.machines[i]
	if m.node == nil {
		return
	}
	if w.farewells && w.IntN(2) == 0 {
		w.takeLeave(i, (i+1+w.IntN(2))%len(w.machines))
	}
	w.crash(i)
	var copies, empty int
	for _, other := range w.machines {
		if other != m && len(other.disk) == 0 && !other.spared {
			empty++
		}
		if other != m && other.disk.covers(w.committed) && other.disk.end().Compare(m.disk.end()) >= 0 || w.hasAnotherPrimary(other, m) {
			copies++
		}
	}
	if copies > 0 && empty == 0 && w.IntN(3) > 0 {
		m.disk, m.snapshot, m.spared = [2]log{m.snapshot, nil}[w.IntN(2)], nil, false
	}
	w.after(downFor, func() { w.boot(i) })
}

func (w *world) hasAnotherPrimary(other, m *machine) bool {
	return other != m && other.doing.Task == Lead && other.disk.covers(w.committed) && other.doing.Term >= m.disk.end().Timeline
}

// primary returns the primary of a store whose nodes all have a vote and agree on the term, or Nobody.
func (w *world) primary() int {
	primary := slices.IndexFunc(w.machines, func(m *machine) bool { return m.doing.Task == Lead })
	for _, m := range w.machines {
		if primary == Nobody || m.node == nil || !m.node.voter || m.doing.Term != w.machines[primary].doing.Term {
			return Nobody
		}
	}
	return primary
}

// settle runs without faults until the store is whole.
func (w *world) settle() error {
	w.jitter = false
	w.run(8 * time.Second)
	for deadline := w.now + 30*time.Second; w.violation == nil && w.primary() == Nobody; w.run(time.Second) {
		if w.now > deadline {
			var states []error
			for _, m := range w.machines {
				states = append(states, fmt.Errorf("%+v", m.node.Report()))
			}
			return fmt.Errorf("the store did not recover:\n%w", errors.Join(states...))
		}
	}
	return w.violation
}

func simulate(seed uint64, size int, f flaw, farewells bool) error {
	w := newWorld(seed, size, f)
	w.jitter, w.farewells = seed%2 == 0, farewells
	for range 60 {
		w.run(w.upTo([]time.Duration{200 * time.Millisecond, 2 * time.Second}[w.IntN(2)]))
		w.misbehave()
	}
	if err := w.settle(); err != nil {
		return fmt.Errorf("seed %d, %d nodes: %w", seed, size, err)
	}
	return nil
}

func TestRandomFaultsLoseNoWriteAndBreakNoLease(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				require.NoError(t, simulate(seed, size, sound, false))
				if size == 3 {
					require.NoError(t, simulate(seed, size, sound, true), "with farewells")
				}
			}
		})
	}
}

func TestTheSimulationCatchesPlantedFaults(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]flaw{
		"trusts its disk": trustsItsDisk, "forgets the term": forgetsTheTerm,
		"seals in name only": sealsInNameOnly, "ignores leases": ignoresLeases, "keeps farewells": keepsFarewells,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(20000) {
				if err := simulate(seed, 3, f, f == keepsFarewells); err != nil {
					require.NotContains(t, err.Error(), "did not recover")
					t.Log(err)
					return
				}
			}
			t.Fatal("no history showed the fault")
		})
	}
}

func settled(t *testing.T, seed uint64, size int) (w *world, primary int, term uint32) {
	w = newWorld(seed, size, sound)
	require.NoError(t, w.settle())
	return w, w.primary(), w.machines[w.primary()].doing.Term
}

func TestNoStandbyCanDisturbAHealthyPrimary(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		w, primary, term := settled(t, seed, 3)
		standby := (primary + 1) % 3
		w.isolate(standby, 5*time.Second, int(seed%3))
		require.NoError(t, w.settle())
		w.restart(standby, time.Second)
		require.NoError(t, w.settle())
		assert.Equal(t, Goal{Lead, term, primary}, w.machines[primary].doing)
	}
}

func TestAFreezeOfEveryNodeCausesNoElection(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		w, primary, term := settled(t, seed, 3)
		w.now += time.Minute
		require.NoError(t, w.settle())
		assert.Equal(t, Goal{Lead, term, primary}, w.machines[primary].doing)
	}
}

func TestAPrimaryWithAFullDiskIsReplacedUnlessAllAreFull(t *testing.T) {
	t.Parallel()
	w, primary, term := settled(t, 1, 3)
	for _, m := range w.machines {
		m.local.Full = true
	}
	require.NoError(t, w.settle())
	assert.Equal(t, Goal{Lead, term, primary}, w.machines[primary].doing)
	for i, m := range w.machines {
		m.local.Full = i == primary
	}
	require.NoError(t, w.settle())
	assert.NotEqual(t, primary, w.primary())
}
