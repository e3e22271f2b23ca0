package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
