package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/timing"
	"cleave/internal/store"
)

func TestSilenceOutlastsAStallButNotAFailover(t *testing.T) {
	begin, primary := time.Now(), &store.Primary{}
	for next, wait := range map[*store.Primary]time.Duration{primary: timing.StallGrace, {}: timing.SilenceLimit} {
		var r roster
		silent := func(p *store.Primary, since, at time.Duration) bool {
			g := &store.Grant{Primary: p, Since: begin.Add(since)}
			return len(r.observe(g, []store.RouterLease{{Router: "r", Beat: 1}}, begin.Add(at), begin.Add(at))) > 0
		}
		require.False(t, silent(primary, 0, 0))
		const back = 5 * time.Second
		require.False(t, silent(next, back, back))
		require.False(t, silent(next, back, back+wait))
		require.True(t, silent(next, back, back+wait+time.Millisecond))
	}
}

// A store whose commits take half a lease breaks every run of leases before the grace is over.
func TestSilenceOutlastsSlowCommits(t *testing.T) {
	var r roster
	at, primary := time.Now(), &store.Primary{}
	for round := range forgivenBreaks + 2 {
		at = at.Add(timing.Lease)
		silent := r.observe(&store.Grant{Primary: primary, Since: at}, []store.RouterLease{{Router: "lost"}, {Router: "live", Beat: int64(round)}}, at, at)
		if round <= forgivenBreaks {
			require.Empty(t, silent)
		} else {
			require.Equal(t, []store.RouterLease{{Router: "lost"}}, silent)
		}
	}
}
