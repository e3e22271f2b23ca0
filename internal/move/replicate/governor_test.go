package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheShareSettlesJustBelowWhatHurts(t *testing.T) {
	settle := func(harmlessUpTo float64, lag time.Duration) (least, most float64) {
		share, least := 1.0, 8.0
		for round := range 100 {
			r := reading{quiet: 2 * time.Millisecond, loaded: 2 * time.Millisecond, lag: lag}
			if share > harmlessUpTo {
				r.loaded *= 2
			}
			if share = nextShare(share, 8, r); round > 50 {
				least, most = min(least, share), max(most, share)
			}
		}
		return least, most
	}
	for name, c := range map[string]struct {
		harmlessUpTo float64
		lag          time.Duration
		least, most  float64
	}{
		"room to spare":    {100, 0, 8, 8},
		"room for four":    {4, 0, 2, 4.5},
		"no room":          {0, 0, leastShare, leastShare},
		"the relay behind": {100, 2 * lagLimit, leastShare, leastShare},
	} {
		least, most := settle(c.harmlessUpTo, c.lag)
		require.GreaterOrEqual(t, least, c.least, name)
		require.LessOrEqual(t, most, c.most, name)
	}
}
