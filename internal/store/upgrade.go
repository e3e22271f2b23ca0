package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
)

// Outdated yields a value whenever the store is found to have an older format. It gives no grant until it is upgraded.
func (s *Store) Outdated() <-chan struct{} { return s.outdated }

// Refusal returns why this process cannot work with some store's format, if that is so.
func (set *Set) Refusal() error {
	for _, s := range set.stores {
		if mismatch := s.mismatch(); mismatch != nil && mismatch.Format != 0 {
			return mismatch
		}
	}
	return nil
}

// Visit calls work on the store's primary with no lease, which a store of an older format cannot give. The node may have
// been deposed, so only what work writes is to be relied on.
func (s *Store) Visit(ctx context.Context, work func(p *Primary, format int) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failure := errStandby
	for _, node := range s.nodes {
		p, format, err := s.reach(ctx, node)
		if err == nil {
			return work(p, format)
		} else if !errors.Is(err, errStandby) {
			failure = err
		}
	}
	return fmt.Errorf("store %s has no primary: %w", s.Name, failure)
}

func (s *Store) reach(ctx context.Context, node *pgxpool.Config) (*Primary, int, error) {
	asking, cancel := context.WithTimeout(ctx, 2*renewTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(asking, node.ConnConfig)
	if err != nil {
		return nil, 0, err
	}
	defer hangUp(conn)
	if conn.PgConn().ParameterStatus("in_hot_standby") == "on" {
		return nil, 0, errStandby
	}
	format, err := s.identify(asking, conn)
	if err == nil {
		err = Sync(asking, conn)
	}
	if err != nil {
		return nil, 0, err
	}
	p, err := newPrimary(ctx, node, time.Time{})
	return p, format, err
}

// Upgrade brings a store to this format, unless a router or coordinator of an older one is at work. Settle must end the
// transactions that cleave has prepared there, whose locks would be in the way. A failure leaves the format as it was.
func (set *Set) Upgrade(ctx context.Context, s *Store, settle func(*Primary) error) error {
	for _, s := range slices.Compact([]*Store{set.First(), s}) { // every router has a lease on the first
		if err := s.Visit(ctx, func(p *Primary, format int) error { return p.requireUnused(ctx, format) }); err != nil {
			return err
		}
	}
	return s.Visit(ctx, func(p *Primary, _ int) error {
		conn, err := p.Connect(ctx)
		if err != nil {
			return err
		}
		defer hangUp(conn)
		// A process that is paused here loses its turn.
		_, err = conn.Exec(ctx, `SET idle_session_timeout = '1min'; SET idle_in_transaction_session_timeout = '10s'; SET lock_timeout = '3s'`)
		var mine bool
		var format int
		if err == nil {
			err = conn.QueryRow(ctx, `SELECT pg_try_advisory_lock(hashtextextended('cleave install', 0))`).Scan(&mine)
		}
		if err == nil && mine {
			format, err = s.identify(ctx, conn)
		}
		if err != nil || !mine || format >= Format {
			return err
		}
		if _, err := conn.Exec(ctx, evictSQL); err != nil {
			return err
		}
		if err := settle(p); err != nil {
			return fmt.Errorf("settle the transactions in doubt: %w", err)
		}
		err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error { return shutOutAndMigrate(ctx, tx) })
		if err == nil {
			slog.Info("upgraded a store", "store", s.Name, "from", format, "to", Format)
		} else if sqlstate.Of(err) == sqlstate.LockNotAvailable {
			err = fmt.Errorf("a long transaction, such as pg_dump's, is in the way; end it or wait for it: %w", err)
		}
		return err
	})
}

// requireUnused fails if a lease on a store of an older format is being renewed.
func (p *Primary) requireUnused(ctx context.Context, format int) error {
	if format >= Format {
		return nil
	}
	beats := func() (all []string, err error) {
		err = p.Pool.QueryRow(ctx, `SELECT array_agg(router || ' ' || beat ORDER BY router) FROM cleave.leases`).Scan(&all)
		return all, err
	}
	before, err := beats()
	if err != nil || len(before) == 0 {
		return err
	}
	sleep.For(ctx, oldLeaseWait)
	after, err := beats()
	var names []string
	for _, beat := range after {
		if name, _, _ := strings.Cut(beat, "/"); !slices.Contains(before, beat) {
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("an older cleave still runs as %s; restart each with this version", strings.Join(names, ", "))
	}
	return err
}

// oldLeaseWait outlasts the lease of every earlier format.
const oldLeaseWait = 660 * time.Millisecond

// evictSQL ends every other connection of cleave's own and of routers.
const evictSQL = `DO $$
	DECLARE other int;
	BEGIN
		PERFORM pg_stat_clear_snapshot();
		FOR other IN SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
			AND (application_name = 'cleave' AND usename = session_user OR pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = 1668052594))
		LOOP
			BEGIN
				PERFORM pg_terminate_backend(other);
			EXCEPTION WHEN insufficient_privilege THEN -- a superuser's; if it holds a lock, the upgrade says so
			END;
		END LOOP;
	END $$`

// shutOutAndMigrate first lets every lease run out. A process reads cleave.meta before it renews on a new connection, so an
// older one waits for that lock and then finds the new format.
func shutOutAndMigrate(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, `LOCK cleave.meta;`+evictSQL); err != nil {
		return err
	}
	sleep.For(ctx, oldLeaseWait)
	if _, err := tx.Exec(ctx, evictSQL+`; DELETE FROM cleave.leases`); err != nil {
		return err
	}
	return migrate(ctx, tx)
}
