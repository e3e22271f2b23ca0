package traffic

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// A rate adds up all routers' counts, so one that kept a busy pattern's count back would make it too low.
func TestTheBusiestPatternsAreSavedAtEveryTick(t *testing.T) {
	r := NewRecorder()
	const patterns, ticks = maxPerTick + 20, 2
	saved := map[string]int64{}
	for tick := range ticks {
		for i := range patterns {
			for range i + 1 {
				r.count(key{application: strconv.Itoa(i)}, func() Pattern { return Pattern{} })
			}
		}
		due := r.counts.Load().due(false)
		require.Len(t, due, []int{patterns, maxPerTick}[tick])
		for _, d := range due {
			saved[d.Application] += d.count
		}
	}
	require.EqualValues(t, ticks*patterns, saved[strconv.Itoa(patterns-1)])

	for _, d := range r.counts.Load().due(true) {
		saved[d.Application] += d.count
	}
	for i := range patterns {
		require.EqualValues(t, ticks*(i+1), saved[strconv.Itoa(i)], "each use is saved exactly once")
	}
}
