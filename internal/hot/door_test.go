package hot

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/timing"
)

// enters does not wait.
func enters(d *Door) bool {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return d.Await(ctx, false) == nil
}

func TestDoorClosesOnlyOnAStandingBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Door
		backlogFor := func(length time.Duration) {
			for start := time.Now(); time.Since(start) < length; time.Sleep(10 * time.Millisecond) {
				d.Note(true)
			}
		}
		for range 100 {
			require.True(t, enters(&d))
		}
		backlogFor(2 * time.Second)
		d.Note(false)
		backlogFor(2 * time.Second)
		require.True(t, enters(&d), "a failover leaves a backlog too")

		backlogFor(2 * time.Second)
		require.False(t, enters(&d))
		for range 20 {
			d.Leave()
		}
		require.True(t, enters(&d))

		time.Sleep(2 * calmFor)
		d.Note(false)
		for range 1000 {
			require.True(t, enters(&d))
		}
	})
}

func TestDoorForgetsTheBacklogOfAnEarlierRush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Door
		for range 2 {
			d.Note(true)
			time.Sleep(2 * timing.OverloadAfter)
		}
		d.Note(true)
		for range 1000 {
			require.True(t, enters(&d))
		}
	})
}

func TestATrickleThatPilesUpIsNoCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Door
		enter := func(every time.Duration) {
			for range 20 {
				time.Sleep(every)
				enters(&d)
			}
		}
		enter(30 * time.Millisecond)
		require.False(t, d.Crowded(8))
		enter(time.Millisecond)
		require.True(t, d.Crowded(8))
		require.False(t, d.Crowded(40))
	})
}

// sale offers orders to a door, behind which 2,000 a second are served after a first stall. It returns how many found it closed, and the
// longest wait in its second half.
func sale(perSecond int, stall time.Duration) (refused int, longest time.Duration) {
	var d Door
	var queue []time.Time
	for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		for range perSecond / 100 {
			if !enters(&d) {
				refused++
				continue
			}
			d.Waiting(1)
			queue = append(queue, time.Now())
		}
		for n := 0; n < 20 && len(queue) > 0 && time.Since(start) >= stall; n, queue = n+1, queue[1:] {
			d.Waiting(-1)
			if d.Leave(); time.Since(start) > 5*time.Second {
				longest = max(longest, time.Since(queue[0]))
			}
		}
	}
	return refused, longest
}

func TestDoorKeepsOutAFloodButNotTheBacklogOfAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refused, longest := sale(6000, 0)
		require.InDelta(t, 40_000, refused, 1000)
		require.Less(t, longest, 500*time.Millisecond)
		refused, _ = sale(1400, 1500*time.Millisecond)
		require.Zero(t, refused)
	})
}

func TestThoseWhomAQuotaKeepsOutGetInByTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, entered := &Quota{Most: 2}, make(chan int, 5)
		q.Served(200 * time.Millisecond)
		for n := range 5 {
			go func() {
				if q.Await(t.Context()) == nil {
					entered <- n
				}
			}()
			synctest.Wait()
		}
		require.Len(t, entered, 2)
		q.Leave()
		synctest.Wait()
		require.Equal(t, []int{0, 1, 2}, []int{<-entered, <-entered, <-entered})
		require.Empty(t, entered)
		time.Sleep(2 * time.Second)
		require.Len(t, entered, 2, "the line no longer moves")
	})
}
