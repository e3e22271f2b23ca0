package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

func TestWarmingGivesWayToWorkThatWaits(t *testing.T) {
	c := pgtest.Cluster(t, "shared")
	stores, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(stores.Close)
	pools, at := New(t.Context(), 8, wire.Query{SQL: "SELECT"}, c.Token), stores.First()
	login, settings := auth.Login{User: pgtest.User, Superuser: true}, NewSettings(nil)
	var open [3]*Conn
	for i := range open {
		open[i], err = pools.Get(t.Context(), at, login, settings, Starting)
		require.NoError(t, err)
	}
	for _, conn := range open {
		conn.Release()
	}

	warmed := 0
	pools.WarmUntilWanted(t.Context(), at, login, settings, len(open), func(conn *Conn) {
		warmed++
		p := conn.home
		p.mu.Lock()
		defer p.mu.Unlock()
		p.maxDials, p.waiting = 0, []waiter{{given: make(chan *Conn, 1), suits: func(*Conn) int { return perfect }}}
	})
	require.LessOrEqual(t, warmed, 1)
}
