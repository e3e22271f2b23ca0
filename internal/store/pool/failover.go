package pool

import (
	"context"
	"maps"
	"slices"
	"time"

	"cleave/internal/pg/auth"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// spare is a login to a node that is, or may become, a store's primary. It is greeted only once it is needed, since the
// node is then at its busiest.
type spare struct {
	*wire.Conn
	at       *store.Primary
	defaults string
	opened   time.Time
}

// openSpares logs in a few times, so that the work that a failover holds waits for no login. More would slow the election.
func (ps *Pools) openSpares(p *pool, s *store.Store, next *store.Primary) {
	login := p.user.Load()
	if login == nil {
		return
	}
	for range min(max(p.count(), int(p.usual.Load())), max(ps.size/32, 2)) {
		sp, err := ps.logIn(next, *login, ps.defaultsOf(*login, s.Last()), nil)
		if err != nil {
			return // whoever needs the store will be told
		}
		p.mu.Lock()
		p.spares = append(p.spares, sp)
		p.mu.Unlock()
		time.AfterFunc(maxIdle, func() {
			if p.takeSpare(func(other *spare) bool { return other == sp }) != nil {
				sp.Close()
			}
		})
	}
}

// takeSpare returns the oldest that suits, or nil.
func (p *pool) takeSpare(suits func(*spare) bool) *spare {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.spares, suits)
	if i < 0 {
		return nil
	}
	sp := p.spares[i]
	p.spares = slices.Delete(p.spares, i, i+1)
	return sp
}

func (ps *Pools) logIn(at *store.Primary, login auth.Login, defaults string, start map[string]string) (*spare, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	var conn *wire.Conn
	dial := func(pass string) (err error) {
		options := map[string]string{"cleave.pooled": "on"} // for login triggers
		if maps.Copy(options, start); pass != "" {
			options["cleave.pass"] = pass
		}
		conn, err = wire.DialWith(ctx, &at.ConnConfig().Config, login, options)
		if code := sqlstate.Of(err); err != nil && (code == "" || code == sqlstate.CannotConnectNow || code == sqlstate.TooManyConnections) { // starting up, or full
			err = &wire.LostError{Cause: err.Error()}
		}
		return err
	}
	var err error
	if ps.Vet != nil {
		err = ps.Vet(ctx, at, dial)
	} else {
		err = dial("")
	}
	if err != nil {
		return nil, err
	}
	ps.warmOnStandby(ctx, conn)
	return &spare{conn, at, defaults, time.Now()}, nil
}

// warmOnStandby has a backend load PL/pgSQL and what its greeting needs while it waits for the promotion. If that breaks the
// connection, the greeting fails. Its first query shows the node that this is no direct client, which a promotion may end.
func (ps *Pools) warmOnStandby(ctx context.Context, conn *wire.Conn) {
	if conn.Params["in_hot_standby"] == "on" {
		_, _ = conn.Exec(ctx, ps.greeting, wire.Query{SQL: `SELECT cleave.connection_name(), cleave.is_relay()`, Once: true}, defaultsQuery)
	}
}

// shrink closes the connections that have been free for long, or all free ones.
func (p *pool) shrink(all bool) {
	before := p.count()
	if p.closeIdle(all); p.count() < before {
		p.usual.Store(int64(p.count()))
	}
}
