package store

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/timing"
)

// A router holds leases only on the stores that it uses, so that their cost does not grow as routers times stores. On
// the others it rests: it has no lease and no connection there, and nobody waits for it. To safety that is the same as
// a lease that has run out, since the next use begins with a renewal.
//
// A router that has work never rests on the first store, whose lease covers the catalog, nor on one that is not seeded. So it always
// knows which stores have the schema.

// restAfter is how long a store must have gone unused. Tests shorten it.
var restAfter = time.Minute

var errResting = errors.New("the router has given up its lease")

// Want returns the latest grant, as Last does. It also keeps the router's lease going, or starts it again.
func (s *Store) Want() *Grant {
	if !s.wanted.Load() {
		s.wanted.Store(true)
		s.everWanted.Store(true)
	}
	s.activity.note()
	g := s.Last()
	if g != nil && g.givenUp {
		s.endRest()
		s.Kick()
	}
	return g
}

// endRest starts the count of the store's silence. The caller may hold any lock.
func (s *Store) endRest() {
	if s.woke.Load() == nil && s.woke.CompareAndSwap(nil, new(time.Now())) {
		go func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.setGrant(s.Last())
		}()
	}
}

// Resting says whether the store has no lease only because this router gave it up. A store that does not answer soon
// after it is wanted again counts as down instead.
func (s *Store) Resting() bool {
	if g := s.Last(); g == nil || !g.givenUp {
		return false
	}
	return s.wokeWithin(connectTimeout)
}

func (s *Store) wokeWithin(limit time.Duration) bool {
	woke := s.woke.Load()
	return woke == nil || time.Since(*woke) < limit
}

// WakeAll returns once no store rests, so that the router knows all that it can of where the groups are.
func (set *Set) WakeAll() {
	for _, s := range set.All() {
		s.Want()
	}
	for _, s := range set.All() {
		for s.Resting() && s.ctx.Err() == nil {
			s.Want()
			time.Sleep(time.Millisecond)
		}
	}
}

// mayRest is called after each renewal. An open connection may be in a transaction, which must not seem abandoned.
func (s *Store) mayRest(g *Grant) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted.Swap(false) {
		s.lastWanted = time.Now()
	}
	return s.router != nil && s.Index > 0 && g.State.Seeded && g.conns.Load() == 0 && len(s.kick) == 0 &&
		time.Since(s.lastWanted) > restAfter
}

// giveUpLease stops relying on the lease, and only then spares others the wait for it.
func (s *Store) giveUpLease(conn *pgx.Conn, idle bool) {
	if s.router == nil && !idle {
		return
	}
	s.mu.Lock()
	ended := *s.Last()
	ended.givenUp, ended.idle = true, idle
	s.woke.Store(nil)
	s.setGrant(&ended)
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), timing.RenewEvery)
	defer cancel()
	var beat int64 // or a request that the network holds up could end a later lease
	if s.router != nil && conn.QueryRow(ctx, `SELECT beat FROM cleave.leases WHERE router = $1`, s.router.ID()).Scan(&beat) == nil {
		_, _ = conn.Exec(ctx, revokeSQL, s.router.ID(), beat, true) // even a long one has been given up
	}
}

// rest returns when the store is needed again.
func (s *Store) rest(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-s.kick:
	}
	s.endRest()
}
