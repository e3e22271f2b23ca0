package deferral

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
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

// warmFollower has a moving table's other store parse a rehearsal, every few seconds. It does not wait.
func (d *Deferral) warmFollower(table *catalog.Relation, sc *script, q wire.Query) {
	const every = 3
	now, last := time.Now().Unix(), sc.warmed.Load()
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
		_ = d.hot.consult(follower, func(ctx context.Context, conn *pgxpool.Conn) error { // it may yet lack indexes, so none is kept
			_, err := shape.LoadTable(ctx, conn, table, peer)
			return err
		})
		var oids wire.Translator
		if follower.Index > 0 {
			if oids, err = d.OIDs.Get(d.Life, follower, schema); err != nil {
				return
			}
		}
		d.Pools.Warm(d.Life, follower, login, settings, d.hot.pipelines+2, func(conn *pool.Conn) {
			conn.Translator = oids
			conn.QueueSilent(&setUp)
			conn.QueueDescribe(&wire.Query{SQL: q.SQL, ParamOIDs: q.ParamOIDs, Once: true})
			conn.QueueSync()
			_, _ = conn.Receive(&state.Description{}, nil)
		})
	}()
}
