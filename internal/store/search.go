package store

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
)

// A primary that is merely busy makes every router search at once. Their logins would make it busier if it shares machines with
// its standbys, and bury the standbys if not. So a false alarm costs each node one login, which is kept for the next.

const (
	// headStart is how long, for each router, a new process calls on a store's first node alone.
	headStart = 50 * time.Millisecond
	// installTimeout is long, since all others wait for the one that installs, and would each start again.
	installTimeout = time.Minute
)

// search asks one node whether it is the primary.
type search struct {
	*Store
	node  *pgxpool.Config
	conn  *pgx.Conn // to a standby, or nil
	asked time.Time
}

func (s *search) drop() {
	if s.conn != nil {
		hangUp(s.conn)
		s.conn = nil
	}
}

func (s *search) dropIfOld() {
	if time.Since(s.asked) > heirLife {
		s.drop()
	}
}

// awaitFirstNode returns once that has turned out not to be the primary, or has had its time.
func (s *Store) awaitFirstNode(ctx context.Context) {
	if s.router != nil {
		select {
		case <-ctx.Done():
		case <-s.searchWidened:
		case <-time.After(time.Duration(s.routers) * headStart):
		}
	}
}

// connectIfPrimary waits on a standby while the store has no primary, since that node may be the next.
func (s *search) connectIfPrimary(ctx context.Context) (conn *pgx.Conn, seen sighting, err error) {
	if s.conn == nil {
		dialing, cancel := context.WithTimeout(ctx, loginTimeout)
		defer cancel()
		c := s.node.ConnConfig.Copy()
		c.DialFunc = (&net.Dialer{Timeout: connectTimeout, KeepAliveConfig: probeSoon}).DialContext
		c.OnNotification = func(*pgconn.PgConn, *pgconn.Notification) { s.Kick() }
		if s.conn, err = pgx.ConnectConfig(dialing, c); err != nil {
			return nil, seen, err
		}
	}
	if seen, err = s.awaitPromotion(ctx); err == nil {
		installing, cancel := context.WithTimeout(ctx, installTimeout)
		defer cancel()
		err = s.install(installing, s.conn)
	}
	if s.asked = time.Now(); err == nil {
		conn, s.conn = s.conn, nil
	} else if !errors.Is(err, errStandby) {
		s.drop()
	}
	return conn, seen, err
}

func (s *search) awaitPromotion(life context.Context) (seen sighting, err error) {
	ctx, cancel := context.WithTimeout(life, 5*renewTimeout)
	defer cancel()
	if s.External {
		if err := CheckGrants(ctx, s.conn); err != nil {
			return seen, err
		}
	}
	for unfed := time.Now(); ; {
		var nodes string
		before := seen.received
		err := s.conn.QueryRow(ctx, sightingSQL, s.External, 2*timing.Heartbeat).
			Scan(&seen.standby, &seen.started, &seen.defaults, &nodes, &seen.received, &seen.fed, &seen.connections)
		if err != nil {
			return seen, err
		}
		server{s.Store, s.node}.noteHeard()
		if !seen.fed {
			unfed = time.Now()
		}
		if s.learnNodes(nodes, min(time.Since(unfed), s.silence()) > downAfter); seen.standby && s.silence() < timing.SearchAfter {
			return seen, errStandby
		}
		if s.noteHeir(life, s.node, seen); !seen.standby {
			return seen, nil
		}
		if s.widenSearch(); before != "" && before != seen.received {
			s.flow.note()
		}
		pause := s.amongOthers(timing.SearchEvery)
		if seen.fed { // so no promotion can come within a lease
			pause = min(s.amongOthers(timing.Heartbeat), flowGap*3/4)
		}
		if !sleep.For(ctx, pause) {
			return seen, errStandby
		}
	}
}
