package mover

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// sweepArrivals does the part of a move's end that has to wait for old snapshots and readers. Nothing else waits for it.
func sweepArrivals(ctx context.Context, stores *store.Set) {
	stores.Each(ctx, func(ctx context.Context, s *store.Store) {
		for sleep.For(ctx, sweepEvery) {
			if g := s.Up(); g != nil && g.State.Seeded {
				brief, cancel := context.WithTimeout(ctx, abortPatience)
				if err := errors.Join(fence.DropSpentArrivals(brief, g.Pool), fence.StandDown(brief, g.Pool), fence.DropSpentGuards(brief, g.Pool)); err != nil {
					slog.Debug("a move's read guards stay for longer than they must", "store", s.Name, "error", err)
				}
				cancel()
			}
		}
	})
}

// spentPatience is how much longer a move's end waits for its spent read guards to be dropped, before it leaves them to the sweep.
const spentPatience = time.Second

// dropSpentGuards starts to wait for their readers, so that later ones do not count. It returns the rest of that wait.
func dropSpentGuards(ctx context.Context, s *store.Store) (finish func() error) {
	ctx, cancel := context.WithCancel(fence.OnWait(ctx, func(string) func() { return nil }))
	dropped := make(chan error, 1)
	go func() {
		defer cancel()
		db, err := s.Pool(ctx)
		if err == nil {
			err = fence.DropSpentGuards(ctx, db)
		}
		dropped <- err
	}()
	return func() error {
		defer cancel()
		select {
		case err := <-dropped:
			return err
		case <-time.After(spentPatience):
			return nil
		}
	}
}
