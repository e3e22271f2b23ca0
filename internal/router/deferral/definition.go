package deferral

import (
	"fmt"
	"sync"

	"cleave/internal/base/contain"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/lazy"
	"cleave/internal/router/state"
	"cleave/internal/router/view"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// This file keeps what the stores say of the tables and statements that are rehearsed. It outlasts a catalog that has only new groups.

type tableKey struct {
	table *catalog.Relation
	store *store.Store
	epoch int64
}

type definition = lazy.Value[*shape.Table]

// keyOf takes a table's owner, or the store that a flip is handing it to.
func keyOf(v *view.View, rel *catalog.Relation, at *store.Store) tableKey {
	place := v.Place(rel.Group)
	if place.Store != at {
		place.Epoch++
	}
	return tableKey{rel, at, max(place.Epoch, 1)}
}

func (h *HotRows) definition(rel *catalog.Relation, at *store.Store) (*shape.Table, error) {
	v := h.Tracker.Latest()
	key, def, anew := keyOf(v, rel, at), &definition{}, false
	if earlier, found, _ := h.tables.PeekOrAdd(key, def); found {
		known := earlier.Value.Load()
		if anew = known != nil && (*known).Stale.Load(); !anew {
			def = earlier
		}
	}
	return def.Get(func() (*shape.Table, error) {
		edition := shape.Edition{Store: at.Name, Schema: v.Catalog.Schema, Epoch: key.epoch}
		table, err := h.library.Table(rel, edition, anew)
		switch { // only an owner's word counts for an obstacle, and the library's text may be from before the flip
		case err != nil || table.Obstacle == "":
		case v.Place(rel.Group).Store != at:
			table.Stale.Store(true)
		case !anew:
			table, err = h.library.Table(rel, edition, true)
		}
		if anew && err == nil {
			h.tables.Add(key, def)
		}
		return table, err
	})
}

// foreseeDefinition starts to read a definition that is about to be needed, and says whether it is the first to.
func (h *HotRows) foreseeDefinition(rel *catalog.Relation, at *store.Store) bool {
	known, _ := h.tables.ContainsOrAdd(keyOf(h.Tracker.Latest(), rel, at), &definition{})
	if !known {
		contain.Go(func() { _, _ = h.definition(rel, at) }) // its use would try again
	}
	return !known
}

type statementKey struct {
	schema          int64
	sql, path, oids string
}

// answersFor returns where a statement's descriptions are kept.
func (d *Deferral) answersFor(r *state.Request, q *wire.Query) *sync.Map {
	answers, cat := &sync.Map{}, d.Tx.View.Catalog
	if earlier, found, _ := d.hot.answers.PeekOrAdd(statementKey{cat.Schema, q.SQL, fmt.Sprintf("%q", r.Path), fmt.Sprint(q.ParamOIDs)}, answers); found {
		return earlier
	}
	return answers
}
