package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// grantsAt returns those that an Advance has granted their rows.
func grantsAt(q *Queue, now time.Time) (granted []ID) {
	actions, _ := q.Advance(now)
	for _, action := range actions {
		if a, ok := action.(Answer); ok && a.Verdict == Granted {
			granted = append(granted, a.ID)
		}
	}
	return granted
}

func TestOnlyTheNextHolderKeepsItsOtherRowsClear(t *testing.T) {
	t.Parallel()
	q, now := New(), time.Unix(1e9, 0)
	for id, rows := range [][]string{{"a"}, {"a", "b"}, {"a", "c"}, {"b"}, {"c"}} {
		q.Ask(now, ID(id), Request{Want: Hold, Rows: rows})
	}
	assert.Equal(t, []ID{0, 4}, grantsAt(q, now))
}

func TestAWrongGuessKeepsARowIdleOnlyForAMoment(t *testing.T) {
	t.Parallel()
	q, now := New(), time.Unix(1e9, 0)
	q.Ask(now, 0, Request{Want: Hold, Rows: []string{"a"}, Likely: []string{"b", "c"}})
	q.Ask(now, 1, Request{Want: Hold, Rows: []string{"b"}})
	assert.Equal(t, []ID{0}, grantsAt(q, now))
	assert.Equal(t, []ID{1}, grantsAt(q, now.Add(likelyFor+1)))
}

func TestMembersYieldToAFarLongerLineOfHolders(t *testing.T) {
	t.Parallel()
	passes := func(holders int) time.Duration {
		q, start := New(), time.Unix(1e9, 0)
		for id := range holders {
			q.Ask(start, ID(id), Request{Want: Hold, Rows: []string{"a"}})
		}
		q.Ask(start, 1000, Request{Want: Commit, Rows: []string{"a"}})
		for now := start; ; now = now.Add(20 * time.Millisecond) {
			granted := grantsAt(q, now)
			if granted == nil {
				return now.Sub(start)
			}
			q.End(now, granted[0])
		}
	}
	assert.Equal(t, 80*time.Millisecond, passes(10))
	assert.Equal(t, 240*time.Millisecond, passes(45))
}
