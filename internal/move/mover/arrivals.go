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

// sweepArrivals does the part of a move's end that has to wait for old snapshots. Nothing else waits for it.
func sweepArrivals(ctx context.Context, stores *store.Set) {
	for sleep.For(ctx, sweepEvery) {
		for _, s := range stores.All() {
			if g := s.Last(); g.Valid() && g.State.Seeded {
				brief, cancel := context.WithTimeout(ctx, abortPatience)
				if err := errors.Join(fence.DropSpentArrivals(brief, g.Pool), dropSpentSeals(brief, s)); err != nil {
					slog.Debug("a table keeps out old snapshots for longer than it must", "store", s.Name, "error", err)
				}
				cancel()
			}
		}
	}
}

// spentPatience is how long a spent read guard's readers are waited for, before it is left to the next sweep.
const spentPatience = time.Second

func dropSpentSeals(ctx context.Context, s *store.Store) error {
	db, err := s.Pool(ctx)
	if err != nil {
		return err
	}
	return fence.DropSpentGuards(ctx, db, spentPatience)
}
