package pool

import (
	"context"
	"time"

	"cleave/internal/pg/auth"
	"cleave/internal/store"
)

const (
	followEvery = 10 * time.Millisecond
	reopened    = 4 // connections
)

// user is who last opened a connection of a pool, and where.
type user struct {
	login   auth.Login
	primary *store.Primary
}

// followPrimaries opens a few connections for each pool that is in use as soon as its store has a new primary. A
// transaction may need several, from several processes, and would otherwise wait for each in turn.
func (ps *Pools) followPrimaries(ctx context.Context) {
	tick := time.NewTicker(followEvery)
	defer tick.Stop()
	for ctx.Err() == nil {
		<-tick.C
		for k, p := range ps.pools.Range {
			ps.follow(ctx, k.(key).store, p.(*pool)) //nolint:forcetypeassert // the map holds nothing else
		}
	}
}

func (ps *Pools) follow(ctx context.Context, s *store.Store, p *pool) {
	last, g := p.user.Load(), s.Last()
	if last == nil || !g.Valid() || g.Primary == last.primary {
		return
	}
	p.user.Store(&user{last.login, g.Primary})
	defaults := ps.defaultsOf(last.login, g)
	for range min(p.count(), reopened) {
		go func() { _ = g.Pool.Ping(ctx) }() // for barriers and COMMIT PREPARED
		go func() {
			if c, err := ps.dial(p, s, g, last.login, defaults); err == nil { // whoever needs the store will be told
				p.put(c)
			}
		}()
	}
}
