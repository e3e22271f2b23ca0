package coordinator

import (
	"context"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/store"
)

// A coordinator gives up its leases as an idle router does, and then takes each step once a second.

const hasWorkSQL = `SELECT EXISTS (SELECT FROM cleave.leases WHERE split_part(router, '/', 1) <> ALL ($1))
	OR EXISTS (SELECT FROM pg_prepared_xact()) OR EXISTS (SELECT FROM cleave.decisions) OR EXISTS (SELECT FROM cleave.strays WHERE NOT surveyed)`

// keepWatch keeps the coordinator awake while a router uses the store, or has left anything there.
func (c *Coordinator) keepWatch(ctx context.Context, s *store.Store) {
	for sleep.ToBeat(ctx, 2*timing.WatchEvery) {
		if c.hasWork(ctx, s.Up()) {
			c.stores.Rouse(ctx)
		}
	}
}

func (c *Coordinator) hasWork(ctx context.Context, g *store.Grant) (has bool) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return g == nil || len(g.State.Marks) > 0 || !g.State.Watched || g.Pool.QueryRow(ctx, hasWorkSQL, c.peers).Scan(&has) != nil || has
}
