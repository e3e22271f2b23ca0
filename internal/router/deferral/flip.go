package deferral

import (
	"sync"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/hot/batch"
	"cleave/internal/pg/auth"
	"cleave/internal/router/versions"
	"cleave/internal/router/view"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// ReadyForFlip gets what the session's work would need in a moving group's other store. It does not wait.
func (d *Deferral) ReadyForFlip(place view.Place) {
	if place.Imminent && d.hot.seated.Load() >= int64(4*d.hot.crowd) {
		d.hot.foreseeFlips()
	}
	follower, err := d.Stores.Get(place.Peer)
	if err == nil && d.Pools.Reserve(place.Store, follower, d.Login) && follower.Index > 0 {
		h, stamp := d.hot, d.Tx.SchemaStamp()
		contain.Go(func() {
			if follower.Stagger(h.Life) {
				_, _ = h.OIDs.Get(h.Life, follower, stamp) // the first use would try again
			}
		})
	}
}

// readyForFlips keeps a lease and connections on each store that follows one of a store's groups. It does not wait.
func (h *HotRows) readyForFlips(pools *pool.Pools, owner *store.Store, login auth.Login) {
	h.foreseeFlips()
	for _, name := range h.Tracker.Latest().Followers(owner) {
		if follower, err := h.Stores.Get(name); err == nil {
			follower.Want()
			pools.Reserve(owner, follower, login)
		}
	}
}

// foresight has the place for which each piece of work ahead of a flip was last done.
type foresight struct{ done sync.Map }

// due is true once before a hold, and once in it.
func (f *foresight) due(work any, place view.Place) bool {
	if last, _ := f.done.Load(work); last == place {
		return false
	}
	last, _ := f.done.Swap(work, place)
	return last != place
}

func (h *HotRows) foreseeFlips() {
	for _, group := range h.Tracker.Latest().Imminent() {
		h.foreseeFlip(group)
	}
}

// foreseeFlip gets what a busy process will need of a group's next owner, once its flip is imminent.
func (h *HotRows) foreseeFlip(group int) {
	v := h.Tracker.Latest()
	place := v.Place(group)
	if !place.Imminent || place.Peer == "" || v.Catalog == nil { // as in a process that has just started
		return
	}
	follower, err := h.Stores.Get(place.Peer)
	if err != nil || !h.foresight.due(group, place) {
		return
	}
	if place.Open {
		h.warmOwn(place.Store, follower)
	}
	for _, rel := range v.Catalog.Relations {
		if rel.Group == group && h.heat.HasDeferredWrites(rel.Qualified) && h.foreseeDefinition(rel, follower) && h.Versions.Has(place.Store, rel, versions.Batched) {
			contain.Go(func() { _, _ = h.Versions.Claim(h.Life, follower, rel, versions.Batched) }) // its use would try again
		}
	}
}

// mostOwn are opened by all routers together.
const mostOwn = 96

// warmOwn opens the connections that barriers and commits between two stores will need. One that finds none free waits for a login.
func (h *HotRows) warmOwn(stores ...*store.Store) {
	for _, at := range stores {
		if g, n := at.Want(), min(h.crowd+h.pipelines, max(mostOwn/at.Peers(), 1)); !g.Valid() || int(g.Pool.Stat().TotalConns()) < n {
			contain.Go(func() { batch.GrowOwn(h.Life, at, n) })
		}
	}
}

func (d *Deferral) joinBacklog() {
	if !d.metFlip && d.Tracker.Latest().AnyHeld() {
		d.metFlip = true
		d.hot.backlog.Add(1)
	}
}

func (d *Deferral) leaveBacklog() {
	if d.metFlip {
		d.metFlip = false
		d.hot.backlog.Add(-1)
	}
}

// YieldToBacklog comes before work that would hold up the orders which a flip has just released. It spares a client that has a short timeout.
func (d *Deferral) YieldToBacklog() {
	if t := d.Env.Timeouts; d.inside == nil && d.held == nil && !isShort(t.Lock) && !isShort(t.Statement) && !d.Tracker.Latest().AnyHeld() {
		d.hot.backlog.Yield(d.Tx.Context())
	}
}

func isShort(timeout time.Duration) bool { return timeout > 0 && timeout < time.Second }

// enterSequel comes before a transaction gets a hot row to itself. If it went on to meet a flip of another group, the orders that are
// inside that group would wait for its row, the flip for them, and it for the flip.
func (d *Deferral) enterSequel() {
	if d.study.first == nil || !d.Tx.View.AnyMoving() {
		return
	}
	for _, table := range d.study.first.Expect().Writes {
		if rel := d.relationNamed(table); rel != nil && d.Tx.View.Place(rel.Group).Peer != "" {
			d.enterAhead(table)
		}
	}
}
