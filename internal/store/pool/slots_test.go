package pool

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// tally is what became of one line's transactions.
type tally struct {
	served, refused int
	longest         time.Duration // of the waits
}

// offer has a transaction arrive at a steady pace, and hold its slot for as long as work takes.
func offer(t *testing.T, s *slots, by claimant, perSecond int, lasting time.Duration, work func()) (got tally) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(time.Second / time.Duration(perSecond)) {
		all.Go(func() {
			arrived := time.Now()
			l, err := s.take(t.Context(), by)
			mu.Lock()
			if got.longest = max(got.longest, time.Since(arrived)); err == nil {
				got.served++
			} else {
				got.refused++
			}
			mu.Unlock()
			if err == nil {
				work()
				l.give()
			}
		})
	}
	all.Wait()
	return got
}

// Ten slots serve 1,000 of these a second.
func brief() { time.Sleep(10 * time.Millisecond) }

func TestAnOverloadWaitsAndSparesOtherGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, role, bystander := newSlots(10), &pool{}, make(chan tally)
		go func() { bystander <- offer(t, s, claimant{role, 2}, 50, 10*time.Second, brief) }()
		crowd := offer(t, s, claimant{role, 1}, 3000, 10*time.Second, brief)
		assert.Greater(t, crowd.longest, maxStandstill)
		assert.Less(t, crowd.longest, 21*time.Second, "no slot is idle")
		assert.Zero(t, crowd.refused)
		other := <-bystander
		assert.Zero(t, other.refused)
		assert.LessOrEqual(t, other.longest, 10*time.Millisecond)
	})
}

func TestALineThatStandsStillGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := offer(t, newSlots(10), claimant{&pool{}, 1}, 20, time.Second, func() { time.Sleep(time.Minute) })
		assert.Equal(t, tally{10, 10, maxStandstill}, got)
	})
}

func TestAFullStoreLeavesSlotsToTheClientsOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := &pool{budget: newBudget(40)}, &pool{budget: newBudget(40)}
		starting, transfers, others := first.budget.slots[Starting], Work{Group: 1, Table: 1}, Work{Group: 1, Table: 2}
		var all sync.WaitGroup
		all.Go(func() {
			time.Sleep(2 * time.Second)
			other := offer(t, starting, first.lineToStart(others), 100, 8*time.Second, brief)
			assert.Zero(t, other.refused)
			assert.Less(t, other.longest, 10*time.Millisecond)
		})
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
			all.Go(func() {
				here, err := starting.take(t.Context(), first.lineToStart(transfers))
				if err != nil {
					t.Error(err)
					return
				}
				defer here.give()
				if second.isCrowded() {
					first.onward.note(transfers.Table)
				}
				if there, err := second.budget.slots[Joining].take(t.Context(), claimant{second, 2}); assert.NoError(t, err) {
					time.Sleep(100 * time.Millisecond)
					there.give()
				}
			})
		}
		all.Wait()

		time.Sleep(onwardFor + time.Millisecond)
		assert.Equal(t, claimant{first, transfers.Group}, first.lineToStart(transfers), "they are held back no longer")
	})
}

func TestBacklogOfAFailoverIsNotShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(1500 * time.Millisecond)
		got := offer(t, newSlots(10), claimant{&pool{}, 1}, 500, 5*time.Second, func() { time.Sleep(time.Until(back)); brief() })
		assert.Zero(t, got.refused)
	})
}

func TestRolesShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlots(10)
		s.limit(12)
		var roles sync.WaitGroup
		for range 4 {
			roles.Go(func() {
				got := offer(t, s, claimant{&pool{}, 0}, 1000, 2*time.Second, func() {
					brief()
					s.mu.Lock()
					defer s.mu.Unlock()
					assert.LessOrEqual(t, s.taken, 12)
				})
				assert.Greater(t, got.served, 550)
			})
		}
		roles.Wait()
		require.Zero(t, s.taken)
	})
}
