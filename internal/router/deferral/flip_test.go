package deferral

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/rpc"
	"cleave/internal/router/state"
	"cleave/internal/store/fence"
	"cleave/internal/testkit/clustertest"
)

// A coordinator that has just started may hear of a flip, and be sent a batch, before it has read the catalog.
func TestAFlipIsForeseenOnlyOnceThereIsACatalog(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	_, err := c.Connect(0).Exec(t.Context(), `CREATE TABLE stock (id int PRIMARY KEY)`)
	require.NoError(t, err)
	c.Run("group", "create", "stock", "--owner", "team", "--tables", "stock")
	c.Run("move", "stock", "--to", "orders")

	ended, end := context.WithCancel(t.Context())
	end() // so that it follows the stores, and loads no catalog
	all, err := state.NewShared(ended, c.Config, c.Config.Coordinators[0].Name)
	require.NoError(t, err)
	defer all.Stores.Close()
	coordinators := rpc.Open(c.Config, all.Stores.Names)
	defer coordinators.Close()
	h := NewHotRows(all, all.NewPools(), coordinators)

	first := all.Stores.First()
	db, err := first.Pool(t.Context())
	require.NoError(t, err)
	require.NoError(t, fence.Foretell(t.Context(), db, 1))
	require.Eventually(t, func() bool { first.Want(); return all.Tracker.Latest().Imminent() != nil }, time.Minute, 10*time.Millisecond)
	v := all.Tracker.Latest()
	require.Nil(t, v.Catalog)
	require.NotPanics(t, h.foreseeFlips)
	require.True(t, h.foresight.due(1, v.Place(1)), "the work is left for when the catalog has come")
}
