package combine_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/combine"
)

func TestEveryItemRunsOnceAndRunsAreShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const width, callers = 2, 100
		q := combine.Queue[*int]{Width: width}
		var running, runs atomic.Int32
		var all sync.WaitGroup
		for i := range callers {
			all.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				times := 0
				q.Do(&times, func(items []*int) {
					assert.LessOrEqual(t, running.Add(1), int32(width))
					time.Sleep(20 * time.Millisecond)
					for _, item := range items {
						*item++
					}
					runs.Add(1)
					running.Add(-1)
				})
				assert.Equal(t, 1, times)
			})
		}
		all.Wait()
		require.True(t, q.Idle())
		require.LessOrEqual(t, runs.Load(), int32(width*(callers/20+1)))
	})
}

func TestAPanicReachesAllWhoSharedTheRunAndFreesItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := combine.Queue[int]{Width: 1}
		var all sync.WaitGroup
		all.Go(func() { q.Do(0, func([]int) { time.Sleep(time.Second) }) })
		synctest.Wait()
		for range 3 {
			all.Go(func() { assert.Panics(t, func() { q.Do(0, func([]int) { panic("a bug") }) }) })
		}
		all.Wait()
		require.True(t, q.Idle())
		q.Do(7, func(items []int) { require.Equal(t, []int{7}, items) })
	})
}

func TestAPacedCallerWaitsForCompanyUnlessThatHurries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, start := combine.Queue[int]{Width: 2}, time.Now()
		runs := map[time.Duration][]int{}
		var all sync.WaitGroup
		for at, gap := range map[int]time.Duration{0: 10, 1: 10, 2: 10, 11: 10, 12: 0} {
			all.Go(func() {
				time.Sleep(time.Duration(at))
				q.DoPaced(at, gap, func(items []int) { runs[time.Since(start)] = items })
			})
		}
		all.Wait()
		assert.Equal(t, map[time.Duration][]int{0: {0}, 10: {1, 2}, 12: {11, 12}}, runs)
	})
}
