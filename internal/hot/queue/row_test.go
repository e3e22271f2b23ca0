package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARowIsLookedAtAnewOnceItsTableHasBeenAway(t *testing.T) {
	q, now := New(), time.Unix(1e9, 0)
	order := func(id ID) Action {
		q.Ask(now, id, Request{Want: Commit, Rows: []string{"row"}, IDs: true})
		actions, _ := q.Advance(now)
		require.Len(t, actions, 1)
		return actions[0]
	}
	require.IsType(t, Scout{}, order(1))
	q.Seen(now, "row", Sighting{Version: 7})
	start, started := order(2).(Start)
	require.True(t, started)
	q.Done(now, start.Batch, Outcome{Decided: true})

	q.Departed("")
	require.IsType(t, Scout{}, order(3))
}
