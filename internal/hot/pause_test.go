package hot

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/sleep"
)

func TestASchemaChangeWaitsForAnIdleTransactionOnlyOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		coordinator, here, there := NewPause(), NewPause(), NewPause()
		for name, router := range map[string]*Pause{"here": here, "there": there} {
			go func() {
				for sleep.For(ctx, pausedEvery) {
					r := router.report(name)
					r.at = time.Now()
					router.hear(coordinator.gather(r), true)
				}
			}()
		}
		change := func() float64 {
			time.Sleep(newsEvery)
			require.False(t, there.On())
			start := time.Now()
			defer here.Begin(ctx)()
			require.True(t, there.On())
			return time.Since(start).Seconds()
		}
		time.AfterFunc(newsEvery+time.Second/2, there.Enter())
		require.InDelta(t, 0.5, change(), 0.05, "a transaction that ends")
		there.Enter()
		require.InDelta(t, drainLimit.Seconds(), change(), 0.05, "one that stays open")
		require.InDelta(t, 0, change(), 0.05, "the same again")
	})
}
