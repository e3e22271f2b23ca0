package view

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/timing"
	"cleave/internal/move/cutover"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// searchAfter is how long a group may have no known owner before the router looks in the stores that it does not use.
const searchAfter = 50 * time.Millisecond

// Latest returns the newest view, whose catalog is nil before the first has been loaded.
func (t *Tracker) Latest() *View { return t.current.Load() }

// ChangedSince says whether a group has moved or is in a flip, or the schema has changed, since v.
func (t *Tracker) ChangedSince(v *View) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	flipping := func(s *store.State) bool { return s != nil && slices.ContainsFunc(s.Authority, inFlip) }
	return slices.ContainsFunc(t.states, flipping) || t.Latest().Stamp != v.Stamp || t.catalogIsOld()
}

// Current returns the newest view, once its catalog can be trusted.
func (t *Tracker) Current(ctx context.Context) (*View, error) {
	if t.Stores.Rouse(ctx); t.knowsSchema() {
		return t.Latest(), nil
	}
	return t.hold(ctx, func(*View) bool { return t.knowsSchema() }, t.schemaUnread)
}

// knowsSchema is false if a schema change may have been acknowledged without this router. None is while the first store's lease runs.
func (t *Tracker) knowsSchema() bool {
	return (!t.behind.Load() || t.Stores.First().Last().Valid()) && !t.blind.Load()
}

func (t *Tracker) schemaUnread(*View) string {
	return "the router has not yet read the schema from store " + t.Stores.First().Name
}

// AwaitCatalog returns a view whose catalog is at least as new as the given version.
func (t *Tracker) AwaitCatalog(ctx context.Context, version int64) (*View, error) {
	return t.hold(ctx, func(v *View) bool { return !t.blind.Load() && v.Catalog != nil && v.Catalog.Version >= version },
		func(*View) string { return "the schema's latest version has not been read" })
}

// Locate waits until a group is open in a store whose lease runs. A writer must later call Leave; a flip waits for that.
func (t *Tracker) Locate(ctx context.Context, group int, writer bool) (Place, error) {
	var place Place
	admit := func(v *View) bool {
		place = v.Place(group)
		if !t.want(place) || !place.Open || !t.knowsSchema() {
			return false
		}
		if writer {
			t.count(group).Add(1)
		}
		if t.Latest().Place(group) == place { // the lease may be newer than v
			return true
		}
		if writer {
			t.Leave(group)
		}
		return false
	}
	if admit(t.Latest()) {
		return place, nil
	}
	start := time.Now()
	search := func(v *View) bool {
		if v.Place(group).Store == nil && time.Since(start) > searchAfter {
			t.Stores.WakeAll()
		}
		return admit(v)
	}
	_, err := t.hold(ctx, search, func(v *View) string {
		if p := v.Place(group); p.Open && p.Store.Last().Valid() {
			return t.schemaUnread(v)
		} else if p.Open {
			return fmt.Sprintf("store %s has no primary", p.Store.Name)
		}
		return fmt.Sprintf("no store that this router can reach owns group %s", v.Catalog.Groups[group])
	})
	return place, err
}

// LocateHeld returns the newest view if a flip holds the group there, and still waits for this router. A read may then begin as if
// there were no hold, since the hand-over is yet to come. Otherwise it returns nil.
func (t *Tracker) LocateHeld(group int) *View {
	v := t.Latest()
	if place := v.Place(group); place.Open || !t.want(place) || !t.knowsSchema() || t.MayHaveHanded(place.Store, v.Version(place.Store)) {
		return nil
	}
	return v
}

// want keeps up the leases on a group's store and on the one that it may flip to, and says whether the former runs.
func (t *Tracker) want(p Place) bool {
	if p.Peer != "" {
		if peer, err := t.Stores.Get(p.Peer); err == nil {
			peer.Want()
		}
	}
	return p.Store != nil && p.Store.Want().Valid()
}

// Leave ends a writer's stay in a group.
func (t *Tracker) Leave(group int) {
	if t.count(group).Add(-1) == 0 {
		if p := t.Latest().Place(group); !p.Open && p.Store != nil {
			p.Store.Kick()
		}
	}
}

func (t *Tracker) count(group int) *atomic.Int64 {
	n, ok := t.writers.Load(group)
	if !ok {
		n, _ = t.writers.LoadOrStore(group, new(atomic.Int64))
	}
	return n.(*atomic.Int64) //nolint:forcetypeassert // the map holds nothing else
}

// hold waits for a view that satisfies ready, for store.HoldLimit at most.
func (t *Tracker) hold(ctx context.Context, ready func(*View) bool, why func(*View) string) (*View, error) {
	limit := time.NewTimer(store.HoldLimit)
	defer limit.Stop()
	// A lease takes effect just after the view that came with it.
	for recheck := time.Millisecond; ; recheck = min(2*recheck, 50*time.Millisecond) {
		v := t.Latest()
		if ready(v) {
			return v, nil
		}
		select {
		case <-v.replaced:
			recheck = time.Millisecond / 2
		case <-time.After(recheck):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-limit.C:
			return nil, sqlstate.Errorf(sqlstate.Retry, "%s", why(v))
		}
	}
}

// backOffLasts is longer than a flip's pause between two attempts.
const backOffLasts = 10 * time.Second

// HasBackedOff says whether a hold of the group has lately ended with no flip.
func (t *Tracker) HasBackedOff(group int) bool {
	noted, _ := t.backedOff.Load(group)
	at, ok := noted.(time.Time)
	return ok && time.Since(at) < backOffLasts
}

// rescueFlips finishes or undoes any flip that has kept a group closed past its deadline.
func (t *Tracker) rescueFlips(ctx context.Context) {
	type closure struct {
		at       *store.Store
		since    time.Time
		rescuing *atomic.Bool
	}
	closed := map[int]closure{}
	for t.Stores.Tick(ctx, timing.RescueEvery) {
		v := t.Latest()
		for group, p := range v.places {
			c, known := closed[group]
			switch {
			case p.Open || p.Store == nil:
				if known && p.Store == c.at {
					t.backedOff.Store(group, time.Now())
				} else if known {
					t.backedOff.Delete(group)
				}
				delete(closed, group)
			case !known:
				closed[group] = closure{at: p.Store, since: time.Now(), rescuing: new(atomic.Bool)}
			case time.Since(c.since) > cutover.Deadline && c.rescuing.CompareAndSwap(false, true):
				contain.Go(func() {
					defer c.rescuing.Store(false)
					ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
					defer cancel()
					if err := cutover.Rescue(ctx, t.Stores, group); err != nil {
						slog.Warn("cannot yet settle a stuck flip", "group", group, "error", err)
					}
				})
			}
		}
		if len(closed) == 0 { // waking is most of what a quiet router costs
			select {
			case <-v.replaced:
			case <-ctx.Done():
			}
		}
	}
}
