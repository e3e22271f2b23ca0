package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
)

// When a store is slow, all its routers find their connections busy at once. A login for each would make it slower, and so call for more.
// So among many routers, a pool that has a connection first waits for that one. It then logs in once at a time, and rests after each for so
// long that all routers together make few at a time. A slow store's logins are slow, and the rests grow with them. No rest is
// endless, so transactions that wait for each other's connections get through. See journal/logins.md.

// FewRouters may all log in, and ping, at once.
const FewRouters = 8

const (
	patienceEach = 600 * time.Microsecond // for each further router
	staggerEach  = 10 * time.Millisecond
	longestRest  = time.Second
	urgentRest   = 200 * time.Millisecond // all that have a connection may be waiting for such work
)

// LoginPace tells one pool when to open a further connection. Its zero value never holds one back.
type LoginPace struct {
	Routers int

	mu       sync.Mutex
	underWay int
	rested   time.Time
}

// Allows says whether a login may begin now, for work that has waited since then. Urgent work may be holding up others.
func (p *LoginPace) Allows(since time.Time, urgent bool) bool {
	if p.Routers <= FewRouters {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	waited := time.Since(since)
	return p.underWay == 0 && (urgent && waited >= urgentRest || time.Now().After(p.rested) && waited >= time.Duration(p.Routers-FewRouters)*patienceEach)
}

// Begin counts a login in, until end is called. No rest follows one that fails, as it does in a failover.
func (p *LoginPace) Begin() (end func(ok bool)) {
	began := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.underWay++
	return func(ok bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.underWay--; ok {
			p.rested = time.Now().Add(min(time.Since(began)*time.Duration(p.Routers-FewRouters)/FewRouters, longestRest))
		}
	}
}

// Peers is how many routers log in as this process does. A coordinator works for them all, and has none.
func (s *Store) Peers() int { return s.peers }

// Stagger waits before costly work that all routers come to at one moment, and that nobody is waiting for. It is false if ctx has ended.
func (s *Store) Stagger(ctx context.Context) bool {
	return s.peers <= FewRouters || sleep.For(ctx, rand.N(min(time.Duration(s.peers)*staggerEach, longestRest))) //nolint:gosec // they need only be spread
}

func peersOf(c *config.Cluster, router Router) int {
	isThis := func(r config.Router) bool { return strings.HasPrefix(router.ID(), r.Name+"/") }
	if router == nil || !slices.ContainsFunc(c.Routers, isThis) {
		return 1
	}
	return len(c.Routers)
}

// ownLogins keeps a pool of cleave's own connections to a LoginPace. Left to itself, it would log in for anyone who finds none free.
type ownLogins struct {
	pace  LoginPace
	freed chan struct{}

	mu     sync.Mutex
	taking int // of the free connections
}

type acquiredKey struct{}

// TraceAcquireStart returns once there is a free connection for the caller, or a login is due.
func (o *ownLogins) TraceAcquireStart(ctx context.Context, pool *pgxpool.Pool, _ pgxpool.TraceAcquireStartData) context.Context {
	for since := time.Now(); ; {
		if acquired := o.admit(pool, since); acquired != nil {
			return context.WithValue(ctx, acquiredKey{}, acquired)
		}
		select {
		case <-o.freed:
		case <-time.After(2*time.Millisecond + time.Since(since)/16):
		case <-ctx.Done():
			return ctx
		}
	}
}

// admit returns nil if the caller must wait, and otherwise what is to follow once it has its connection.
func (o *ownLogins) admit(pool *pgxpool.Pool, since time.Time) func(ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch stat := pool.Stat(); {
	case int(stat.IdleConns()) > o.taking:
		o.taking++
		return func(bool) {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.taking--
		}
	case stat.TotalConns() == 0 && !o.pace.isUnderWay() || o.pace.Allows(since, true):
		return o.pace.Begin()
	}
	return nil
}

func (p *LoginPace) isUnderWay() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.underWay > 0
}

func (*ownLogins) TraceAcquireEnd(ctx context.Context, _ *pgxpool.Pool, end pgxpool.TraceAcquireEndData) {
	if acquired, ok := ctx.Value(acquiredKey{}).(func(bool)); ok {
		acquired(end.Err == nil)
	}
}

// TraceRelease comes just before a connection is free. A waiter that looks too soon looks again later.
func (o *ownLogins) TraceRelease(*pgxpool.Pool, pgxpool.TraceReleaseData) {
	select {
	case o.freed <- struct{}{}:
	default:
	}
}

// A pool takes its hooks only from a tracer of queries.

func (*ownLogins) TraceQueryStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceQueryStartData) context.Context {
	return ctx
}

func (*ownLogins) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData) {}
