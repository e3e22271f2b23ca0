package pool

import (
	"context"
	"slices"
	"time"

	"cleave/internal/pg/auth"
	"cleave/internal/store"
)

const (
	reserveEvery = time.Second
	maxReserve   = 32
	mostWarmed   = 96 // by all routers together

	// LeastReserve is enough for work that keeps no connection for long. A rush would take any more too, and find them cold.
	LeastReserve = 12
)

// Reserve keeps about as many of a user's connections open to a follower as to the owner, so that the work that a flip
// has held does not wait for new ones as well. It returns at once, and says whether it has begun a round.
func (ps *Pools) Reserve(owner, follower *store.Store, login auth.Login) bool {
	p := ps.pool(key{store: follower, user: login.User, id: login.ID})
	last, g := p.reserved.Load(), follower.Last()
	if last != nil && time.Since(*last) < reserveEvery || !g.Valid() || !p.reserved.CompareAndSwap(last, new(time.Now())) {
		return false
	}
	used := ps.pool(key{store: owner, user: login.User, id: login.ID})
	wanted := min(used.count(), max(used.inTransactions(), LeastReserve), ps.size, maxReserve, max(2*mostWarmed/follower.Peers(), 1))
	defaults := ps.defaultsOf(login, g)
	p.keep(wanted, func(c *Conn) bool { return c.Primary == g.Primary && c.defaults == defaults })
	go func() {
		follower.Stagger(g.Context())
		for began := time.Now(); p.count() < wanted && time.Since(began) < reserveEvery; {
			c, err := ps.dial(p, follower, g.Primary, login, defaults, nil)
			if err != nil {
				return // whoever needs the store will be told
			}
			p.put(c)
			time.Sleep(growEvery) // the move has only begun
		}
	}()
	return true
}

// Busy says whether Get would now have to wait for others.
func (ps *Pools) Busy(s *store.Store, login auth.Login, claim Claim) bool {
	p := ps.pool(key{store: s, user: login.User, id: login.ID})
	_, room := p.budget.slots[claim].lent(p)
	return !room
}

// CanHold is the only limit on Holding, for which nobody waits. Beyond half a pool, such connections leave half of the router's share free.
func (ps *Pools) CanHold(s *store.Store, login auth.Login) bool {
	p := ps.pool(key{store: s, user: login.User, id: login.ID})
	n, _ := p.budget.slots[Holding].lent(p)
	lent, share := p.budget.all.taken.Load(), p.budget.share.Load()
	return n == 0 || lent < share/2 || n < ps.size/2 && lent < p.budget.all.ample.Load()
}

// Employ has a connection that was only held wait for its turn under another claim.
func (c *Conn) Employ(ctx context.Context, claim Claim, group int) error {
	if c.slot == nil || c.slot.of != c.home.budget.slots[Holding] {
		return nil
	}
	slot, err := claimant{c.home, group}.await(ctx, c.Primary.Store, claim)
	if err == nil {
		c.slot.give()
		c.slot = slot
	}
	return err
}

func (p *pool) inTransactions() int {
	starting, _ := p.budget.slots[Starting].lent(p)
	joining, _ := p.budget.slots[Joining].lent(p)
	return starting + joining
}

// count is how many connections the pool has, lent or free.
func (p *pool) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.idle) + p.dials + p.slotsTaken()
}

func (p *pool) slotsTaken() (n int) {
	for _, s := range p.budget.slots {
		lent, _ := s.lent(p)
		n += lent
	}
	return n
}

// keep closes the free connections that are of no more use, and spares n of the rest from their timeout.
func (s *supply) keep(n int, usable func(*Conn) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = slices.DeleteFunc(s.idle, func(c *Conn) bool {
		if !usable(c) {
			c.Close()
		}
		return !usable(c)
	})
	for _, c := range s.idle[max(len(s.idle)-n, 0):] {
		c.idleSince = time.Now()
	}
}

// Warm has up to n connections run work, so that they are open, and their backends' caches are filled. It keeps each
// until it has them all. So it has a claim of its own, and callers take turns, or they would wait for each other's.
func (ps *Pools) Warm(ctx context.Context, s *store.Store, login auth.Login, settings *Settings, n int, work func(*Conn)) {
	ctx, cancel := context.WithTimeout(ctx, reserveEvery)
	defer cancel()
	p := ps.pool(key{store: s, user: login.User, id: login.ID})
	select {
	case p.warmer <- struct{}{}:
		defer func() { <-p.warmer }()
	case <-ctx.Done():
		return
	}
	for range min(n, ps.size, max(mostWarmed/s.Peers(), 1)) { // one by one, so as not to crowd the store
		c, err := ps.Get(ctx, s, login, settings, warming)
		if err != nil {
			return // whoever needs the store will be told
		}
		defer c.Release()
		if work(c); ctx.Err() != nil {
			return
		}
	}
}

// WarmUntilWanted is Warm for work that may come at any moment. Once that waits for a connection, it gets those that are being kept.
func (ps *Pools) WarmUntilWanted(ctx context.Context, s *store.Store, login auth.Login, settings *Settings, n int, work func(*Conn)) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p := ps.pool(key{store: s, user: login.User, id: login.ID})
	ps.Warm(ctx, s, login, settings, n, func(c *Conn) {
		if work(c); p.isWanted() {
			stop()
		}
	})
}

func (s *supply) isWanted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.waiting) > 0
}
