package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
)

// Work waits out a failover, since the standbys answer meanwhile. A router that can reach no store is cut off itself, which
// nobody will mend in a moment. So it fails its clients' work in time for them to turn to another.

const silenceStep = 50 * time.Millisecond

// ErrCutOff ends the work of such a router.
var ErrCutOff = errors.New("this router is cut off from the stores")

type reach struct {
	mu   sync.Mutex
	lost chan struct{}
	is   bool
}

// CutOff returns a channel that is closed once this router is cut off.
func (set *Set) CutOff() <-chan struct{} {
	set.reach.mu.Lock()
	defer set.reach.mu.Unlock()
	return set.reach.lost
}

// IsCutOff says whether it is so now.
func (set *Set) IsCutOff() bool {
	set.reach.mu.Lock()
	defer set.reach.mu.Unlock()
	return set.reach.is
}

func (r *reach) note(cutOff bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case cutOff && !r.is:
		slog.Warn("no store answers, so work is refused until one does")
		close(r.lost)
	case !cutOff && r.is:
		r.lost = make(chan struct{})
	}
	r.is = cutOff
}

func (set *Set) watchReach(ctx context.Context) {
	go set.Each(ctx, func(ctx context.Context, s *Store) { s.watchReach(ctx) })
	for set.Tick(ctx, silenceStep) {
		if !set.silent() {
			continue
		}
		if set.isInReach(ctx) || !set.silent() {
			set.reach.note(false)
			sleep.For(ctx, set.First().callPause())
			continue
		}
		set.reach.note(true)
		for _, s := range set.All() {
			if g := s.Last(); g != nil && s.silence() >= timing.SuspectAfter {
				g.end(ErrCutOff)
			}
		}
	}
}

// watchReach does the same for one store. Work that waits for it may hold locks in others, where this router's lease keeps them.
func (s *Store) watchReach(ctx context.Context) {
	for s.set.Tick(ctx, silenceStep) {
		g := s.Last()
		if g == nil || s.silence() < timing.SuspectAfter || s.Hosts() < 2 && len(s.set.All()) < 2 {
			continue
		}
		if s.isCutOff(ctx, g) {
			s.giveUpOn(g)
		}
		sleep.For(ctx, s.callPause())
	}
}

// isCutOff calls the standbys only if the primary does not answer at once, since each call costs a server a process.
func (s *Store) isCutOff(ctx context.Context, g *Grant) bool {
	if s.Hosts() < 2 { // no standby can show that the fault is not the server's, but a machine accepts connections even for one that is paused
		return !isAccepted(ctx, server{s, g.node})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	standbys := make(chan bool, 1)
	go func() { standbys <- !sleep.For(ctx, silenceStep) || anyAnswers(ctx, s) }()
	return !isAnswered(ctx, server{s, g.node}) && (!<-standbys || s.flow.steady())
}

// callPause follows a round of calls. A busy primary gets about as many from any number of routers.
func (s *Store) callPause() time.Duration { return callEvery * time.Duration(max(s.routers/4, 1)) }

// flow follows the log that reaches the standbys while the primary is silent. No failover is coming for as long as that goes on,
// and each leaves a gap of a lease in it.
type flow struct {
	mu          sync.Mutex
	since, last time.Time
}

const flowGap = Lease * 2 / 3

func (f *flow) note() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.last) > flowGap {
		f.since = time.Now()
	}
	f.last = time.Now()
}

func (f *flow) steady() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.last) < flowGap && f.last.Sub(f.since) > Lease
}

// silent says whether every store that the router wants has kept it waiting.
func (set *Set) silent() bool {
	return set.First().Last() != nil && set.First().silence() >= timing.SuspectAfter &&
		!slices.ContainsFunc(set.All(), func(s *Store) bool { return s.Last().Valid() })
}

// anyAnswers is also true if there is only one server, whose silence may as well be its own.
func anyAnswers(ctx context.Context, stores ...*Store) bool {
	var servers []server
	for _, s := range stores {
		servers = append(servers, s.servers()...)
	}
	return len(servers) < 2 || isAnswered(ctx, servers...)
}
