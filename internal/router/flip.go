package router

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/router/view"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// readyForFlip gets what the session's work would need in a moving group's other store. It does not wait.
func (d *deferral) readyForFlip(place view.Place) {
	follower, err := d.stores.Get(place.Peer)
	if err == nil && d.pools.Reserve(place.Store, follower, d.login) && follower.Index > 0 {
		go d.oids.Get(d.life, follower, d.tx.SchemaStamp()) //nolint:errcheck // the first use would try again
	}
}

// readyForFlips keeps a lease and connections on each store that follows one of a store's groups. It does not wait.
func (h *hotRows) readyForFlips(pools *pool.Pools, owner *store.Store, login auth.Login) {
	for _, name := range h.tracker.Latest().Followers(owner) {
		if follower, err := h.stores.Get(name); err == nil {
			follower.Want()
			pools.Reserve(owner, follower, login)
		}
	}
}

// warmFollower has a moving table's other store parse a rehearsal, every few seconds. It does not wait.
func (d *deferral) warmFollower(table *catalog.Relation, sc *script, q wire.Query) {
	const every = 3
	now, last := time.Now().Unix(), sc.warmed.Load()
	peer := d.tx.View.Place(table.Group).Peer
	if peer == "" || now < last+every || !sc.warmed.CompareAndSwap(last, now) {
		return
	}
	follower, err := d.stores.Get(peer)
	settings, unknown := d.keeper.rehearsalSettings()
	if err != nil || unknown != nil || !follower.Last().Valid() {
		return
	}
	login, setUp, schema := d.login, wire.Text(beginRehearsals, d.tx.View.Epochs), d.tx.SchemaStamp()
	go func() {
		_ = d.hot.consult(follower, func(ctx context.Context, conn *pgxpool.Conn) error { // it may yet lack indexes, so none is kept
			_, err := shape.LoadTable(ctx, conn, table, peer)
			return err
		})
		var oids wire.Translator
		if follower.Index > 0 {
			if oids, err = d.oids.Get(d.life, follower, schema); err != nil {
				return
			}
		}
		d.pools.Warm(d.life, follower, login, settings, d.hot.pipelines+2, func(conn *pool.Conn) {
			conn.Translator = oids
			conn.QueueSilent(&setUp)
			conn.QueueDescribe(&wire.Query{SQL: q.SQL, ParamOIDs: q.ParamOIDs, Once: true})
			conn.QueueSync()
			_, _ = conn.Receive(&description{}, nil)
		})
	}()
}
