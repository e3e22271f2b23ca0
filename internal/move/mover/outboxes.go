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
	overfull := map[*store.Store]replicate.Overfull{}
	for sleep.For(ctx, sweepEvery) {
		for _, s := range stores.All() {
			g := s.Up()
			if g == nil || !slices.ContainsFunc(g.State.Authority, func(a store.Authority) bool { return a.Peer != "" }) {
				continue
			}
			brief, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(g.Context(), cancel)
			now, dropped, err := replicate.CapOutboxes(brief, g.Pool, overfull[s], func(group int) string { return followerPosition(brief, stores, g.State, group) })
			if overfull[s] = now; err != nil {
				slog.Debug("the outboxes will be measured later", "store", s.Name, "error", err)
			} else if len(dropped) > 0 {
				slog.Warn("an outbox has passed its cap, so its tables will be copied again", "store", s.Name, "groups", dropped)
			}
			stop()
			cancel()
		}
	}
}

// followerPosition is "" for a follower that is down or does not answer.
func followerPosition(ctx context.Context, stores *store.Set, owner *store.State, group int) string {
	authority, _ := owner.Group(group)
	follower, err := stores.Get(authority.Peer)
	if err != nil {
		return ""
	}
	g := follower.Up()
	if g == nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, sweepEvery)
	defer cancel()
	return replicate.Position(ctx, g.Pool, group)
}
