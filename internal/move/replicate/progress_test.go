package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheEstimateCountsWhatIsWrittenMeanwhile(t *testing.T) {
	// Three minutes take one, which take 20 s, and so on: 90 s in all.
	require.InDelta(t, 60, timeToCatchUp(3*time.Minute, 30*time.Second, 0.5).Seconds(), 0.01)
	require.Positive(t, timeToCatchUp(time.Second, time.Minute, 0.5), "a relay that is losing ground")
}
