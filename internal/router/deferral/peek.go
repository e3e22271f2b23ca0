package deferral

import (
	"slices"

	"cleave/internal/hot/shape"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// peek is a look for a parent in another store, which the present statement has started.
type peek struct {
	at      *store.Store
	key     *catalog.ForeignKey
	values  []string
	present func() bool
}

// peekAhead starts to look for the parents that an insert's parameters name, so that this shares a round trip with its rehearsal.
func (d *Deferral) peekAhead(in *shape.Insertion) {
	for _, parent := range in.NamedParents(&d.use.query) {
		key := in.Table.Relation.ForeignKeys[parent.Reference]
		if place := d.Tx.View.Place(key.Parent.Group); place.Open && place.Store != nil && key.StandIn && !d.Tx.HasWritten(place.Store) &&
			!d.owns(key.Parent, key.ParentColumns, parent.Values) && !d.updates(place.Store, key, parent.Values) {
			d.peek(place.Store, key, parent.Values)
		}
	}
}

// peek starts such a look, unless the statement has.
func (d *Deferral) peek(at *store.Store, key *catalog.ForeignKey, values []string) (present func() bool) {
	u := &d.use
	if i := slices.IndexFunc(u.peeks, func(p peek) bool { return p.at == at && p.key == key && slices.Equal(p.values, values) }); i >= 0 {
		return u.peeks[i].present
	}
	present = d.keys.Peek(at, key, values, !d.canShareTrips())
	u.peeks = append(u.peeks, peek{at, key, values, present})
	return present
}
