package room

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type outcome struct {
	*Share
	err error
}

func ask(ctx context.Context, r *Room, bytes int64, awaited bool) chan outcome {
	got := make(chan outcome, 1)
	go func() {
		s, err := r.Take(ctx, bytes, &Holder{Awaited: awaited})
		got <- outcome{s, err}
	}()
	synctest.Wait()
	return got
}

func TestSharesComeInTurnAndACancelMakesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Room{Size: 10}
		first := <-ask(t.Context(), r, 6, false)
		ctx, cancel := context.WithCancel(t.Context())
		large, small, huge := ask(ctx, r, 6, false), ask(t.Context(), r, 1, false), ask(t.Context(), r, 99, false)
		require.Empty(t, small)
		cancel()
		require.ErrorIs(t, (<-large).err, context.Canceled)
		second := <-small
		first.Release()
		first.Release()
		synctest.Wait()
		require.Empty(t, huge)
		second.Release()
		require.NoError(t, (<-huge).err)
	})
}

func TestOnlyAnAwaitedWaiterThatIsStuckGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Room{Size: 10, Patience: time.Second}
		holder := <-ask(t.Context(), r, 6, false)
		patient, awaited, fitting := ask(t.Context(), r, 6, false), ask(t.Context(), r, 6, true), ask(t.Context(), r, 4, true)
		require.ErrorIs(t, (<-awaited).err, ErrStuck)
		require.NoError(t, (<-fitting).err)
		time.Sleep(time.Hour)
		require.Empty(t, patient)
		holder.Release()
		require.NoError(t, (<-patient).err)
	})
}

func TestSharesThatRestMakeWayUntilTheAnnexIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := &Room{Size: 10, Annex: 20, Patience: 10 * time.Second}, time.Now()
		for rested := range 3 {
			require.NoError(t, (<-ask(t.Context(), r, 10, true)).err)
			require.InDelta(t, rested, time.Since(began).Seconds(), 0.6)
		}
		require.ErrorIs(t, (<-ask(t.Context(), r, 1, true)).err, ErrStuck)
	})
}

func TestABusyHolderIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Room{Size: 10, Patience: time.Second}
		first := <-ask(t.Context(), r, 6, false)
		first.holder.Busy.Store(true)
		second := ask(t.Context(), r, 6, true)
		time.Sleep(time.Hour)
		first.Release()
		require.NoError(t, (<-second).err)
	})
}

func TestALineThatMovesKeepsItsWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Room{Size: 10, Patience: time.Second}
		var line []chan outcome
		for range 20 {
			line = append(line, ask(t.Context(), r, 2, true))
		}
		for _, next := range line {
			got := <-next
			require.NoError(t, got.err)
			time.Sleep(r.Patience * 9 / 10)
			got.Release()
		}
	})
}
