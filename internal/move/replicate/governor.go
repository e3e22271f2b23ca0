package replicate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// The governor sets how much bulk work may run, with nothing to tune. It times tiny replicated commits in the stores
// that have clients, which meet the same queues for CPU, log and disk as theirs do. Now and then it holds the work back,
// to learn how long such a commit takes without it.
const (
	probeEvery  = 5 * time.Millisecond
	probeWindow = 300 * time.Millisecond
	quietEvery  = 10 * time.Second
	tolerance   = 1.3                    // how much slower than quiet a commit may be
	noise       = 300 * time.Microsecond // on top of that
	lagLimit    = time.Second            // the relay comes first
	leastShare  = 0.1                    // so that the work always ends
	mostShare   = 2                      // a commit is slow only once the CPUs are full, and by then clients have queued
)

// reading is what the governor saw in one window.
type reading struct {
	quiet, loaded time.Duration // the slow end of the probes' times
	lag           time.Duration
}

// nextShare backs off fast and returns slowly.
func nextShare(share float64, workers int, r reading) float64 {
	if r.lag > lagLimit || float64(r.loaded-noise) > tolerance*float64(r.quiet) {
		return max(share/2, leastShare)
	}
	return min(share+min(share/2, 0.5), float64(workers))
}

// govern adjusts a throttle until stop is called.
func (st *Stream) govern(ctx context.Context, t *throttle) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var governing sync.WaitGroup
	governing.Go(func() {
		var r reading
		var quietAt time.Time
		for share := 1.0; ctx.Err() == nil; {
			pools := st.storesWithClients(ctx)
			if len(pools) == 0 {
				t.setShare(float64(st.options.Workers), false)
				sleep.For(ctx, probeWindow)
				continue
			}
			if time.Since(quietAt) > quietEvery {
				t.setShare(0, true)
				for start := time.Now(); !t.idle() && time.Since(start) < time.Second; {
					time.Sleep(probeEvery)
				}
				if t.idle() || r.quiet == 0 { // an index build cannot be held back
					r.quiet = probe(ctx, pools)
				}
				quietAt = time.Now()
			}
			t.setShare(share, true)
			if r.loaded, r.lag = probe(ctx, pools), st.meter.read().Lag; t.isPaused() {
				continue
			}
			share = nextShare(share, min(st.options.Workers, mostShare), r)
		}
	})
	return func() { cancel(); governing.Wait() }
}

// storesWithClients finds the stores that serve an application. A target that owns nothing serves none.
func (st *Stream) storesWithClients(ctx context.Context) (pools []*pgxpool.Pool) {
	for _, s := range []*store.Store{st.source, st.target} {
		if g := s.Last(); hasClients(ctx, g) {
			pools = append(pools, g.Pool)
		}
	}
	return pools
}

func hasClients(ctx context.Context, g *store.Grant) (busy bool) {
	return g.Valid() && g.Pool.QueryRow(ctx, `
		SELECT EXISTS (
			SELECT FROM pg_stat_activity
			WHERE backend_type = 'client backend' AND application_name <> 'cleave' AND application_name NOT LIKE 'cleave %'
				AND (state = 'active' OR state_change > now() - interval '1 second'))
		AND (EXISTS (SELECT FROM cleave.authority WHERE state <> 'follower') OR (SELECT first FROM cleave.meta))`).Scan(&busy) == nil && busy
}

// probe returns the 90th percentile of the time to commit in each store in turn.
func probe(ctx context.Context, pools []*pgxpool.Pool) time.Duration {
	var times []time.Duration
	for start := time.Now(); time.Since(start) < probeWindow && ctx.Err() == nil || len(times) == 0; time.Sleep(probeEvery) {
		began := time.Now()
		for _, pool := range pools {
			_ = store.Sync(ctx, pool) // a failure is the session's to notice
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	return times[len(times)*9/10]
}
