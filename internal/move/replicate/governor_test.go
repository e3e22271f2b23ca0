package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheShareSettlesJustBelowWhatHurts(t *testing.T) {
	const ms = time.Millisecond
	quiet, queued, stalled, flushed := commits{2 * ms, 3 * ms}, commits{4 * ms, 6 * ms}, commits{2 * ms, 200 * ms}, commits{2 * ms, 12 * ms}
	settle := func(harmlessUpTo float64, harm commits, lag time.Duration) (least, most float64) {
		p, least := pace{share: 1}, 8.0
		for round := range 100 {
			r := reading{quiet: quiet, loaded: quiet, lag: lag}
			if p.share > harmlessUpTo {
				r.loaded = harm
			}
			if p.adjust(8, r); round > 50 {
				least, most = min(least, p.share), max(most, p.share)
			}
		}
		return least, most
	}
	for name, c := range map[string]struct {
		harmlessUpTo float64
		harm         commits
		lag          time.Duration
		least, most  float64
	}{
		"room to spare":          {100, queued, 0, 8, 8},
		"a few wait for a flush": {0, flushed, 0, 8, 8},
		"a few stall":            {4, stalled, 0, 2, 4.5},
		"room for four":          {4, queued, 0, 2, 4.5},
		"no room":                {0, queued, 0, leastShare, leastShare},
		"the relay behind":       {100, queued, 2 * lagLimit, leastShare, leastShare},
	} {
		least, most := settle(c.harmlessUpTo, c.harm, c.lag)
		require.GreaterOrEqual(t, least, c.least, name)
		require.LessOrEqual(t, most, c.most, name)
	}
}

func TestOnlyTheCoresThatAStoreMayUseAreSpare(t *testing.T) {
	const (
		before = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 0 0 0 0 0 0 0 0 0 0\ncpu1 5 0 0 5 0 0 0 0 0 0\ncpu32 5 0 0 5 0 0 0 0 0 0\nintr 1\n"
		after  = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 0 0 0 100 0 0 0 0 0 0\ncpu1 65 0 20 5 0 0 0 20 0 0\ncpu32 5 0 0 95 10 0 0 0 0 0\nintr 1\n"
	)
	for mask, want := range map[string]float64{"00000001,00000002": 0.5, "2": -0.25} {
		spare, known := parseTicks(after, mask).spareSince(parseTicks(before, mask))
		require.True(t, known)
		require.InDelta(t, want, spare, 1e-9, mask)
	}
	_, known := parseTicks("", "").spareSince(parseTicks("", ""))
	require.False(t, known)
}
