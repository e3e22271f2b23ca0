package cut

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoutersWithSimilarCutsRestUntilTheSameMoment(t *testing.T) {
	start := time.Now().Truncate(32 * time.Millisecond)
	for _, took := range []time.Duration{9 * time.Millisecond, 12 * time.Millisecond, 16 * time.Millisecond} {
		end := start.Add(took)
		require.Equal(t, start.Add(32*time.Millisecond), end.Add(usual.restAfter(took, end)))
	}
	for later := time.Duration(0); later < 2*time.Second; later += time.Millisecond {
		require.Less(t, usual.restAfter(time.Hour, start.Add(later)), 2*longestLimit, "a router that was paused does not rest as long")
	}
}
