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

func TestOverloadIsShedWithinASecondAndSparesOtherGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, role, bystander := newSlots(10, true), &pool{}, make(chan tally)
		go func() { bystander <- offer(t, s, claimant{role, 2}, 50, 10*time.Second, brief) }()
		crowd := offer(t, s, claimant{role, 1}, 3000, 10*time.Second, brief)
		assert.Less(t, crowd.longest, time.Second)
		assert.Greater(t, crowd.served, 9000)
		other := <-bystander
		assert.Zero(t, other.refused)
		assert.LessOrEqual(t, other.longest, 10*time.Millisecond)
		assert.Zero(t, offer(t, s, claimant{role, 1}, 900, time.Second, brief).refused)
	})
}

func TestAFullStoreLeavesSlotsToTheClientsOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, by := newSlots(40, true), newSlots(40, false), claimant{&pool{}, 1}
		first.lines[by] = &line{claimant: by, of: first}
		transfer := func(stay time.Duration) func() {
			return func() {
				if second.admits(by, first.lines[by]) {
					l, err := second.take(t.Context(), by)
					assert.NoError(t, err)
					time.Sleep(stay)
					l.give()
				}
			}
		}
		bystander := make(chan tally)
		go func() {
			time.Sleep(2 * time.Second)
			bystander <- offer(t, first, by, 100, 8*time.Second, brief)
		}()
		offer(t, first, by, 1000, 10*time.Second, transfer(100*time.Millisecond))
		other := <-bystander
		assert.Zero(t, other.refused)
		assert.Less(t, other.longest, 10*time.Millisecond)

		time.Sleep(blameLasts)
		offer(t, first, by, 1000, time.Second, func() {
			assert.True(t, second.admits(by, first.lines[by]), "many at once that keep nobody out")
			transfer(35 * time.Millisecond)()
		})
	})
}

func TestBacklogOfAFailoverIsNotShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(1500 * time.Millisecond)
		got := offer(t, newSlots(10, true), claimant{&pool{}, 1}, 500, 5*time.Second, func() { time.Sleep(time.Until(back)); brief() })
		assert.Zero(t, got.refused)
	})
}

func TestRolesShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlots(10, true)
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
