package view

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/store"
)

func TestAStoreLastSeenBeforeItsSeedingCountsAsSeededOnceItIsOnTheRoll(t *testing.T) {
	stores := []*store.Store{{Name: "shared"}, {Name: "orders", Index: 1}}
	first := &store.State{Seeded: true, Roll: map[string]store.Enrolment{"orders": {Seeded: true}}}
	for _, seen := range []*store.State{nil, {}, {Seeded: true}} {
		var v View
		v.locate(stores, []*store.State{first, seen}, &View{})
		require.Equal(t, stores, v.Seeded)
	}
}
