package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/format"
	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
)

const servesFrom = format.ServesFrom

// Outdated yields a value whenever a store is found to have an older format. It gives no grant until it is upgraded.
func (set *Set) Outdated() <-chan struct{} { return set.outdated }

// Refusal returns why this process cannot work with some store's format, if that is so.
func (set *Set) Refusal() error {
	for _, s := range set.All() {
		if mismatch := s.mismatch(); mismatch != nil && mismatch.Format != 0 {
			return mismatch
		}
	}
	return nil
}

// Upgrading says whether processes of an older format may be at work.
func (set *Set) Upgrading() bool {
	g := set.First().Last()
	return g == nil || g.State.Upgrading
}

// Visit calls work on the store's primary with no lease, which a store of an older format cannot give. The node may have
// been deposed, so only what work writes is to be relied on.
func (s *Store) Visit(ctx context.Context, work func(p *Primary, format int) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failure := errStandby
	for _, node := range s.nodes.all() {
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
	p, err := s.newPrimary(ctx, node, time.Time{})
	return p, format, err
}

// Upgrade brings every store to this format. InUse comes first, and does that for those whose old processes can go on meanwhile.
// The rest wait until no router or coordinator of an older format is at work. Settle must end the transactions that cleave has
// prepared in such a store, whose locks would be in the way.
//
// Once the first store is upgraded so, the old version cannot start. So that waits until a trial has passed in every other.
func (set *Set) Upgrade(ctx context.Context, inUse func() error, settle func(*Primary) error) error {
	return set.First().Visit(ctx, func(first *Primary, format int) error {
		turn, err := first.Connect(ctx)
		if err != nil {
			return err
		}
		defer hangUp(turn)
		var mine bool // a process that is paused loses its turn
		err = turn.QueryRow(ctx, `SELECT pg_try_advisory_lock(hashtextextended('cleave upgrade', 0)) FROM set_config('idle_session_timeout', '1min', false),
			set_config('application_name', 'cleave upgrade', false) a`).Scan(&mine)
		if err != nil || !mine {
			return err
		}
		if format >= servesFrom {
			if err := inUse(); err != nil {
				return err
			}
		} else if format < Format {
			if err := first.requireUnused(ctx, format); err != nil { // every router has a lease there
				return err
			}
			if err := set.eachOther(func(s *Store) error { return s.upgrade(ctx, settle, true) }); err != nil {
				return fmt.Errorf("no store was changed: %w", err)
			}
			if err := set.First().upgrade(ctx, settle, false); err != nil {
				return fmt.Errorf("no store was changed: %w", err)
			}
		}
		if err := set.eachOther(func(s *Store) error { return s.upgrade(ctx, settle, false) }); err != nil {
			return err
		}
		_, err = first.Pool.Exec(ctx, `UPDATE cleave.meta SET stamp = $2 WHERE stamp = $1`, stampUpgraded, stampEnrolled)
		return err
	})
}

func (set *Set) eachOther(work func(*Store) error) error {
	var all errgroup.Group
	for _, s := range set.All()[1:] {
		all.Go(func() error { return work(s) })
	}
	return all.Wait()
}

var errTrialPassed = errors.New("the trial passed")

// upgrade leaves the format as it was if it fails, or is a trial.
func (s *Store) upgrade(ctx context.Context, settle func(*Primary) error, trial bool) error {
	err := s.Visit(ctx, func(p *Primary, format int) error {
		if err := p.requireUnused(ctx, format); err != nil || format >= Format {
			return err
		}
		conn, err := p.Connect(ctx)
		if err != nil {
			return err
		}
		defer hangUp(conn)
		if _, err := conn.Exec(ctx, `SET idle_in_transaction_session_timeout = '10s'; SET lock_timeout = '3s';`+evictSQL); err != nil {
			return err
		}
		p.Pool.Reset() // its connections were ended too
		if err := settle(p); err != nil {
			return fmt.Errorf("settle the transactions in doubt: %w", err)
		}
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			if err := shutOutAndMigrate(ctx, tx); err != nil || trial {
				return cmp.Or(err, errTrialPassed)
			}
			slog.Info("upgrading a store", "store", s.Name, "from", format, "to", Format)
			return s.enrolUpgraded(ctx, tx)
		})
	})
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	switch {
	case err == nil || errors.Is(err, errTrialPassed):
		return nil
	case sqlstate.Of(err) == sqlstate.LockNotAvailable:
		err = fmt.Errorf("a long transaction, such as pg_dump's, is in the way; end it or wait for it: %w", err)
	case refusal != nil && refusal.Detail != "":
		err = fmt.Errorf("%w: %s %s", err, refusal.Detail, refusal.Hint)
	}
	return fmt.Errorf("store %s: %w", s.Name, err)
}

// enrolUpgraded puts a store that was seeded before there was a roll on it, unless the first store is newer than that.
func (s *Store) enrolUpgraded(ctx context.Context, tx pgx.Tx) error {
	var stamp string
	if err := tx.QueryRow(ctx, `SELECT stamp FROM cleave.meta`).Scan(&stamp); err != nil || stamp != stampUpgraded || s.Index == 0 {
		return err
	}
	return s.set.First().Visit(ctx, func(first *Primary, _ int) error {
		_, err := first.Pool.Exec(ctx, `WITH added AS (
			INSERT INTO cleave.roll SELECT $1, $2, true FROM cleave.meta WHERE stamp <> '' ON CONFLICT DO NOTHING) SELECT cleave.touch()`, s.Name, stamp)
		return err
	})
}

// oldLeaseWait outlasts the lease of every earlier format.
const oldLeaseWait = 660 * time.Millisecond

// evictSQL ends every other connection of cleave's own and of routers.
const evictSQL = `DO $$
	DECLARE other int;
	BEGIN
		PERFORM pg_stat_clear_snapshot();
		FOR other IN SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
			AND (application_name ~ '^cleave($| stream )' AND usename = session_user OR pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = 1668052594))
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
