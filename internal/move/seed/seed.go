// Package seed gives a store the application's roles and whole schema, and keeps watch that the stores agree on them.
package seed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/store/catalogedit"
)

// UnfitError reports a store that trying again will not seed.
type UnfitError struct {
	Store string
	Err   error
}

func (e *UnfitError) Error() string { return fmt.Sprintf("cannot seed store %s: %v", e.Store, e.Err) }

func (e *UnfitError) Unwrap() error { return e.Err }

// Store gives the target the first store's schema, with every table a placeholder, unless it has it already.
func Store(ctx context.Context, c *config.Cluster, stores *store.Set, target *store.Store) error {
	if err := Roles(ctx, stores, target); err != nil {
		return err
	}
	to, err := target.Refresh(ctx)
	if err == nil && !to.State.Seeded {
		err = copySchema(ctx, c, stores, target)
	}
	if err != nil {
		return err
	}
	return amendRoll(ctx, stores.First(), noteSeededSQL, target.Name)
}

func copySchema(ctx context.Context, c *config.Cluster, stores *store.Set, target *store.Store) error {
	waiting.Store(target, true)
	defer waiting.Delete(target)
	if err := turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	if target.Last().State.Seeded {
		return nil
	}
	for restarts := 0; ; restarts++ {
		err := WithoutDDL(ctx, stores, func(ctx context.Context, from *store.Grant) error {
			ctx, insist := giveWay(ctx, from)
			if restarts >= mostRestarts {
				_ = insist()
			}
			err := seedWaiting(ctx, c, stores, from, target, insist)
			if err != nil && errors.Is(context.Cause(ctx), errGaveWay) {
				return errGaveWay
			}
			return err
		})
		if !errors.Is(err, errGaveWay) {
			return err
		}
		slog.Info("copying the schema again, after a migration", "to", target.Name)
	}
}

// blueprint is what a store is seeded from.
type blueprint struct {
	script string
	model  description
	insist func() error // see giveWay
}

func seedWaiting(ctx context.Context, c *config.Cluster, stores *store.Set, from *store.Grant, target *store.Store, insist func() error) (err error) {
	if err := watchForStrays(ctx, from); err != nil {
		return err
	}
	plan := blueprint{insist: insist}
	if plan.script, err = dump(ctx, c, from.Primary, target.Name); err != nil {
		return err
	}
	if plan.model, err = describe(ctx, stores.First(), everything); err != nil {
		return err
	}
	crashpoint.Hit("seed/dumped")
	var others sync.WaitGroup
	defer others.Wait()
	for _, s := range stores.All() {
		if _, waits := waiting.Load(s); waits && s != target && s.Last().Valid() {
			others.Go(func() { _ = install(ctx, stores.First(), s, plan) }) // after a failure it has a turn of its own
		}
	}
	return install(ctx, stores.First(), target, plan)
}

// DDL waits while a store is seeded, so the stores that are waiting for their turn in this process share one.
var (
	turn    = semaphore.NewWeighted(1)
	waiting sync.Map // *store.Store
)

func install(ctx context.Context, first, target *store.Store, plan blueprint) error {
	slog.Info("copying the schema", "to", target.Name)
	stamp, err := enrol(ctx, first, target.Name)
	if err != nil {
		return err
	}
	err = restore(ctx, target.Last().Primary, target.Name, stamp, plan)
	if _, unfit := errors.AsType[*UnfitError](err); unfit {
		return errors.Join(err, amendRoll(ctx, first, withdrawSQL, target.Name))
	} else if err != nil {
		return err
	}
	return target.Announce(ctx)
}

// asReplica keeps the application's event triggers from firing.
const asReplica = `SET LOCAL session_replication_role = replica; `

// watchForStrays first waits for the direct connections' DDL that is open, which is no stray.
func watchForStrays(ctx context.Context, first *store.Grant) error {
	_, err := first.Pool.Exec(ctx, `SELECT cleave.watch_ddl();
		SELECT pg_advisory_xact_lock(hashtextextended('cleave split', 0)) WHERE NOT EXISTS (SELECT FROM cleave.split);
		SELECT cleave.witness_all() WHERE NOT EXISTS (SELECT FROM cleave.split);
		INSERT INTO cleave.split SELECT WHERE NOT EXISTS (SELECT FROM cleave.split)`)
	return err
}

// restore runs the script, sees that the result has the facts of the model, and marks the store seeded, in one transaction.
func restore(ctx context.Context, to *store.Primary, name, stamp string, plan blueprint) error {
	conn, err := to.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		var seeded bool
		var occupant *string
		if _, err := tx.Exec(ctx, `SET idle_in_transaction_session_timeout = '10s'`); err != nil {
			return err
		}
		err := tx.QueryRow(ctx, `SELECT seeded, (SELECT min(relation::text) FROM cleave.placements) FROM cleave.meta FOR UPDATE`).
			Scan(&seeded, &occupant)
		switch {
		case err != nil || seeded:
			return err
		case occupant != nil:
			return &UnfitError{name, fmt.Errorf("its database is not empty (it has %s); give it an empty one", *occupant)}
		}
		if _, err := tx.Exec(ctx, asReplica+catalogedit.MakeInert+`; `+unconverted); err != nil {
			return err
		}
		if _, err := tx.Exec(ctx, plan.script); sqlstate.IsRefusal(err) {
			return &UnfitError{name, fmt.Errorf("it refused the first store's schema: %w", err)}
		} else if err != nil {
			return err
		}
		if _, err := tx.Exec(ctx, store.ResetAll+asReplica+catalogedit.Revive+`; SELECT cleave.watch_ddl(); SELECT cleave.reconcile()`+
			`; INSERT INTO cleave.split DEFAULT VALUES; SELECT cleave.guard_setval(), cleave.refuse_unwatched_ddl(), cleave.witness_all()`); err != nil {
			return err
		}
		copied, err := describeIn(ctx, tx, name, everything)
		if err != nil {
			return err
		}
		if findings := plan.model.differences(copied, false); findings != nil {
			return &UnfitError{name, fmt.Errorf("its schema would not mean the same: %s", strings.Join(abridged(findings, name), "; "))}
		}
		if err := plan.insist(); err != nil {
			return err
		}
		_, err = tx.Exec(ctx, `WITH seeded AS (UPDATE cleave.meta SET seeded = true, stamp = $1, version = version + 1) SELECT pg_notify('cleave', '')`, stamp)
		return err
	})
}
