package hot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOthersYieldOnlyToABacklogAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := Backlog{Few: 8}
		yielded := func() time.Duration {
			start := time.Now()
			b.Yield(t.Context())
			return time.Since(start)
		}
		b.Add(8)
		assert.Zero(t, yielded())
		b.Add(1)
		assert.InDelta(t, longestYield+followOver/2, yielded(), float64(followOver/2), "the backlog may be waiting for it")
		assert.Zero(t, yielded())
		b.Add(1)
		b.Add(-6)
		assert.Zero(t, yielded())
	})
}
