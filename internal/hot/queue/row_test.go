package queue

import (
	"slices"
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
	require.IsType(t, Inspection{}, order(1))
	q.Seen(now, "row", Sighting{Version: 7})
	start, started := order(2).(Start)
	require.True(t, started)
	q.Done(now, start.Batch, Outcome{Decided: true})

	q.Departed("")
	require.IsType(t, Inspection{}, order(3))
}

func TestABatchGivesWayToAGuestThatWaitsForIt(t *testing.T) {
	q, now, rows := New(), time.Unix(1e9, 0), []string{"first", "second"}
	next := func() Action {
		actions, _ := q.Advance(now)
		require.Len(t, actions, 1)
		return actions[0]
	}
	q.Ask(now, 1, Request{Want: Commit, Rows: rows})
	require.IsType(t, Inspection{}, next())
	for _, row := range rows {
		q.Seen(now, row, Sighting{Version: 7})
	}
	start, _ := next().(Start)
	q.Ask(now, 2, Request{Want: Hold, Rows: rows[:1], Guest: true})
	require.Equal(t, Answer{ID: 2, Lockers: []uint32{0}}, next())
	q.Ready(now, start.Batch)

	q.Ask(now, 2, Request{Want: Hold, Rows: rows[1:], Guest: true, Unreported: true, Further: true})
	now = now.Add(leastStay / 4)
	require.Equal(t, Turn{Batch: start.Batch}, next())
	q.Done(now, start.Batch, Outcome{})
	require.Equal(t, Answer{ID: 2}, next())
}

func TestALaneHasFewerBatchesOnlyAmongGuests(t *testing.T) {
	q, now, rows := New(), time.Unix(1e9, 0), []string{"row"}
	q.Ask(now, 1, Request{Want: Commit, Rows: rows})
	q.Advance(now)
	q.Seen(now, "row", Sighting{Version: 7})
	actions, _ := q.Advance(now)
	start, _ := actions[0].(Start)
	q.Ask(now, 2, Request{Want: Hold, Rows: rows, Guest: true})
	q.Advance(now)
	require.Equal(t, maxDepth, start.lane.depth(now))

	q.Ready(now, start.Batch)
	require.Equal(t, 1, start.lane.depth(now))
	require.Equal(t, maxDepth, start.lane.depth(now.Add(leastStay)))
}

func TestATicketMissesNoBatchForAnothersLook(t *testing.T) {
	q, now, rows := New(), time.Unix(1e9, 0), []string{"row"}
	q.Ask(now, 1, Request{Want: Ticket, Rows: rows, IDs: true})
	q.Advance(now)
	q.Seen(now, "row", Sighting{Version: 7})
	q.Advance(now)

	now = now.Add(time.Millisecond)
	q.Ask(now, 2, Request{Want: Free, Rows: rows, Taken: true})
	actions, _ := q.Advance(now)
	require.IsType(t, Inspection{}, actions[0])
	q.Ask(now, 1, Request{Want: Commit, Rows: rows, Ticketed: true})
	actions, _ = q.Advance(now)
	require.Len(t, actions, 1)
	start, started := actions[0].(Start)
	require.True(t, started)

	isTurn := func(a Action) bool { turn, is := a.(Turn); return is && turn.Go }
	q.Ready(now, start.Batch)
	actions, _ = q.Advance(now)
	require.False(t, slices.ContainsFunc(actions, isTurn), "it would meet the look's lock")
	q.Seen(now, "row", Sighting{Version: 7})
	actions, _ = q.Advance(now)
	require.True(t, slices.ContainsFunc(actions, isTurn))
}

func TestAGuestWaitsInTheStoreForTheBatchAhead(t *testing.T) {
	q, now, rows := New(), time.Unix(1e9, 0), []string{"row"}
	q.Ask(now, 1, Request{Want: Commit, Rows: rows})
	q.Advance(now)
	q.Seen(now, "row", Sighting{Version: 7})
	actions, _ := q.Advance(now)
	start, _ := actions[0].(Start)
	start.Baton = 42
	q.Ready(now, start.Batch)
	q.Advance(now)

	q.Ask(now, 2, Request{Want: Hold, Rows: rows, Guest: true})
	actions, _ = q.Advance(now)
	require.Equal(t, []Action{Answer{ID: 2, Batons: []int64{42}, Lockers: []uint32{0}}}, actions)
	require.Same(t, start.Batch, q.Ahead(2))
	q.Done(now, start.Batch, Outcome{Decided: true})
	require.Nil(t, q.Ahead(2))
}
