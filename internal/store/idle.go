package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
)

// A router with no work at all gives up every lease, the first store's too. It keeps its connections and reads the state now
// and then, so that its picture stays fresh and its next statement waits for one renewal only.

// idleAfter is how long the router must have had no work, and idleEvery how often it then reads each store's state.
const idleAfter, idleEvery = 2 * time.Second, 3 * time.Second

type activity struct {
	mayIdle atomic.Bool
	roused  atomic.Bool  // ever
	used    atomic.Bool  // since the last look
	lent    atomic.Int64 // connections, any of which may be in a transaction
	asleep  atomic.Int32 // stores that Rouse must wait for

	mu       sync.Mutex
	lastUsed time.Time
}

func (a *activity) note() {
	if !a.used.Load() {
		a.used.Store(true)
	}
}

func (a *activity) idle() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.used.Swap(false) || a.lent.Load() > 0 || !a.mayIdle.Load() {
		a.lastUsed = time.Now()
	}
	return time.Since(a.lastUsed) > idleAfter
}

// idle is also true of a new router's other stores than the first, so that many can start at once.
func (s *Store) idle() bool {
	unused := s.Index > 0 && !s.activity.roused.Load() && !s.everWanted.Load()
	return s.activity.idle() || unused && s.activity.mayIdle.Load()
}

// AllowIdling lets the router give up its leases when it has no work. It must then call Rouse before each statement, and
// report its connections to Lend.
func (set *Set) AllowIdling() {
	set.activity.note()
	set.activity.mayIdle.Store(true)
}

// Lend counts the connections that may be in a transaction, up or down.
func (s *Store) Lend(n int64) {
	s.activity.note()
	s.activity.lent.Add(n)
}

// Rouse returns once the router has the leases back that it gave up for want of work, or cannot get them. A store that the
// work may not need gets less time than the first, whose lease covers the catalog, or one that may have been seeded.
func (set *Set) Rouse(ctx context.Context) {
	if !set.activity.roused.Load() {
		set.activity.roused.Store(true)
	}
	if set.activity.note(); set.activity.asleep.Load() == 0 {
		return
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond / 2) {
		waiting := false
		for _, s := range set.All() {
			if g := s.Last(); g != nil && g.idle {
				limit := timing.SearchAfter
				if s.Index == 0 || !g.State.Seeded {
					limit = connectTimeout
				}
				s.endRest()
				s.Kick()
				waiting = waiting || s.wokeWithin(limit)
			}
		}
		if !waiting {
			return
		}
	}
}

// Up returns the latest grant if that is valid, or was given up only for want of work, and otherwise nil. It is for a look at whether
// there is any, and does not count as work.
func (s *Store) Up() *Grant {
	if g := s.Last(); g.Valid() || g != nil && g.idle && s.Resting() && g.ctx.Err() == nil {
		return g
	}
	return nil
}

// AwaitUp is Await for such a look.
func (s *Store) AwaitUp(ctx context.Context) (*Grant, error) {
	if g := s.Up(); g != nil {
		s.wanted.Store(true)
		return g, nil
	}
	return s.Await(ctx)
}

// Tick is sleep.ToBeat for a loop that watches over clients' work. While the router has none, it returns only when some comes, or
// after a second.
func (set *Set) Tick(ctx context.Context, period time.Duration) bool {
	first := set.First()
	first.mu.Lock()
	g, changed, asleep := first.Last(), first.changed, first.woke.Load() == nil
	first.mu.Unlock()
	if g == nil || !g.idle || !asleep {
		return sleep.ToBeat(ctx, period)
	}
	select {
	case <-ctx.Done():
		return false
	case <-changed:
	case <-sleep.Beat(time.Second):
	}
	return true
}

func (s *Store) countAsleep(g *Grant, n int32) {
	if g != nil && g.idle {
		s.activity.asleep.Add(n)
	}
}
