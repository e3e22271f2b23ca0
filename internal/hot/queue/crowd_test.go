package queue

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// rush is clients that each lock one row again and again, and keep it for a while.
type rush struct {
	*Queue
	t       *testing.T
	now     time.Time
	keeps   time.Duration
	flips   bool // they ask for Entry
	last    ID
	rows    map[ID]string
	asked   map[ID]time.Time // for the row
	ends    map[ID]time.Time
	served  map[string]int
	longest time.Duration // of the waits for a row that have ended
}

func newRush(t *testing.T, keeps time.Duration, rows map[string]int) *rush {
	c := &rush{Queue: New(), t: t, now: time.Unix(1e9, 0), keeps: keeps, rows: map[ID]string{}, asked: map[ID]time.Time{}, ends: map[ID]time.Time{}}
	for row, clients := range rows {
		for range clients {
			c.begin(row)
		}
	}
	return c
}

func (c *rush) begin(row string) {
	c.last++
	if c.rows[c.last] = row; c.flips {
		c.Ask(c.now, c.last, Request{Want: Entry})
	} else {
		c.hold(c.last)
	}
}

func (c *rush) hold(id ID) {
	c.asked[id] = c.now
	c.Ask(c.now, id, Request{Want: Hold, Rows: []string{c.rows[id]}, Moving: true})
}

func (c *rush) run(length time.Duration) {
	c.served, c.longest = map[string]int{}, 0
	for end := c.now.Add(length); c.now.Before(end); c.now = c.now.Add(time.Millisecond) {
		for _, id := range slices.Sorted(maps.Keys(c.ends)) {
			if c.now.Equal(c.ends[id]) {
				delete(c.ends, id)
				c.End(c.now, id)
				c.served[c.rows[id]]++
				c.begin(c.rows[id])
			}
		}
		actions, _ := c.Advance(c.now)
		for _, action := range actions {
			a := action.(Answer) //nolint:forcetypeassert // holders need no other
			require.Equal(c.t, Granted, a.Verdict)
			if asked, holds := c.asked[a.ID]; holds {
				c.longest, c.ends[a.ID] = max(c.longest, c.now.Sub(asked)), c.now.Add(c.keeps)
			} else {
				c.hold(a.ID)
			}
		}
	}
}

func TestALineThatMovesKeepsItsWaiters(t *testing.T) {
	t.Parallel()
	c := newRush(t, 100*time.Millisecond, map[string]int{"hot": 150, "quiet": 2})
	c.run(20 * time.Second)
	assert.InDelta(t, 15, c.longest.Seconds(), 0.5)
	assert.InDelta(t, 198, c.served["hot"], 2)
	assert.InDelta(t, 198, c.served["quiet"], 2)
}

// Those who give up on a claim, like those who pass a ticket, fail its transaction.
func TestOthersWaitForOneThatIsInALineThatMoves(t *testing.T) {
	t.Parallel()
	const waiter, rival = 1 << 20, 1<<20 + 1
	c := newRush(t, 100*time.Millisecond, map[string]int{"hot": 100})
	c.rows[waiter] = "hot"
	c.Ask(c.now, waiter, Request{Want: Claim, Rows: []string{"key"}})
	c.run(time.Millisecond)
	c.Ask(c.now, rival, Request{Want: Claim, Rows: []string{"key"}, Late: true})
	c.run(5 * time.Second)
}

func TestALineGetsShortAheadOfAFlipAndItsRowStaysBusy(t *testing.T) {
	t.Parallel()
	for _, keeps := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond} {
		c := newRush(t, keeps, map[string]int{"hot": 100})
		c.run(6 * time.Second)
		require.Greater(t, c.longest, 450*time.Millisecond)
		before := c.served["hot"]
		c.flips = true
		c.run(6 * time.Second)
		c.run(6 * time.Second)
		assert.Less(t, c.longest, 250*time.Millisecond, keeps)
		assert.InEpsilon(t, before, c.served["hot"], 0.03, keeps)
	}
}

func TestWhoPassesTheEntrance(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		r      Request
		stalls bool // the line, behind one client
		over   bool // the flip
		passes bool
	}{
		"any holder":             {},
		"one for the same row":   {r: Request{Rows: []string{"hot"}}},
		"one for another row":    {r: Request{Rows: []string{"quiet"}}, passes: true},
		"one that has a timeout": {r: Request{Limit: time.Second}, passes: true},
		"all, after the flip":    {over: true, passes: true},
		"all, if nothing moves":  {stalls: true, passes: true},
	} {
		c := newRush(t, 100*time.Millisecond, map[string]int{"hot": 100})
		if c.run(time.Second); want.stalls {
			c.keeps = time.Hour
		}
		c.FlipIsNear = func() bool { return !want.over }
		const id = 1 << 20
		want.r.Want = Entry
		c.Ask(c.now, id, want.r)
		c.run(2 * time.Second)
		assert.Equal(t, want.passes, !c.asked[id].IsZero(), name)
	}
}

// grantedWithin has a holder that others may be waiting for ask for rows a and b. Meanwhile is called every millisecond.
func grantedWithin(q *Queue, limit time.Duration, meanwhile func(now time.Time, actions []Action)) bool {
	const id = 1000
	start := time.Unix(1e9, 0)
	for now := start; now.Sub(start) < limit; now = now.Add(time.Millisecond) {
		if now.Sub(start) == 100*time.Millisecond {
			q.Ask(now, id, Request{Want: Hold, Rows: []string{"a", "b"}, Reader: true})
		}
		actions, _ := q.Advance(now)
		if slices.ContainsFunc(actions, func(action Action) bool { a, ok := action.(Answer); return ok && a.ID == id && a.Verdict == Granted }) {
			return true
		}
		meanwhile(now, actions)
	}
	return false
}

func TestAHolderOfTwoRowsGetsToTheStoresDeadlockDetector(t *testing.T) {
	t.Parallel()
	t.Run("while inspections wait in turn behind table locks", func(t *testing.T) {
		q, ticks, fails := New(), 0, map[string]time.Time{}
		assert.True(t, grantedWithin(q, time.Second, func(now time.Time, actions []Action) {
			if ticks++; ticks == 1 || ticks == 25 {
				q.Ask(now, ID(ticks), Request{Want: Commit, Rows: []string{map[int]string{1: "a", 25: "b"}[ticks]}})
			}
			for _, action := range actions {
				if inspection, ok := action.(Inspection); ok {
					fails[inspection.Rows[0]] = now.Add(50 * time.Millisecond)
				}
			}
			for row, at := range fails {
				if at.Equal(now) {
					q.Unseen(now, row)
				}
			}
		}))
	})
	t.Run("while its other row keeps changing hands", func(t *testing.T) {
		q, last := New(), ID(0)
		assert.True(t, grantedWithin(q, 2*time.Second, func(now time.Time, _ []Action) {
			if last == 0 {
				q.Ask(now, 999, Request{Want: Hold, Rows: []string{"a"}})
			}
			q.End(now, 2000+last)
			last++
			q.Ask(now, 2000+last, Request{Want: Hold, Rows: []string{"b"}})
		}))
	})
}
