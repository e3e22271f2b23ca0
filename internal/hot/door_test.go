package hot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/timing"
)

func TestDoorClosesOnlyOnAStandingBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Door
		backlogFor := func(length time.Duration) {
			for start := time.Now(); time.Since(start) < length; time.Sleep(10 * time.Millisecond) {
				d.Note(true)
			}
		}
		for range 100 {
			require.True(t, d.Enter())
		}
		backlogFor(2 * time.Second)
		d.Note(false)
		backlogFor(2 * time.Second)
		require.True(t, d.Enter(), "a failover leaves a backlog too")

		backlogFor(2 * time.Second)
		require.False(t, d.Enter())
		for range 20 {
			d.Leave()
		}
		require.True(t, d.Enter())

		time.Sleep(2 * calmFor)
		d.Note(false)
		for range 1000 {
			require.True(t, d.Enter())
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
			require.True(t, d.Enter())
		}
	})
}

func TestATrickleThatPilesUpIsNoCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Door
		enter := func(every time.Duration) {
			for range 20 {
				time.Sleep(every)
				d.Enter()
			}
		}
		enter(30 * time.Millisecond)
		require.False(t, d.Crowded(8))
		enter(time.Millisecond)
		require.True(t, d.Crowded(8))
		require.False(t, d.Crowded(40))
	})
}
