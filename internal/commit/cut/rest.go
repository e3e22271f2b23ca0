package cut

import (
	"sync"
	"sync/atomic"
	"time"
)

// Commits are left alone after a cut. The rest ends on a multiple of a period that is a power of two. Busy routers therefore close the
// gates together, and not in turn. Clocks that disagree cost only that overlap.

// rhythm says that the period is at least so many times a cut's length, as long as that is under a bound.
type rhythm struct {
	times int
	bound time.Duration
}

var (
	usual = rhythm{4, 32 * time.Millisecond}
	// A hot row serves nobody while its gate is closed. So beside cross-store commits, readers that hold nothing wait longer.
	sparing = rhythm{6, 128 * time.Millisecond}
	// Among many routers someone always wants a cut, and some machine is always slow. There the slowest keep to that share too.
	thrifty = rhythm{6, 2048 * time.Millisecond}
)

// busyFor is how long after a cut has met such commits that lasts.
const busyFor = time.Second

type pacer struct {
	forRouters atomic.Bool // it is a coordinator's, and routers have asked it for Moments

	mu     sync.Mutex
	stores map[int]history
}

// history is what a store's last cut has left.
type history struct {
	version        int64 // of its state
	metCommits     time.Time
	rested, spared time.Time // when the next may begin, by each rhythm
}

func (p *pacer) restLeft(key string, patient bool) (left time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range len(key) {
		if h := p.stores[i]; key[i] != 0 && patient && time.Since(h.metCommits) < busyFor {
			left = max(left, time.Until(h.spared))
		} else if key[i] != 0 {
			left = max(left, time.Until(h.rested))
		}
	}
	return left
}

// isCold says whether a store has had no cut since its state changed, as it does in a flip.
func (p *pacer) isCold(gs gates) (cold bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, g := range gs {
		cold = cold || p.stores[g.store.Index].version != g.grant.State.Version
	}
	return cold
}

// isBusy says whether a cut of any of those stores has lately met commits.
func (p *pacer) isBusy(key string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range len(key) {
		if key[i] != 0 && time.Since(p.stores[i].metCommits) < busyFor {
			return true
		}
	}
	return false
}

// noteBusy is for a cut that another process has taken.
func (p *pacer) noteBusy(stores []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, i := range stores {
		h := p.stores[i]
		h.metCommits = time.Now()
		p.stores[i] = h
	}
}

func (p *pacer) rest(gs gates, took time.Duration, failed bool) {
	patient, many := sparing, p.forRouters.Load()
	if many {
		patient = thrifty
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, g := range gs {
		h := p.stores[g.store.Index]
		if g.metCommits || failed && many {
			h.metCommits = now
		}
		h.version, h.rested, h.spared = g.grant.State.Version, now.Add(usual.restAfter(took, now)), now.Add(patient.restAfter(took, now))
		p.stores[g.store.Index] = h
	}
}

// restAfter returns the rest after a cut. Past the bound the period is twice its length, up to half a second.
func (r rhythm) restAfter(took time.Duration, now time.Time) time.Duration {
	took = min(took, longestLimit)
	period := time.Millisecond
	for period < min(2*took, longestLimit) || period < min(time.Duration(r.times)*took, r.bound) {
		period *= 2
	}
	earliest := now.Add(took / 2)
	return took/2 + period - earliest.Sub(earliest.Truncate(period))
}
