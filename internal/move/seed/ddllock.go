package seed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// TablePatience is the lock_timeout for work under WithoutDDL. Whoever has locked a table may be waiting to run DDL,
// and no detector would see that cycle.
const TablePatience = "1s"

var errTableLocked = errors.New("a table is locked")

// StartOverIfLocked makes WithoutDDL let DDL through and begin again, if TablePatience has run out.
func StartOverIfLocked(err error) error {
	if sqlstate.Of(err) == sqlstate.LockNotAvailable {
		return fmt.Errorf("%w: %w", errTableLocked, err)
	}
	return err
}

// WithoutDDL runs work while no router can run DDL. The work's context ends if that stops being so. A paused caller
// loses the lock after a few seconds.
func WithoutDDL(ctx context.Context, stores *store.Set, work func(context.Context, *store.Grant) error) error {
	for {
		if err := holdDDLLock(ctx, stores, work); !errors.Is(err, errTableLocked) || ctx.Err() != nil {
			return err
		}
	}
}

// AwaitCommits is for work under WithoutDDL. DDL lets go of that lock when the first store commits it, and may be prepared in the others
// for a while longer. There it has the lock that keeps a move's steps out.
func AwaitCommits(ctx context.Context, stores ...*store.Store) error {
	for _, s := range stores {
		db, err := s.Pool(ctx)
		if err == nil {
			_, err = db.Exec(ctx, `SET LOCAL lock_timeout = '`+TablePatience+`'; SELECT pg_advisory_xact_lock(hashtextextended('cleave steps', 0))`)
		}
		if err != nil {
			return StartOverIfLocked(err)
		}
	}
	return nil
}

func holdDDLLock(ctx context.Context, stores *store.Set, work func(context.Context, *store.Grant) error) error {
	first, err := stores.First().Await(ctx)
	if err != nil {
		return err
	}
	conn, err := first.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	if _, err := conn.Exec(ctx, `SET idle_session_timeout = '5s'; SELECT pg_advisory_lock(hashtextextended('cleave ddl', 0))`); err != nil {
		return fmt.Errorf("wait for running DDL: %w", err)
	}
	locked, ctx := errgroup.WithContext(ctx)
	done := make(chan struct{})
	locked.Go(func() error { defer close(done); return work(ctx, first) })
	locked.Go(func() error {
		for {
			select {
			case <-done:
				return nil
			case <-time.After(store.Lease / 4):
			}
			if err := conn.Ping(context.WithoutCancel(ctx)); err != nil {
				return fmt.Errorf("lost the lock that keeps DDL out: %w", err)
			}
		}
	})
	return locked.Wait()
}
