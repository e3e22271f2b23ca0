package deferral

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/hot/shape"
	"cleave/internal/router/lazy"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// This file reads the definitions of the tables whose statements are rehearsed, ahead of their use where it can.

type tableKey struct {
	table *catalog.Relation
	store *store.Store
}

type definition = lazy.Value[*shape.Table]

func (h *HotRows) definition(rel *catalog.Relation, at *store.Store) (*shape.Table, error) {
	def := &definition{}
	if earlier, found, _ := h.tables.PeekOrAdd(tableKey{rel, at}, def); found {
		if known := earlier.Value.Load(); known != nil && (*known).Stale.Load() {
			h.tables.Add(tableKey{rel, at}, def)
		} else {
			def = earlier
		}
	}
	return def.Get(func() (*shape.Table, error) {
		var table *shape.Table
		err := h.consult(at, func(ctx context.Context, conn *pgxpool.Conn) (err error) {
			table, err = shape.LoadTable(ctx, conn, rel, at.Name)
			return err
		})
		return table, err
	})
}

// consult lends one of cleave's own connections for a query of the catalogs. Such queries take turns if they can, since
// a backend that is new to them takes ten times as long.
func (h *HotRows) consult(at *store.Store, query func(context.Context, *pgxpool.Conn) error) error {
	select {
	case h.studying[at.Index] <- struct{}{}:
		defer func() { <-h.studying[at.Index] }()
	case <-time.After(definitionWait / 8):
	}
	ctx, cancel := context.WithTimeout(h.Life, definitionWait)
	defer cancel()
	db, err := at.Pool(ctx)
	if err != nil {
		return err
	}
	return db.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return query(ctx, conn) })
}

// foreseeDefinition starts to read a definition that is about to be needed.
func (h *HotRows) foreseeDefinition(rel *catalog.Relation, at *store.Store) {
	if !h.tables.Contains(tableKey{rel, at}) {
		go h.definition(rel, at) //nolint:errcheck // its use would try again
	}
}

// foreseeFlip reads from a group's follower the definitions that are in use, while a flip holds their statements.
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
	for _, key := range h.tables.Keys() {
		if key.store == place.Store && key.table.Group == group && slices.Contains(v.Catalog.Relations, key.table) {
			h.foreseeDefinition(key.table, follower)
		}
	}
}
