package hot

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"cleave/internal/base/rpc"
	"cleave/internal/base/sleep"
)

// A deferred statement holds no lock for a schema change to wait for, and fails at its commit if one has passed it. So
// such a change first has all routers pause: they let no further transaction begin to defer, and say when the open ones have ended.
// That only spares those a failure. No answer rests on it, so each of its waits is bounded.

const (
	pauseMethod = "pause/1"
	pausedEvery = 5 * time.Millisecond
	drainLimit  = 1300 * time.Millisecond // a schema change waits this long for the open transactions
	pauseLimit  = 1600 * time.Millisecond // and new ones wait this long for it
	// A schema change that has been sent may be waiting for the locks of a transaction that is paused.
	lockersLimit = 200 * time.Millisecond
)

// Pause is one process's part in that.
type Pause struct {
	mu      sync.Mutex
	asks    map[*time.Time]bool // of this process's schema changes, by when they lapse
	heard   pauseNews
	drained time.Time // when it first heard so
	asked   chan struct{}
	open    *int      // transactions that defer, but for those that have outlasted a pause
	since   time.Time // when it began to wait for them

	routers map[string]pauseReport // in a coordinator
}

type pauseReport struct {
	Router string
	Asks   bool
	Empty  bool // it is paused, and has no transaction that defers

	at time.Time
}

type pauseNews struct{ Paused, Drained bool }

// NewPause returns a Pause that nobody has asked for.
func NewPause() *Pause {
	return &Pause{asks: map[*time.Time]bool{}, asked: make(chan struct{}, 1), open: new(int), routers: map[string]pauseReport{}}
}

// Enter counts in a transaction that begins to defer, until leave is called.
func (p *Pause) Enter() (leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	open := p.open
	*open++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		*open--
	}
}

// Begin returns once no router has a transaction that defers, or that has taken too long, or ctx ends. The pause lasts until end is called.
func (p *Pause) Begin(ctx context.Context) (end func()) {
	start := time.Now()
	lapses := new(start.Add(pauseLimit))
	p.mu.Lock()
	p.asks[lapses], p.heard.Paused = true, true
	p.mu.Unlock()
	select {
	case p.asked <- struct{}{}:
	default:
	}
	for sleep.For(ctx, pausedEvery) && time.Since(start) < drainLimit {
		if news, _ := p.state(); news.Drained || !news.Paused {
			break
		}
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.asks, lapses)
	}
}

func (p *Pause) state() (news pauseNews, drained time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.heard, p.drained
}

// On says whether a transaction must Await before it begins to defer.
func (p *Pause) On() bool {
	news, _ := p.state()
	return news.Paused
}

// Await waits out a pause, or until ctx ends.
func (p *Pause) Await(ctx context.Context, holdsLocks bool) {
	for start := time.Now(); time.Since(start) < pauseLimit && sleep.For(ctx, pausedEvery); {
		if news, drained := p.state(); !news.Paused || holdsLocks && news.Drained && time.Since(drained) > lockersLimit {
			return
		}
	}
}

// Share exchanges a router's state until ctx ends.
func (p *Pause) Share(ctx context.Context, coordinators *rpc.Client) {
	for name := rand.Text(); ctx.Err() == nil; {
		var news pauseNews
		request, _ := json.Marshal(p.report(name)) //nolint:errchkjson // nothing in it can fail
		calling, cancel := context.WithTimeout(ctx, staleAfter)
		reply, err := coordinators.Call(calling, rpc.AnyStore, pauseMethod, request)
		if cancel(); err == nil {
			err = json.Unmarshal(reply, &news)
		}
		next := sleep.Beat(newsEvery) // in one packet with the router's other news
		if p.hear(news, err == nil) {
			next = time.After(pausedEvery)
		}
		select {
		case <-ctx.Done():
		case <-p.asked:
		case <-next:
		}
	}
}

func (p *Pause) report(name string) pauseReport {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.asks, func(lapses *time.Time, _ bool) bool { return time.Now().After(*lapses) })
	return pauseReport{Router: name, Asks: len(p.asks) > 0, Empty: p.heard.Paused && *p.open == 0}
}

// hear says whether the router is paused. With no coordinator, nobody is.
func (p *Pause) hear(news pauseNews, answered bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if news.Drained && !p.heard.Drained {
		p.drained = time.Now()
	}
	// Those whom lockersLimit lets in do not undo the drain.
	p.heard = pauseNews{Paused: news.Paused || answered && len(p.asks) > 0, Drained: news.Drained || news.Paused && p.heard.Drained}
	p.forgetIdlers()
	return p.heard.Paused
}

// forgetIdlers stops counting the transactions that a schema change has given up on. An idle client would otherwise stall
// a sale anew for each step of a migration. A router hears of a pause a little after its start.
func (p *Pause) forgetIdlers() {
	if lasted := time.Since(p.since); !p.since.IsZero() && (lasted > drainLimit || !p.heard.Paused && lasted > drainLimit-2*newsEvery) {
		p.open, p.since = new(int), time.Time{}
	}
	if !p.heard.Paused || p.heard.Drained {
		p.since = time.Time{}
	} else if p.since.IsZero() {
		p.since = time.Now()
	}
}

// Serve has a coordinator gather the routers' states.
func (p *Pause) Serve(server *rpc.Server) {
	server.Handle(pauseMethod, func(_ context.Context, request []byte) ([]byte, error) {
		r := pauseReport{at: time.Now()}
		if err := json.Unmarshal(request, &r); err != nil {
			return nil, err
		}
		return json.Marshal(p.gather(r))
	})
}

func (p *Pause) gather(r pauseReport) (news pauseNews) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.routers[r.Router] = r
	maps.DeleteFunc(p.routers, func(_ string, other pauseReport) bool { return r.at.Sub(other.at) > staleAfter })
	empty := true
	for _, other := range p.routers {
		news.Paused, empty = news.Paused || other.Asks, empty && other.Empty
	}
	news.Drained = news.Paused && empty
	return news
}
