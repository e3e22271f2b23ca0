package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// ErrUnreplicated reports a commit that is visible but may be lost in a failover, because someone cancelled its wait
// for the standbys.
var ErrUnreplicated = errors.New("the commit's wait for replication was cancelled")

// Unreplicated recognises the warning that is the only sign of such a commit.
func Unreplicated(n *pgconn.Notice) bool { return n.Routine == "SyncRepWaitForLSN" }

const unreplicatedKey = "unreplicated"

func noteUnreplicated(conn *pgconn.PgConn, n *pgconn.Notice) {
	if Unreplicated(n) {
		conn.CustomData()[unreplicatedKey] = true
	}
}

// Durably runs work on one of the pool's connections. If it returns nil, all that work committed is replicated.
func (p *Primary) Durably(ctx context.Context, work func(*pgx.Conn) error) error {
	conn, err := p.Pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	return DurablyOn(conn.Conn(), work)
}

// DurablyOn is Durably on a connection that the caller has from a Primary.
func DurablyOn(conn *pgx.Conn, work func(*pgx.Conn) error) error {
	notes := conn.PgConn().CustomData()
	delete(notes, unreplicatedKey)
	if err := work(conn); err != nil {
		return err
	}
	if notes[unreplicatedKey] != nil {
		return ErrUnreplicated
	}
	return nil
}

// Vouch returns nil if g's node has been the primary from g until now, so that what it answered meanwhile is current.
func (s *Store) Vouch(ctx context.Context, g *Grant) error {
	now, err := s.Await(ctx)
	if err == nil && now.Primary != g.Primary {
		return ErrDeposed
	}
	return err
}

// Retry runs attempt on whichever node is the primary, until it succeeds or ctx ends.
func (s *Store) Retry(ctx context.Context, attempt func(*Grant) error) error {
	for pause := time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		g, err := s.Await(ctx)
		if err != nil {
			return err
		}
		if err = attempt(g); err == nil {
			return nil
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return fmt.Errorf("store %s (%v): %w", s.Name, err, context.Cause(ctx)) //nolint:errorlint // an attempt's error is not the caller's
		}
	}
}
