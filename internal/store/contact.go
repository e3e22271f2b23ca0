package store

import (
	"context"
	"sync/atomic"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
)

// Contact tells a process whose lease is late from one that is cut off. A renewal is a replicated write, and on a starved machine that may take
// longer than the lease lasts, while the primary still answers a ping. Nothing but the choice of a queue rests on it.
type Contact struct {
	pinging  atomic.Bool
	answered atomic.Pointer[time.Time] // when it last did
	starved  atomic.Pointer[time.Time] // when such an answer was last slow, or this process woke late
}

// Holds says whether the store is up, or has lately answered this process. It does not wait, and is to be called often.
func (c *Contact) Holds(s *Store) bool {
	up, g := s.Up() != nil, s.Last()
	if g == nil || g.givenUp || time.Since(g.sent) > timing.OverloadAfter {
		return up
	}
	if time.Since(g.sent) > timing.SearchAfter && c.pinging.CompareAndSwap(false, true) {
		contain.Go(func() { c.ping(g) })
	}
	within := func(at *time.Time, span time.Duration) bool { return at != nil && time.Since(*at) < span }
	lasts := timing.Lease
	if within(c.starved.Load(), timing.OverloadAfter) {
		lasts *= 3
	}
	return up || g.ctx.Err() == nil && (within(c.answered.Load(), lasts) || within(&g.sent, lasts))
}

func (c *Contact) ping(g *Grant) {
	defer c.pinging.Store(false)
	sent := time.Now()
	ctx, cancel := context.WithTimeout(g.Context(), timing.OverloadAfter)
	defer cancel()
	noteLate := func(due time.Time) {
		if now := time.Now(); now.Sub(due) > timing.RenewEvery/2 {
			c.starved.Store(&now)
		}
	}
	defer contain.AfterFunc(timing.RenewEvery, func() { noteLate(sent.Add(timing.RenewEvery)) }).Stop()
	if g.Pool.Ping(ctx) == nil {
		c.answered.Store(new(time.Now()))
		noteLate(sent)
	}
	sleep.For(ctx, 2*timing.RenewEvery-time.Since(sent))
}
