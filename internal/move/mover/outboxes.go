package mover

import (
	"context"
	"log/slog"
	"slices"

	"cleave/internal/base/sleep"
	"cleave/internal/move/replicate"
	"cleave/internal/store"
)

// capOutboxes needs no job and no follower, since an outbox grows most while those are gone.
func capOutboxes(ctx context.Context, stores *store.Set) {
	overfull := map[*store.Store][]int32{}
	for sleep.For(ctx, sweepEvery) {
		for _, s := range stores.All() {
			g, last := s.Up(), overfull[s]
			if g == nil || !slices.ContainsFunc(g.State.Authority, func(a store.Authority) bool { return a.Peer != "" }) {
				continue
			}
			brief, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(g.Context(), cancel)
			now, err := replicate.CapOutboxes(brief, g.Pool, last)
			if overfull[s] = now; err != nil {
				slog.Debug("the outboxes will be measured later", "store", s.Name, "error", err)
			} else if slices.ContainsFunc(now, func(group int32) bool { return slices.Contains(last, group) }) {
				slog.Warn("an outbox has passed its cap, so its tables will be copied again", "store", s.Name, "groups", now)
			}
			stop()
			cancel()
		}
	}
}
