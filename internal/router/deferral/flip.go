package deferral

import (
	"time"

	"cleave/internal/hot/batch"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/versions"
	"cleave/internal/router/view"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// ReadyForFlip gets what the session's work would need in a moving group's other store. It does not wait.
func (d *Deferral) ReadyForFlip(place view.Place) {
	follower, err := d.Stores.Get(place.Peer)
	if err == nil && d.Pools.Reserve(place.Store, follower, d.Login) && follower.Index > 0 {
		go d.OIDs.Get(d.Life, follower, d.Tx.SchemaStamp()) //nolint:errcheck // the first use would try again
	}
}

// readyForFlips keeps a lease and connections on each store that follows one of a store's groups. It does not wait.
func (h *HotRows) readyForFlips(pools *pool.Pools, owner *store.Store, login auth.Login) {
	for _, name := range h.Tracker.Latest().Followers(owner) {
		if follower, err := h.Stores.Get(name); err == nil {
			follower.Want()
			pools.Reserve(owner, follower, login)
		}
	}
}

// warmFollower has a moving table's other store prepare a rehearsal, every few seconds. It does not wait.
// A new script is left alone at first, since it may have come with a flip, after which both stores are at their busiest.
func (d *Deferral) warmFollower(table *catalog.Relation, sc *script, q wire.Query) {
	const first, every = 2, 8
	now := time.Now().Unix()
	sc.warmed.CompareAndSwap(0, now+first-every)
	last := sc.warmed.Load()
	peer := d.Tx.View.Place(table.Group).Peer
	if peer == "" || now < last+every || !sc.warmed.CompareAndSwap(last, now) {
		return
	}
	follower, err := d.Stores.Get(peer)
	settings, unknown := d.keeper.RehearsalSettings()
	if err != nil || unknown != nil || !follower.Last().Valid() {
		return
	}
	login, setUp, schema := d.Login, wire.Text(beginRehearsals, d.Tx.View.Epochs), d.Tx.SchemaStamp()
	go func() {
		var oids wire.Translator
		if follower.Index > 0 {
			if oids, err = d.OIDs.Get(d.Life, follower, schema); err != nil {
				return
			}
		}
		d.Pools.Warm(d.Life, follower, login, settings, d.hot.pipelines+2, func(conn *pool.Conn) {
			if conn.Translator = oids; conn.Schema != schema {
				conn.ForgetPrepared()
				conn.Schema = schema
			}
			conn.QueueSilent(&setUp)
			conn.QueueDescribe(&wire.Query{SQL: q.SQL, ParamOIDs: q.ParamOIDs})
			conn.QueueSilent(new(batch.OpenTables([]string{table.Qualified})))
			conn.QueueSync()
			_, _ = conn.Receive(&state.Description{}, nil)
		})
	}()
}

// foreseeFlip gets what deferred writes will need of a group's next owner, while a flip holds them.
func (h *HotRows) foreseeFlip(group int) {
	v := h.Tracker.Latest()
	place := v.Place(group)
	if place.Open || place.Peer == "" {
		return
	}
	follower, err := h.Stores.Get(place.Peer)
	if err != nil {
		return
	}
	for _, rel := range v.Catalog.Relations {
		if rel.Group == group && h.heat.HasDeferredWrites(rel.Qualified) && h.foreseeDefinition(rel, follower) && h.Versions.Has(place.Store, rel, versions.Batched) {
			go h.Versions.Claim(h.Life, follower, rel, versions.Batched) //nolint:errcheck // its use would try again
		}
	}
}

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
