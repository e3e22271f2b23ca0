package hot

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhichStatementsLeadToAHotRow(t *testing.T) {
	const rushAt = 8
	heat := NewHeat(1)
	meet(heat, "row", crowdAt+1)
	for name, c := range map[string]struct {
		precedes []string
		underWay int
		leads    bool
	}{
		"one that is new":                     {nil, rushAt - 1, false},
		"a rush of one that is new":           {nil, rushAt, true},
		"a rush of one that leads nowhere":    {[]string{""}, rushAt, false},
		"one that leads to a cold table":      {[]string{"users"}, 1, false},
		"a rush of such":                      {[]string{"users"}, rushAt, true},
		"one that has led to a hot table too": {[]string{"", "users", "stock", ""}, 0, true},
	} {
		var h Habit
		for _, table := range c.precedes {
			h.Precedes(table)
		}
		for range c.underWay + 1 {
			h.Enter()
		}
		h.Leave()
		require.Equal(t, c.leads, h.Leads(heat, rushAt), name)
	}
}

func TestAHabitExpectsTheMostOfLate(t *testing.T) {
	var h Habit
	const orders, lines = "orders", "lines"
	usual := Sequel{Draws: map[string]int{orders: 1, lines: 2}}
	h.Learn(Sequel{Draws: map[string]int{lines: 64}})
	for range habitPeriod {
		h.Learn(usual)
	}
	require.Equal(t, Sequel{Draws: map[string]int{orders: 1, lines: 64}}, h.Expect())
	for range habitPeriod {
		h.Learn(usual)
	}
	clear(h.Expect().Draws) // they are the caller's own
	require.Equal(t, usual, h.Expect())
}

func TestOthersWaitAWhileForThePioneer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h Habit
		wait := func() time.Duration {
			start := time.Now()
			h.Await(t.Context(), func() bool { return false })
			return time.Since(start)
		}
		require.Zero(t, wait())
		require.Equal(t, pioneerWait, wait())
		time.AfterFunc(time.Millisecond, func() { h.Learn(Sequel{}) })
		require.Equal(t, time.Millisecond, wait())
		require.Zero(t, wait())
	})
}

func TestARushGivesUpOnASlowPioneerAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h Habit
		var came, guessed atomic.Int32
		for range 101 {
			go func() {
				if came.Add(1); h.Await(t.Context(), func() bool { return came.Load() > 12 }) {
					guessed.Add(1)
				}
			}()
			synctest.Wait()
		}
		time.Sleep(rushWait - time.Millisecond)
		require.EqualValues(t, 1, guessed.Load(), "the first to wait came before it was a rush")
		time.Sleep(2*doublesEvery + 2*time.Millisecond)
		require.EqualValues(t, 1+4, guessed.Load())
		h.Learn(Sequel{})
		synctest.Wait()
		require.EqualValues(t, 1+4, guessed.Load())
	})
}

func TestAKindThatWastesItsTicketsGetsFew(t *testing.T) {
	var h Habit
	granted := func() (n int) {
		for range 4 * probeEvery {
			if !h.ShunsTicket() {
				n++
			}
		}
		return n
	}
	for range 100 {
		h.Spent(false)
	}
	h.Spent(true)
	require.Equal(t, 4*probeEvery, granted(), "one odd transaction changes nothing for the others")
	for range 5 {
		h.Spent(true)
	}
	require.Equal(t, 4, granted())
	for range 5 {
		h.Spent(false)
	}
	require.Equal(t, 4*probeEvery, granted())
}

func TestATicketIsInDoubtUntilItsKindHasKeptOne(t *testing.T) {
	var h Habit
	h.Learn(Sequel{})
	require.True(t, h.MayWasteTicket(false))
	h.Learn(Sequel{Ticketed: true})
	require.False(t, h.MayWasteTicket(false))
	h.Spent(true)
	require.True(t, h.MayWasteTicket(false))
}
