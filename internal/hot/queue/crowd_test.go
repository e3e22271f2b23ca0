package queue

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// serveCrowd has holders, and last a restock, ask for one row at once. Each keeps it for a while. It returns how many are refused,
// the longest that any has waited, and the restock's verdict.
func serveCrowd(holders int, keeps time.Duration) (refused int, longest time.Duration, restock Verdict) {
	q, start, ends := New(), time.Unix(1e9, 0), map[ID]time.Time{}
	for id := range holders + 1 {
		q.Ask(start, ID(id), Request{Want: Hold, Rows: []string{"a", "b"}, Kind: uint32(id / holders)})
	}
	for now, left := start, holders+1; left > 0; now = now.Add(10 * time.Millisecond) {
		for id, end := range ends {
			if now.Equal(end) {
				q.End(now, id)
			}
		}
		actions, _ := q.Advance(now)
		for _, action := range actions {
			a := action.(Answer) //nolint:forcetypeassert // holders need no other
			if left, longest, ends[a.ID] = left-1, now.Sub(start), now.Add(keeps); a.ID == ID(holders) {
				restock = a.Verdict
			} else if a.Verdict == Impatient {
				refused++
			}
		}
	}
	return refused, longest, restock
}

func TestOnlyACrowdThatItsRowsCannotServeIsRefused(t *testing.T) {
	t.Parallel()
	refused, longest, restock := serveCrowd(100, 100*time.Millisecond)
	assert.InDelta(t, 86, refused, 1)
	assert.Less(t, longest, 1500*time.Millisecond)
	assert.Equal(t, Granted, restock)

	refused, _, _ = serveCrowd(100, 10*time.Millisecond)
	assert.Zero(t, refused, "a crowd that fits")
	refused, _, _ = serveCrowd(crowdAt-1, 100*time.Millisecond)
	assert.Zero(t, refused, "too few for a crowd")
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

func TestALastingOverloadIsRefusedQuickly(t *testing.T) {
	t.Parallel()
	s := simulate(*firstSeed, scenario{rates: map[string]int{"holder": 600}, hotRows: 1, slowness: 4, duration: 6 * time.Second})
	require.Empty(t, s.faults)
	var early, late int
	for _, r := range s.results {
		switch came, served := r.asked.Sub(time.Unix(1e9, 0)), r.granted.Unix()-1e9; {
		case came > 4*time.Second && r.took > map[bool]time.Duration{true: 400 * time.Millisecond, false: 100 * time.Millisecond}[r.committed]:
			require.Fail(t, "it has waited too long", "%+v", r)
		case r.committed && served == 1:
			early++
		case r.committed && served == 5:
			late++
		}
	}
	assert.InEpsilon(t, early, late, 0.1, "the row is as busy as with a long line")
}
