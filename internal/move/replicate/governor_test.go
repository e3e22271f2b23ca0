package replicate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/sleep"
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

// restAfter runs one chunk at the least share, and returns how long the next one waits while each window gives the share anew.
func restAfter(t *testing.T, chunk time.Duration, window func(*pace)) (rest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		th, p := newThrottle(), pace{share: leastShare}
		th.setShare(p.share, true)
		done, err := th.admit(t.Context())
		require.NoError(t, err)
		time.Sleep(chunk)
		done(1)
		go func() {
			for sleep.For(t.Context(), probeWindow) {
				window(&p)
				th.setShare(p.share, true)
			}
		}()
		began := time.Now()
		_, err = th.admit(t.Context())
		require.NoError(t, err)
		rest = time.Since(began)
	})
	return rest
}

func TestARestFollowsTheShare(t *testing.T) {
	steady, clientsLeave := func(*pace) {}, func(p *pace) { p.share = 8 }
	require.Equal(t, 90*time.Second, restAfter(t, 10*time.Second, steady).Round(time.Millisecond))
	require.Equal(t, probeWindow, restAfter(t, 10*time.Second, clientsLeave))
	require.Less(t, restAfter(t, time.Hour, (*pace).rested), 120*probeWindow, "a chunk that was held up")
	for chunk, least := range map[time.Duration]time.Duration{100 * time.Millisecond: 800 * time.Millisecond, time.Second: 5 * time.Second, 3 * time.Second: 10 * time.Second} {
		require.Greater(t, restAfter(t, chunk, (*pace).rested), least, "slow chunks still give way")
	}
	quietAndBack := func(p *pace) { p.share = leastShare - p.share }
	require.Equal(t, 9*time.Second, restAfter(t, time.Second, quietAndBack).Round(time.Second), "a quiet window neither ends a rest nor stretches it")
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

func TestClientsThatWaitForPagesSlowTheWork(t *testing.T) {
	usual := commits{time.Millisecond, time.Millisecond}
	var known readers
	excess := func(quiet, loaded float64) float64 {
		return reading{quiet: usual, loaded: usual, usualReaders: known.quiet(quiet), readers: loaded}.excess()
	}
	require.Less(t, excess(4, 6), 1.0)
	require.Greater(t, excess(4, 20), 2.0)
	for range 6 {
		require.Greater(t, excess(100, 100), 2.0, "clients that are behind queue in a quiet window too")
	}
	for range 30 {
		excess(100, 100)
	}
	require.Less(t, excess(100, 100), 1.0, "a load that has risen for good")
}

func TestKeysAreReadAgainInSlicesOfAboutOneLength(t *testing.T) {
	var r replayed
	r.note(firstReplayKeys, time.Millisecond, replayTime)
	require.Equal(t, 4*firstReplayKeys, r.inTime)
	r.note(2000, 10*replayTime, replayTime)
	require.InDelta(t, 200, r.inTime, 1)
	r.note(200, time.Hour, replayTime)
	require.Equal(t, leastReplayKeys, r.inTime)
}
