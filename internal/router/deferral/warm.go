package deferral

import (
	"context"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A sale's first order on a cold cluster would wait, one after another, for some ten logins and five definitions, and all who come
// meanwhile wait with it. But applications fill their pools before they send anything. So that is when a router gets ready.

// Seated follows a login, and takes the number of sessions that its user has on this router. It does not wait.
func (d *Deferral) Seated(sessions int) {
	h, v := d.hot, d.Tracker.Latest()
	h.seated.Store(int64(sessions))
	if first := d.Stores.First().Last(); sessions != 4*h.crowd || v.Catalog == nil || first == nil || !first.State.Watched {
		return
	}
	origin, err := d.queueOrigin()
	if err != nil {
		return
	}
	login, settings := d.Login, d.Settings
	for _, at := range v.Owners {
		contain.Go(func() {
			busiest, _ := h.library.Busiest(shape.Edition{Store: at.Name, Schema: v.Catalog.Schema}) // or the store stays cold
			var tables []*catalog.Relation
			var names []string
			for _, name := range busiest {
				if rel := v.Catalog.Named(name); rel != nil && v.Place(rel.Group).Store == at {
					tables, names = append(tables, rel), append(names, name)
				}
			}
			if tables == nil {
				return
			}
			h.shareClock(at)
			h.queue.Expect(at, origin, names)
			open := func(conn *pool.Conn) {
				_, _ = conn.Exec(h.Life, wire.Text(beginRehearsals, v.Epochs), batch.OpenTables(names))
				_, _ = h.describeOn(conn, v, "SELECT 1", nil)
			}
			contain.Go(func() { h.Pools.WarmUntilWanted(h.Life, at, login, settings, h.pipelines+h.crowd, open) })
			batch.WarmOwn(at, 2, 0)
			for _, rel := range tables {
				_, _ = h.definition(rel, at) // its use would try again
			}
		})
	}
}

// shareClock gives now() the body that deferred statements need. That drops all the store's plans, which costs least before any is made.
func (h *HotRows) shareClock(at *store.Store) {
	ctx, cancel := context.WithTimeout(h.Life, time.Second)
	defer cancel()
	if db, err := at.Pool(ctx); err == nil {
		_, _ = db.Exec(ctx, clock.ShareSQL) // its first use would try again
	}
}

// leads says whether to defer a statement for the update that may follow. The orders that begin before a rush is noticed take the hot
// row one at a time, ahead of all others. So a router with very many clients expects one from the first two that meet.
func (h *HotRows) leads(habit *hot.Habit) bool {
	return habit.Leads(h.heat, h.crowd) || habit.Opens() && h.seated.Load() >= int64(8*h.crowd)
}
