package hot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEntranceHoldsBackOnlyForALongQueueThatMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := NewEntrance()
		entry := func(beforeFlip bool) time.Duration {
			began := time.Now()
			e.Enter(t.Context(), beforeFlip)
			return time.Since(began)
		}
		var queued []func(bool)
		for range 40 {
			queued = append(queued, e.Queue())
		}
		assert.Zero(t, entry(true), "behind one slow client")
		go func() {
			for _, done := range queued {
				time.Sleep(10 * time.Millisecond)
				done(true)
			}
		}()
		time.Sleep(105 * time.Millisecond)
		assert.Zero(t, entry(false), "a queue of 300 ms")
		assert.InDelta(t, 175, entry(true).Milliseconds(), 10, "until it is short enough for a flip")
		time.Sleep(time.Second)
		assert.Zero(t, entry(true))
	})
}
