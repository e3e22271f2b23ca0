package mover

import (
	"context"
	"reflect"

	"cleave/internal/base/sleep"
	"cleave/internal/control"
	"cleave/internal/store"
	"cleave/internal/store/group"
)

// known is what the stores last said of the groups. It is only ever shown, while those that could tell are down.
type known struct {
	Groups []group.Group
	Places map[int]knownPlace
}

type knownPlace struct {
	Store, Peer string
	Epoch       int64
}

const knownKey = "groups"

func knownTable(c *control.Client) control.Table[known] {
	return control.NewTable[known](c, "known", 1)
}

// keepKnown has the control members remember the groups, until ctx ends.
func keepKnown(ctx context.Context, stores *store.Set, ctl *control.Client) {
	var kept known
	var listedAt int64
	for sleep.For(ctx, sweepEvery/3) {
		first := stores.First().Up()
		if first == nil {
			continue
		}
		now, err := known{Groups: kept.Groups, Places: lastPlaces(stores)}, error(nil)
		if first.State.Catalog != listedAt {
			now.Groups, err = group.List(ctx, first.Pool)
		}
		if err == nil && !reflect.DeepEqual(now, kept) {
			_, err = knownTable(ctl).Update(ctx, knownKey, now.mergeInto)
		}
		if err == nil {
			kept, listedAt = now, first.State.Catalog
		}
	}
}

func lastPlaces(stores *store.Set) map[int]knownPlace {
	places := map[int]knownPlace{}
	for _, s := range stores.All() {
		if g := s.Up(); g != nil {
			for _, a := range g.State.Authority {
				if a.State == store.Owner && a.Epoch > places[a.Group].Epoch {
					places[a.Group] = knownPlace{s.Name, a.Peer, a.Epoch}
				}
			}
		}
	}
	return places
}

// mergeInto keeps the places of the groups whose owners have not been heard.
func (k known) mergeInto(kept *known, _ bool) error {
	if kept.Groups = k.Groups; kept.Places == nil {
		kept.Places = map[int]knownPlace{}
	}
	for id, place := range k.Places {
		if place.Epoch >= kept.Places[id].Epoch {
			kept.Places[id] = place
		}
	}
	return nil
}
