package store

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

// A failover takes most of a second, in which a standby has nothing to do. A connection outlives its server's promotion. So a
// router that hears nothing from the primary logs in to the standbys, its heirs, and the held work finds connections open.

const (
	// heirLife is how long the connections are kept after a false alarm, so that a slow primary does not cause a stream of logins.
	heirLife = 30 * time.Second
	// ownSpares is how many of cleave's own connections a few routers open to an heir, for barriers and COMMIT PREPARED.
	ownSpares = 4
)

// sighting is what a node says of itself.
type sighting struct {
	standby     bool
	fed         bool // a primary's log is still reaching it
	connections int  // that applications may have
	started     time.Time
	received    string // the end of a standby's log
	defaults    string // changes with the roles' default settings, which a connection reads only when it starts
}

// sightingSQL is told whether the store is external. Its postmaster then outlives a backend's crash, which no other process does.
const sightingSQL = `SELECT pg_is_in_recovery() OR current_setting('` + PromotingSetting + `', true) IS NOT DISTINCT FROM 'on',
	CASE WHEN $1 THEN (SELECT backend_start FROM pg_stat_activity WHERE backend_type = 'checkpointer') ELSE pg_postmaster_start_time() END,
	(SELECT concat(array_agg(xmin)) FROM pg_db_role_setting), concat(current_setting('` + NodesSetting + `', true)), concat(pg_last_wal_receive_lsn()),
	EXISTS (SELECT FROM pg_stat_wal_receiver WHERE last_msg_receipt_time > clock_timestamp() - $2::interval),
	current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int`

type heir struct {
	*Primary
	defaults string
	expiry   *time.Timer
}

// OnSuccessor has prepare called with each node that is, or may become, the store's new primary. Prepare must not block.
// A connection that it opens may be used once Admit returns.
func (s *Store) OnSuccessor(prepare func(*Primary)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.preparers = append(s.preparers, prepare)
}

// Admit returns nil once a connection to p, which was open by then, may be used: p has since made a replicated write, as the
// primary. Until then the node may be a standby, or have restarted and show commits that are not replicated.
func (s *Store) Admit(p *Primary, opened time.Time) error {
	select {
	case <-p.elected:
	case <-p.ctx.Done():
		return ErrDeposed
	}
	ctx, cancel := context.WithTimeout(p.ctx, HoldLimit/2)
	defer cancel()
	g, err := s.renewedSince(ctx, opened)
	if err == nil && g.Primary != p {
		return ErrDeposed
	}
	return err
}

// noteHeir follows each sighting of a node while the store has no primary.
func (s *Store) noteHeir(ctx context.Context, node *pgxpool.Config, seen sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.heirs[node]
	if h != nil && (h.ctx.Err() != nil || !h.started.Equal(seen.started) || h.defaults != seen.defaults) {
		h.end(ErrDeposed)
		h = nil
		delete(s.heirs, node)
	}
	last := s.Last()
	switch {
	case h != nil:
		h.expiry.Reset(heirLife)
	case seen.standby && !seen.fed && s.router != nil && last != nil && !last.givenUp:
		if p, err := s.newPrimary(ctx, node, seen.started); err == nil {
			s.heirs[node] = &heir{p, seen.defaults, time.AfterFunc(heirLife, func() { p.end(ErrDeposed) })}
			s.prepare(last.Primary, p)
		}
	}
}

// succeed returns the primary that follows the last. The caller holds the lock.
func (s *Store) succeed(ctx context.Context, last *Grant, node *pgxpool.Config, started time.Time) (p *Primary, err error) {
	for _, h := range s.heirs {
		if h.expiry.Stop() && h.ctx.Err() == nil && h.node == node && h.started.Equal(started) {
			p = h.Primary
		} else {
			h.end(ErrDeposed)
		}
	}
	clear(s.heirs)
	if p == nil {
		if p, err = s.newPrimary(ctx, node, started); err != nil {
			return nil, err
		}
		if last != nil && !last.givenUp && s.router != nil {
			s.prepare(last.Primary, p)
		}
	}
	close(p.elected)
	return p, nil
}

func (s *Store) prepare(last, next *Primary) {
	for _, prepare := range s.preparers {
		prepare(next)
	}
	go func() {
		// Each is held until all are open, or the pool would lend the first again.
		for range min(int(last.Pool.Stat().TotalConns()), max(2, ownSpares*8/max(s.routers, 8))) {
			conn, err := next.Pool.Acquire(next.ctx)
			if err != nil {
				return // whoever needs the store will be told
			}
			defer conn.Release()
		}
	}()
}
