package replicate

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// The governor sets how much bulk work may run, with nothing to tune. It times tiny replicated commits in the stores
// that have clients, which meet the same queues for log and disk as theirs do. Now and then it holds the work back,
// to learn how long such a commit takes without it. A commit is slow only once the cores are full, and by then clients
// have queued, so it also counts those stores' idle cores. A few commits wait for a chunk's flush at any pace that would
// ever end the work, so that much is allowed to the slow ones. See journal/big-table.md.
//
// A commit reads nothing, so it also counts the clients that are waiting for a page. See journal/one-gate.md.
const (
	probeEvery  = 5 * time.Millisecond
	probeWindow = 200 * time.Millisecond
	quietEvery  = 10 * time.Second
	tolerance   = 1.5                    // how much slower than quiet a commit may be
	noise       = 900 * time.Microsecond // on top of that
	oneFlush    = 10 * time.Millisecond  // and on top of both, for the slow ones
	moreReaders = 2                      // clients that may wait for a page, on top of the tolerance
	readersGain = 1.1                    // of their usual number, from one quiet window to the next
	lagLimit    = time.Second            // the relay comes first
	keptIdle    = 0.25                   // of a store's cores
	leastShare  = 0.1                    // so that the work always ends
	restGain    = 1.02                   // of the share, in each window of a rest
	blindShare  = 2                      // where idle cores cannot be counted
)

// reading is what the governor saw in one window.
type reading struct {
	quiet, loaded commits
	lag           time.Duration

	usualReaders, readers float64 // clients that wait for a page
}

// commits is the median and the 90th percentile of some probes' times.
type commits struct{ usual, slow time.Duration }

// excess is above 1 if the work may be hurting.
func (r reading) excess() float64 {
	over := func(loaded, quiet time.Duration) float64 { return float64(loaded-noise) / (tolerance * float64(quiet)) }
	return max(over(r.loaded.usual, r.quiet.usual), over(r.loaded.slow-oneFlush, r.quiet.slow), float64(r.lag)/float64(lagLimit),
		r.readers/(tolerance*r.usualReaders+moreReaders))
}

// pace is what the governor remembers.
type pace struct {
	share    float64
	quiets   []commits // the last few
	suspects bool      // the last window was slow
	hasHurt  bool
}

// quiet takes in a window with no work, and returns the usual time of one. A single lucky window would hold the work back until the next.
func (p *pace) quiet(latest commits) commits {
	p.quiets = append(p.quiets[max(len(p.quiets)-2, 0):], latest)
	return slices.SortedFunc(slices.Values(p.quiets), func(a, b commits) int { return cmp.Compare(a.usual, b.usual) })[len(p.quiets)/2]
}

// readers is how many clients wait for a page when no work runs. Those that the work has put behind go on queueing after it has stopped, so the
// number may fall at once, but rises only slowly. It lasts from the copy to the verification.
type readers struct {
	mu    sync.Mutex
	usual float64
	known bool
}

func (r *readers) quiet(latest float64) (usual float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known {
		latest = min((latest+r.usual)/2, (r.usual+1)*readersGain)
	}
	r.usual, r.known = latest, true
	return latest
}

// adjust backs off fast and returns slowly. It doubles only until the work has first hurt. One window that is a little slow may be chance.
func (p *pace) adjust(most float64, r reading) {
	excess := r.excess()
	switch {
	case excess > 2 || excess > 1 && p.suspects:
		p.share, p.hasHurt = max(p.share/2, leastShare), true
	case excess > 1:
	case p.hasHurt:
		p.share += min(p.share/2, 0.5)
	default:
		p.share *= 2
	}
	p.share, p.suspects = min(p.share, most), excess > 1
}

// rested takes in a window that lay wholly within a rest, and so says nothing of the work. The chunk may have been long only because
// it was held up, so the share creeps up, which ends any rest within 120 windows.
func (p *pace) rested() { p.share *= restGain }

