package mover

import (
	"context"
	"log/slog"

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
				if err := fence.DropSpentArrivals(brief, g.Pool); err != nil {
					slog.Debug("a table keeps out old snapshots for longer than it must", "store", s.Name, "error", err)
				}
				cancel()
			}
		}
	}
}
