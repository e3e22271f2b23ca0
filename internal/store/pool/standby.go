package pool

import (
	"context"

	"cleave/internal/pg/auth"
	"cleave/internal/store"
)

// GetStandby lends a connection to a standby, for one read.
func (ps *Pools) GetStandby(ctx context.Context, sb *store.Standby, login auth.Login, settings *Settings) (*Conn, error) {
	p := ps.pool(key{store: sb.Store, standby: sb.Addr, user: login.User, id: login.ID})
	return ps.lend(ctx, claimant{role: p}, sb.Store, settings, Alone, func() (*Conn, error) {
		defaults := ps.defaultsOf(login, sb.Store.Last())
		for {
			c, err := p.get(ctx, false, func(c *Conn) int { return c.suits(settings, Starting, Work{}) }, func() (*Conn, error) {
				sp, err := ps.logIn(sb.Primary, login, defaults, settings.start)
				if err != nil {
					return nil, err
				}
				return ps.adopt(p, sp, settings.start)
			})
			if err != nil || c.Primary == sb.Primary && c.defaults == defaults && c.Quiet() {
				return c, err
			}
			c.Close()
		}
	})
}
