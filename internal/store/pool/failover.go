package pool

import (
	"context"

	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// openSpares logs in to a node that is, or may become, the store's new primary, about as often as the pool has to the old one.
// The work that the failover holds then waits for no login.
func (ps *Pools) openSpares(p *pool, s *store.Store, next *store.Primary) {
	login := p.user.Load()
	if login == nil {
		return
	}
	for range min(max(p.count(), int(p.usual.Load())), max(ps.size/12, 2)) {
		go func() {
			if c, err := ps.dial(p, s, next, *login, ps.defaultsOf(*login, s.Last())); err == nil { // whoever needs the store will be told
				p.put(c)
			}
		}()
	}
}

// warmOnStandby has a backend load PL/pgSQL and what its greeting needs while it waits for the promotion. If that breaks the
// connection, the greeting fails.
func warmOnStandby(ctx context.Context, conn *wire.Conn) {
	if conn.Params["in_hot_standby"] == "on" {
		_, _ = conn.Exec(ctx, wire.Query{SQL: `SELECT cleave.connection_name(), cleave.is_relay()`, Once: true}, defaultsQuery)
	}
}

// shrink closes the connections that have been free for long, or all free ones.
func (p *pool) shrink(all bool) {
	before := p.count()
	if p.closeIdle(all); p.count() < before {
		p.usual.Store(int64(p.count()))
	}
}
