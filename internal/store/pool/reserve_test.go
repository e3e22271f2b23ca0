package pool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
	"cleave/internal/testkit/pgtest"
)

func TestWarmingKeepsNobodyFromASmallPool(t *testing.T) {
	c := pgtest.Cluster(t, "shared")
	stores, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(stores.Close)
	const size = 1
	pools, at := pool.New(t.Context(), size, wire.Query{SQL: "SELECT"}, c.Token), stores.First()
	login, settings := auth.Login{User: pgtest.User, Superuser: true}, pool.NewSettings(nil)
	borrow := func(claims ...pool.Claim) {
		for _, claim := range claims {
			conn, err := pools.Get(t.Context(), at, login, settings, claim)
			require.NoError(t, err)
			conn.Release()
		}
	}
	borrow(pool.Starting) // so that warming does not give up on a slow login

	warmed := 0
	pools.Warm(t.Context(), at, login, settings, 7, func(*pool.Conn) {
		warmed++
		borrow(pool.Starting, pool.Joining, pool.Alone, pool.Aside, pool.Batch)
	})
	require.Equal(t, size, warmed)
}
