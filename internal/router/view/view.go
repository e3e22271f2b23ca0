// Package view keeps a router's picture of who owns which table, and holds work at a group's door during a flip.
package view

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Place is where a group lives.
type Place struct {
	Store *store.Store // the last known owner; nil if none is known
	Epoch int64
	Open  bool   // new work may start
	Peer  string // the store whose copy follows, if the group is moving or reversible

	Imminent  bool // a flip has been asked for
	Evicting  bool // a flip fails the transactions that are still in the group
	Evictions int  // grows whenever this router learns so
}

// View is the picture at one moment. It is never changed once published.
type View struct {
	Catalog  *catalog.Catalog
	Analyzer *analyze.Cache
	Stamp    uint64         // differs whenever Epochs or the catalog's version does
	Epochs   string         // the value of the setting cleave.epochs
	Owners   []*store.Store // the stores that own something, or have yet to say whether they do; the first store first
	Seeded   []*store.Store

	Placement string // differs whenever Epochs or a group's store does
	Next      *View  // as it will be after the flips that are imminent, or nil; only for getting ready

	places   []Place       // by group
	versions []int64       // of the stores' states, by index
	replaced chan struct{} // closed when there is a newer view
}

// Place returns where a group lives.
func (v *View) Place(group int) Place {
	if group >= len(v.places) {
		return Place{}
	}
	return v.places[group]
}

// Current returns a relation of another view's catalog as this one has it, which may be in another group.
func (v *View) Current(rel *catalog.Relation) *catalog.Relation {
	return cmp.Or(v.Catalog.Relation(rel.OID), rel)
}

// FlipsSince counts the flips since an older view, and those that have backed off. A group begins at epoch 1, and its stores
// keep its epoch when it is dropped.
func (v *View) FlipsSince(old *View) (flips int64) {
	for group, p := range v.places {
		flips += max(p.Epoch-max(old.Place(group).Epoch, 1), 0)
	}
	return flips
}

// AnyMoving says whether any group is moving or reversible.
func (v *View) AnyMoving() bool {
	return slices.ContainsFunc(v.places, func(p Place) bool { return p.Peer != "" })
}

// AnyHeld says whether a flip holds any group.
func (v *View) AnyHeld() bool {
	return slices.ContainsFunc(v.places, func(p Place) bool { return p.Peer != "" && !p.Open })
}

// Imminent returns the groups that are about to flip.
func (v *View) Imminent() (groups []int) {
	for group, p := range v.places {
		if p.Imminent {
			groups = append(groups, group)
		}
	}
	return groups
}

// Followers names the other store of each of a store's moving or reversible groups.
func (v *View) Followers(owner *store.Store) (names []string) {
	for _, p := range v.places {
		if p.Store == owner && p.Peer != "" {
			names = append(names, p.Peer)
		}
	}
	return names
}

// locate works out each group's place from what the stores last said. States that are out of date are harmless: a
// higher epoch wins, and a store that wrongly seems to be the owner grants no lease without correcting that.
func (v *View) locate(stores []*store.Store, states []*store.State, old *View) {
	v.places, v.versions = []Place{{Store: stores[0], Open: true}}, make([]int64, len(states))
	var unheard []*store.Store
	for _, at := range stores {
		state := states[at.Index]
		if (state == nil || !state.Seeded) && states[0] != nil && states[0].Roll[at.Name].Seeded {
			v.Seeded, unheard = append(v.Seeded, at), append(unheard, at)
		}
		if state == nil {
			continue
		}
		if v.versions[at.Index] = state.Version; state.Seeded {
			v.Seeded = append(v.Seeded, at)
		}
		for _, a := range state.Authority {
			for a.Group >= len(v.places) {
				v.places = append(v.places, Place{})
			}
			if p := &v.places[a.Group]; a.State != store.Follower && (a.Epoch > p.Epoch || !p.Open && a.Epoch == p.Epoch) {
				*p = Place{Store: at, Epoch: a.Epoch, Open: a.State == store.Owner, Peer: a.Peer, Imminent: a.Imminent, Evicting: a.Evicting}
			}
		}
	}
	for group, p := range v.places {
		if v.places[group].Evictions = old.Place(group).Evictions; p.Evicting {
			v.places[group].Evictions++
		}
		if p.Store != nil && !slices.Contains(v.Owners, p.Store) {
			v.Owners = append(v.Owners, p.Store)
		}
	}
	if slices.ContainsFunc(v.places, func(p Place) bool { return p.Store == nil }) {
		v.Owners = append(v.Owners, unheard...)
	}
	v.spell()
	v.foresee(stores)
}

func (v *View) spell() {
	var epochs, owners []string
	for _, p := range v.places[1:] {
		if epochs = append(epochs, strconv.FormatInt(p.Epoch, 10)); p.Store != nil {
			owners = append(owners, p.Store.Name)
		}
	}
	v.Epochs, v.Placement = strings.Join(epochs, ","), strings.Join(append(epochs, owners...), ",")
}

func (v *View) foresee(stores []*store.Store) {
	next := &View{Catalog: v.Catalog, places: slices.Clone(v.places)}
	for group, p := range v.places {
		if i := slices.IndexFunc(stores, func(at *store.Store) bool { return at.Name == p.Peer }); p.Imminent && i >= 0 {
			next.places[group], v.Next = Place{Store: stores[i], Epoch: p.Epoch + 1}, next
		}
	}
	next.spell()
}
