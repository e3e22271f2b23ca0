package coordinator

import (
	"context"
	"log/slog"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// standInEvery is slower than a coordinator's pace, since every router may stand in at once. Each further standInCrowd in the
// cluster file go at half the pace of those before them.
const (
	standInEvery   = 250 * time.Millisecond
	standInCrowd   = 4
	standInSlowest = 4 // halvings
)

// StandIn does the work that cannot wait for a coordinator, whenever absent says that there is none, until ctx ends. It is for
// routers. They would otherwise pile decisions up, and wait for good for the locks of one that is lost. It leaves alone a store
// on which the router has no lease. Rank is its place in the cluster file, and heldUp is as in Coordinator.
func StandIn(ctx context.Context, stores *store.Set, rank int, absent func() bool, heldUp func(context.Context) bool) {
	c := &Coordinator{stores: stores}
	go stores.Each(ctx, func(ctx context.Context, s *store.Store) {
		settler := &settler{Coordinator: c, store: s}
		settle := func(ctx context.Context, g *store.Grant) error {
			if waits, err := waitsForPrepared(ctx, g, heldUp(ctx)); !waits {
				return err
			}
			return settler.step(ctx, g)
		}
		reaper, clock := &reaper{store: s, roster: c.rosters.Of(s), heldUp: heldUp}, &epochClock{stores: stores, store: s}
		for _, step := range []func(context.Context, *store.Grant) error{reaper.step, settle, clock.step} {
			go func() {
				for sleep.ToBeat(ctx, standInEvery<<min(rank/standInCrowd, standInSlowest)) {
					if !absent() {
						continue
					}
					stores.Rouse(ctx) // this is work too
					if g := s.Last(); g.Valid() {
						if err := step(ctx, g); err != nil {
							slog.Debug("cannot stand in for a coordinator", "store", s.Name, "error", err)
						}
					}
				}
			}()
		}
		<-ctx.Done()
	})
}

// waitsForPrepared says whether a prepared transaction holds a backend up, or could be the cause of a wait that no store shows.
func waitsForPrepared(ctx context.Context, g *store.Grant, unseen bool) (waits bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	err = g.Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_prepared_xact())
		AND ($1 OR EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE CASE WHEN wait_event_type = 'Lock' THEN 0 = ANY (pg_blocking_pids(pid)) END))`, unseen).Scan(&waits)
	return waits, err
}
