// Package rolling upgrades the stores while the routers and coordinators of the last format go on serving. See journal/upgrades.md.
package rolling

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/crashpoint"
	"cleave/internal/base/format"
	"cleave/internal/base/sleep"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

type step func(context.Context, *store.Primary) error

// Upgrade takes every store through one step before any begins the next, and the first store last. Each step can be repeated, so
// any process can go on where another has stopped. Those of this format are refused until the last.
func Upgrade(ctx context.Context, stores *store.Set) error {
	for _, do := range []step{reach, shutOutMovers, migrate, regenerate, admit} {
		for _, s := range slices.Backward(stores.All()) {
			err := s.Visit(ctx, func(p *store.Primary, present int) error {
				if present < format.ServesFrom || present >= format.Present {
					return nil
				}
				return do(ctx, p)
			})
			if err != nil {
				return fmt.Errorf("store %s: %w", s.Name, err)
			}
		}
	}
	return nil
}

// reach lets nothing begin while a store is down.
func reach(context.Context, *store.Primary) error { return nil }

// shutOutMovers ends every stream's term, and lets no older mover begin one. So only one version ever reads an outbox or writes a copy.
// The error is one that a mover waits out. For a plain violation it would undo its move.
func shutOutMovers(ctx context.Context, p *store.Primary) error {
	constrain := fmt.Sprintf(`ALTER TABLE cleave.streams DROP CONSTRAINT IF EXISTS restart_the_older_movers, ADD CONSTRAINT restart_the_older_movers
		CHECK (CASE WHEN current_setting('cleave.format', true) = '%d' THEN true
			ELSE cleave.doom('40001', 'the stores are being upgraded: restart_the_older_movers', 'Start each mover with the new version.') IS NULL END) NOT VALID`, format.Present)
	return fence.Gently(ctx, p.Pool, "shut out older movers", func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SELECT cleave.run_own_ddl($1)`, constrain)
		if err == nil {
			_, err = tx.Exec(ctx, `UPDATE cleave.streams SET term = nextval('cleave.stamps')`)
		}
		return err
	})
}

func migrate(ctx context.Context, p *store.Primary) error {
	began := time.Now()
	err := fence.Gently(ctx, p.Pool, "upgrade cleave's schema", func(tx pgx.Tx) error {
		began = time.Now()
		return store.MigrateInUse(ctx, tx)
	})
	if err == nil {
		slog.Info("upgraded a store's tables and functions", "store", p.Store.Name, "to", format.Present, "took", time.Since(began))
		crashpoint.Hit("upgrade/migrated")
	}
	return err
}

func regenerate(ctx context.Context, p *store.Primary) error {
	var statements []string
	if err := p.Pool.QueryRow(ctx, `SELECT ARRAY(SELECT cleave.regenerations())`).Scan(&statements); err != nil {
		return err
	}
	for _, statement := range statements {
		err := fence.Gently(ctx, p.Pool, "upgrade the generated code", func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, statement)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func admit(ctx context.Context, p *store.Primary) error {
	_, err := p.Pool.Exec(ctx, `UPDATE cleave.upgrade SET admitted = true; SELECT cleave.touch()`)
	return err
}

const (
	// silence is how long no older process must have renewed. An idle router does so every 3 s.
	silence = 10 * time.Second
	// longestGap is a little more than an idle coordinator has between two grants. A longer one is an outage, which says nothing about the others.
	longestGap = 5 * time.Second
)

// Finisher ends an upgrade once the older processes have gone. One that was only paused or cut off is refused from then on.
type Finisher struct {
	Stores *store.Set

	renewal       int64
	primary       *store.Primary
	heard, looked time.Time
}

// Step takes a grant on the first store, where every process renews.
func (f *Finisher) Step(ctx context.Context, g *store.Grant) error {
	defer sleep.For(ctx, time.Second)
	if !g.State.Upgrading {
		return nil
	}
	var renewal int64
	if err := g.Pool.QueryRow(ctx, `SELECT last_value FROM cleave.last_older_renewal`).Scan(&renewal); err != nil {
		return err
	}
	if renewal != f.renewal || g.Primary != f.primary || time.Since(f.looked) > longestGap {
		f.renewal, f.primary, f.heard = renewal, g.Primary, time.Now()
	}
	if f.looked = time.Now(); time.Since(f.heard) < silence {
		return nil
	}
	f.primary = nil // after a failure, listen again
	if err := f.each(ctx, `UPDATE cleave.meta SET format = (SELECT format FROM cleave.upgrade)`); err != nil {
		return err
	}
	var outwaited errgroup.Group
	for _, s := range f.Stores.All() {
		outwaited.Go(func() error { return s.OutwaitLeases(ctx) })
	}
	if err := outwaited.Wait(); err != nil {
		return err
	}
	err := f.each(ctx, `SELECT cleave.run_own_ddl('ALTER TABLE cleave.streams DROP CONSTRAINT IF EXISTS restart_the_older_movers');
		DELETE FROM cleave.upgrade; SELECT cleave.touch()`)
	if err == nil {
		slog.Info("the upgrade has ended", "format", format.Present)
	}
	return err
}

// each begins only if every store is up. It leaves alone a store that has no such upgrade to end.
func (f *Finisher) each(ctx context.Context, sql string) error {
	var grants []*store.Grant
	for _, s := range slices.Backward(f.Stores.All()) {
		g, err := s.AwaitBriefly(ctx)
		if err != nil {
			return err
		}
		grants = append(grants, g)
	}
	for _, g := range grants {
		err := fence.Gently(ctx, g.Pool, "end the upgrade", func(tx pgx.Tx) error {
			var ours bool
			err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cleave.upgrade WHERE format = $1 AND admitted)`, format.Present).Scan(&ours)
			if ours {
				_, err = tx.Exec(ctx, sql)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
