package combine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/combine"
)

func TestJoinersShareOnlyRoundsThatHaveNotBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finish := make(chan struct{})
		l := &combine.Lane[int]{Width: 5, Run: func(*int) (combine.Pace, error) { <-finish; return combine.Pace{}, nil }}
		join := func() *combine.Round[int] {
			defer synctest.Wait()
			return l.Join(func(joiners *int) { *joiners++ })
		}
		begun := map[*combine.Round[int]]bool{}
		for range l.Width {
			begun[join()] = true
		}
		require.Len(t, begun, l.Width)

		queued := join()
		require.False(t, begun[queued])
		require.Same(t, queued, join())
		close(finish)
		<-queued.Done
		require.NoError(t, queued.Err)
		require.Equal(t, 2, queued.Job)
	})
}

func TestBlockedWaiterBringsTheNextRoundForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := combine.Pace{Unhurried: time.Minute, Hurried: time.Second}
		l := &combine.Lane[int]{Width: 5, Run: func(*int) (combine.Pace, error) { return p, nil }}
		took := func(hurry bool) time.Duration {
			synctest.Wait()
			start, r := time.Now(), l.Join(func(*int) {})
			if hurry {
				l.Hurry(r)
			}
			<-r.Done
			require.NoError(t, r.Err)
			return time.Since(start)
		}
		require.Zero(t, took(false))
		require.Equal(t, p.Unhurried, took(false))
		require.Equal(t, p.Hurried, took(true))
	})
}
