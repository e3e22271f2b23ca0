package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimelineCountsAnOperationWhenItWasDue(t *testing.T) {
	const second = Time(time.Second)
	timeline := NewTimeline(time.Second,
		&Record{Ops: []Op{{Kind: Checkout, Due: second, End: 4 * second, Outcome: Done}, {Kind: Direct, Outcome: Failed}}},
		&Record{Ops: []Op{{Kind: PointRead, Due: second + 1, End: second + 2, Outcome: Done}, {Kind: Revise, Due: 3 * second, Outcome: Failed}}})
	require.Len(t, timeline, 2)
	require.Equal(t, second, timeline[0].Start)
	require.InDelta(t, 2, timeline[0].All.Goodput, 0)
	require.Equal(t, 3*time.Second, timeline[0].Checkouts.P50)
	require.Equal(t, Never, timeline[1].All.P99)
	require.Zero(t, timeline[1].Checkouts.Goodput)
}