// govern adjusts a throttle until stop is called.
func (st *Stream) govern(ctx context.Context, t *throttle) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var governing sync.WaitGroup
	governing.Go(func() {
		var r reading
		var quietAt time.Time
		for p := (pace{share: 1}); ctx.Err() == nil; {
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
				if t.idle() || r.quiet.usual == 0 { // an index build cannot be held back
					latest, waiting := probe(ctx, pools)
					r.quiet, r.usualReaders = p.quiet(latest), st.readers.quiet(waiting)
				}
				quietAt = time.Now()
			}
			if t.setShare(p.share, true); t.restLeft() > probeWindow {
				sleep.For(ctx, probeWindow)
				p.rested()
				continue
			}
			fitting := watchCores(ctx, pools)
			r.loaded, r.readers = probe(ctx, pools)
			r.readers = r.usualReaders + (r.readers-r.usualReaders)*min(p.share, 1) // over a chunk and its rest
			if r.lag = st.meter.read().Lag; t.isPaused() {
				continue
			}
			most := min(fitting(min(p.share, float64(max(t.underWay(), 1)))), float64(st.options.Workers))
			p.adjust(most, r)
			t.noteFitting(most)
			st.meter.noteShare(p.share, most)
			slog.Debug("the copy has a new share", "group", st.group, "share", p.share, "most", most, "quiet", r.quiet.usual, "loaded", r.loaded.usual, "slow", r.loaded.slow, "lag", r.lag,
				"readers", r.readers, "usual readers", r.usualReaders)
		}
	})
	return func() { cancel(); governing.Wait() }
}

// watchCores returns a function that says how many chunks the stores' cores have had room for since, given how many ran. A chunk
// can keep two cores of one machine busy. There is always room for one.
func watchCores(ctx context.Context, pools []*pgxpool.Pool) (fitting func(running float64) float64) {
	before := make([]ticks, len(pools))
	for i, pool := range pools {
		before[i] = readTicks(ctx, pool)
	}
	return func(running float64) float64 {
		most := math.Inf(1)
		for i, pool := range pools {
			if spare, known := readTicks(ctx, pool).spareSince(before[i]); known {
				most = min(most, max(running+spare/2, 1))
			} else {
				most = min(most, blindShare)
			}
		}
		return most
	}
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

const isClient = `backend_type = 'client backend' AND application_name <> 'cleave' AND application_name NOT LIKE 'cleave %'`

func hasClients(ctx context.Context, g *store.Grant) (busy bool) {
	return g.Valid() && g.Pool.QueryRow(ctx, `
		SELECT EXISTS (
			SELECT FROM pg_stat_activity
			WHERE `+isClient+` AND (state = 'active' OR state_change > now() - interval '1 second'))
		AND (EXISTS (SELECT FROM cleave.authority WHERE state <> 'follower') OR (SELECT first FROM cleave.meta))`).Scan(&busy) == nil && busy
}

// probe times a commit in each store in turn, and now and then counts the clients that wait for a page there.
func probe(ctx context.Context, pools []*pgxpool.Pool) (_ commits, readers float64) {
	const countEvery = probeWindow / 5
	var times []time.Duration
	var counts []float64
	for start := time.Now(); time.Since(start) < probeWindow && ctx.Err() == nil || len(times) == 0; time.Sleep(probeEvery) {
		began := time.Now()
		for _, pool := range pools {
			_ = store.Sync(ctx, pool) // a failure is the session's to notice
		}
		if times = append(times, time.Since(began)); time.Since(start) >= time.Duration(len(counts))*countEvery {
			counts = append(counts, countReaders(ctx, pools))
		}
	}
	slices.Sort(times)
	slices.Sort(counts)
	return commits{times[len(times)/2], times[len(times)*9/10]}, counts[len(counts)/2]
}

// countReaders includes those that must first write a page to make room.
func countReaders(ctx context.Context, pools []*pgxpool.Pool) (all float64) {
	for _, pool := range pools {
		var n float64
		_ = pool.QueryRow(ctx, `SELECT count(*) FROM pg_stat_get_activity(NULL)
			WHERE lower(wait_event) IN ('datafileread', 'datafilewrite', 'bufferio', 'aioiocompletion') AND `+isClient).Scan(&n)
		all += n
	}
	return all
}
