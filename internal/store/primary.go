package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// ErrDeposed ends the work on a primary that another node has replaced.
var ErrDeposed = errors.New("the store has a new primary")

// Primary is one node's time as a store's primary, as this process saw it. When it ends, every connection made
// through it is closed, so that no call waits on a paused or unreachable node.
type Primary struct {
	Store *Store
	Addr  string
	Pool  *pgxpool.Pool

	node    *pgxpool.Config
	started time.Time                 // when its postmaster started; a restart makes a new Primary
	conns   atomic.Int64              // open through it
	open    sync.Map                  // its keys are those connections
	elected chan struct{}             // closed by its first grant; until then it is an heir
	renewed atomic.Pointer[time.Time] // when its last grant's write was sent
	slotted atomic.Bool               // it has the slots of the last
	ctx     context.Context
	end     context.CancelCauseFunc
}

func (s *Store) newPrimary(ctx context.Context, node *pgxpool.Config, started time.Time) (*Primary, error) {
	p := &Primary{Store: s, Addr: addrOf(node.ConnConfig), node: node, started: started, elected: make(chan struct{})}
	p.ctx, p.end = context.WithCancelCause(ctx)
	poolConfig := node.Copy()
	poolConfig.ConnConfig = p.ConnConfig()
	poolConfig.AfterConnect = p.confirm
	if s.peers > FewRouters {
		poolConfig.ConnConfig.Tracer = &ownLogins{pace: LoginPace{Routers: s.peers}, freed: make(chan struct{}, 1)}
	}
	pool, err := pgxpool.NewWithConfig(p.ctx, poolConfig)
	if err != nil {
		p.end(err)
		return nil, err
	}
	p.Pool = pool
	context.AfterFunc(p.ctx, pool.Close)
	return p, nil
}

// confirm follows a login. A restarted primary shows commits that no standby has confirmed. An heir shows none by the time that it
// is used, since its first grant takes a replicated write.
func (p *Primary) confirm(ctx context.Context, conn *pgx.Conn) error {
	if conn.PgConn().ParameterStatus("in_hot_standby") != "on" {
		return Sync(ctx, conn)
	}
	var started time.Time
	err := conn.QueryRow(ctx, `SELECT pg_postmaster_start_time()`).Scan(&started)
	if err == nil && !started.Equal(p.started) {
		return ErrDeposed
	}
	return err
}

// SameServer says whether both are one run of one PostgreSQL. A router can lose a primary and find it again.
func (p *Primary) SameServer(other *Primary) bool {
	return p.node == other.node && p.started.Equal(other.started)
}

// Keeps waits until all that the primary had shown by a moment survives a failover. It says false if it is lost first, or its store is down.
func (p *Primary) Keeps(ctx context.Context, moment time.Time) bool {
	s := p.Store
	for kicked := false; ; kicked = true {
		s.mu.Lock()
		g, changed := s.Last(), s.changed
		s.mu.Unlock()
		if sent := p.renewed.Load(); sent != nil && sent.After(moment) {
			return true
		}
		if g.sent.After(moment) {
			return g.Run() == p.Run()
		}
		if s.Want(); !kicked {
			s.Kick()
		}
		select {
		case <-changed:
		case <-s.Down():
			return false
		case <-s.membership.Done():
			return false
		case <-ctx.Done():
			return false
		}
	}
}

// Context ends when the node is known to be the primary no longer.
func (p *Primary) Context() context.Context { return p.ctx }

// ConnConfig returns a configuration for a connection of the caller's own, as the system user.
func (p *Primary) ConnConfig() *pgx.ConnConfig {
	c := p.node.ConnConfig.Copy()
	c.DialFunc = p.dial
	return c
}

// Connect opens a connection of the caller's own, as the system user.
func (p *Primary) Connect(ctx context.Context) (*pgx.Conn, error) {
	conn, err := pgx.ConnectConfig(ctx, p.ConnConfig())
	if err != nil {
		return nil, err
	}
	if err := Sync(ctx, conn); err != nil {
		_ = conn.Close(ctx)
		return nil, err
	}
	return conn, nil
}

// KeepSlots is Sync. In a managed store it also makes the logical slots of the last primary again, and notes the present ones for the next.
func (p *Primary) KeepSlots(ctx context.Context) error {
	if p.Store.External || p.Store.Hosts() < 2 {
		return Sync(ctx, p.Pool)
	}
	_, err := p.Pool.Exec(ctx, `SELECT cleave.keep_slots()`)
	if err == nil {
		p.slotted.Store(true)
	}
	return err
}

// VouchForSlots has the next primary make those slots again that a router's client has read by SQL. It takes any words that may name them.
func (p *Primary) VouchForSlots(ctx context.Context, words []string) error {
	if p.Store.External || p.Store.Hosts() < 2 {
		return nil
	}
	_, err := p.Pool.Exec(ctx, `SELECT cleave.vouch_for_slots($1)`, words)
	return err
}

// AwaitSlots returns once the primary has the logical slots of the last.
func (p *Primary) AwaitSlots(ctx context.Context) error {
	if p.slotted.Load() || p.Store.External || p.Store.Hosts() < 2 {
		return nil
	}
	return p.KeepSlots(ctx)
}

// Execer is a pool, a connection or a transaction.
type Execer interface {
	Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error)
}

// SyncSQL is a write that changes nothing.
const SyncSQL = `SELECT pg_catalog.pg_logical_emit_message(true, 'cleave', '')`

// SyncApplied is Sync, and also waits until the standbys have replayed it.
func SyncApplied(ctx context.Context, db Execer) error {
	_, err := db.Exec(ctx, SyncSQL+`, pg_catalog.set_config('synchronous_commit', 'remote_apply', true)`)
	return err
}

// Sync makes a replicated write. Once it returns, all that the same node showed before the call survives a failover.
func Sync(ctx context.Context, db Execer) error {
	_, err := db.Exec(ctx, SyncSQL)
	return err
}
