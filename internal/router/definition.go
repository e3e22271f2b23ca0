package router

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/hot/shape"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// This file reads the definitions of the tables whose statements are rehearsed, ahead of their use where it can.

type tableKey struct {
	table *catalog.Relation
	store *store.Store
}

type definition = lazy[*shape.Table]

func (r *Router) definition(rel *catalog.Relation, at *store.Store) (*shape.Table, error) {
	def := &definition{}
	if earlier, found, _ := r.hot.tables.PeekOrAdd(tableKey{rel, at}, def); found {
		if known := earlier.value.Load(); known != nil && (*known).Stale.Load() {
			r.hot.tables.Add(tableKey{rel, at}, def)
		} else {
			def = earlier
		}
	}
	return def.get(func() (*shape.Table, error) {
		var table *shape.Table
		err := r.consult(at, func(ctx context.Context, conn *pgxpool.Conn) (err error) {
			table, err = shape.LoadTable(ctx, conn, rel, at.Name)
			return err
		})
		return table, err
	})
}

// consult lends one of cleave's own connections for a query of the catalogs. Such queries take turns if they can, since
// a backend that is new to them takes ten times as long.
func (r *Router) consult(at *store.Store, query func(context.Context, *pgxpool.Conn) error) error {
	select {
	case r.hot.studying[at.Index] <- struct{}{}:
		defer func() { <-r.hot.studying[at.Index] }()
	case <-time.After(definitionWait / 8):
	}
	ctx, cancel := context.WithTimeout(r.life, definitionWait)
	defer cancel()
	db, err := at.Pool(ctx)
	if err != nil {
		return err
	}
	return db.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return query(ctx, conn) })
}

// foreseeDefinition starts to read a definition that is about to be needed.
func (r *Router) foreseeDefinition(rel *catalog.Relation, at *store.Store) {
	if !r.hot.tables.Contains(tableKey{rel, at}) {
		go r.definition(rel, at) //nolint:errcheck // its use would try again
	}
}

// foreseeFlip reads from a group's follower the definitions that are in use, while a flip holds their statements.
func (r *Router) foreseeFlip(group int) {
	v := r.tracker.Latest()
	place := v.Place(group)
	if place.Open || place.Peer == "" {
		return
	}
	follower, err := r.stores.Get(place.Peer)
	if err != nil {
		return
	}
	for _, key := range r.hot.tables.Keys() {
		if key.store == place.Store && key.table.Group == group && slices.Contains(v.Catalog.Relations, key.table) {
			r.foreseeDefinition(key.table, follower)
		}
	}
}
