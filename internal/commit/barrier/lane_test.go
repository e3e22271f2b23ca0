package barrier

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJoinersShareOnlyRoundsThatHaveNotBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finish := make(chan struct{})
		l := &lane[int]{run: func(*int) (pace, error) { <-finish; return pace{}, nil }}
		join := func() *round[int] { return l.join(func(joiners *int) { *joiners++ }) }
		begun := map[*round[int]]bool{}
		for range roundsAtOnce {
			begun[join()] = true
		}
		require.Len(t, begun, roundsAtOnce)

		queued := join()
		require.False(t, begun[queued])
		require.Same(t, queued, join())
		close(finish)
		require.NoError(t, queued.wait(t.Context(), nil, nil))
		require.Equal(t, 2, queued.job)
	})
}

func TestBlockedWaiterBringsTheNextRoundForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pace{unhurried: time.Minute, hurried: time.Second}
		l := &lane[int]{run: func(*int) (pace, error) { return p, nil }}
		took := func(hurry bool) time.Duration {
			synctest.Wait()
			start, r := time.Now(), l.join(func(*int) {})
			if hurry {
				l.hurry(r)
			}
			require.NoError(t, r.wait(t.Context(), nil, nil))
			return time.Since(start)
		}
		require.Zero(t, took(false))
		require.Equal(t, p.unhurried, took(false))
		require.Equal(t, p.hurried, took(true))
	})
}
