package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

func TestRouterRestsOnAStoreThatItDoesNotUse(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), pgtest.Cluster(t, "shared", "orders")
	system, err := store.Open(c, nil)
	require.NoError(t, err)
	defer system.Close()
	db, err := system.All()[1].Await(ctx)
	require.NoError(t, err)
	leases := func(want int) func() bool {
		return func() bool {
			all, err := db.Leases(ctx)
			return err == nil && len(all) == want
		}
	}
	set, err := store.Open(c, &router{})
	require.NoError(t, err)
	defer set.Close()
	orders := set.All()[1]

	require.Eventually(t, leases(1), time.Minute, time.Millisecond)
	require.Never(t, orders.Resting, store.Lease, time.Millisecond, "it must learn when the store is seeded")
	_, err = db.Pool.Exec(ctx, `UPDATE cleave.meta SET seeded = true`)
	require.NoError(t, err)
	require.Eventually(t, leases(0), time.Minute, time.Millisecond)
	require.True(t, orders.Resting())
	require.False(t, orders.Last().Valid())
	require.False(t, set.First().Resting())

	missed := orders.Last().State.Version + 1
	require.NoError(t, system.All()[1].Announce(ctx))
	g, err := orders.Await(ctx)
	require.NoError(t, err)
	require.Equal(t, missed, g.State.Version, "the next use shows what changed meanwhile")

	conn, err := g.Connect(ctx)
	require.NoError(t, err)
	require.Never(t, orders.Resting, 2*store.Lease, time.Millisecond, "an open connection may be in a transaction")
	require.NoError(t, conn.Close(ctx))
	require.Eventually(t, orders.Resting, time.Minute, time.Millisecond)

	set.WakeAll()
	require.False(t, orders.Resting())
	require.Eventually(t, leases(1), time.Minute, time.Millisecond)
}

func TestIdleRouterHoldsNoLeaseUntilItIsRoused(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	set, err := store.Open(pgtest.Cluster(t, "shared", "orders"), &router{})
	require.NoError(t, err)
	defer set.Close()
	var grants []*store.Grant
	for _, s := range set.All() {
		g, err := s.Await(ctx)
		require.NoError(t, err)
		grants = append(grants, g)
	}
	leases := func() (n int) {
		for _, g := range grants {
			all, err := g.Leases(ctx)
			require.NoError(t, err)
			n += len(all)
		}
		return n
	}
	set.AllowIdling()
	set.First().Lend(1)
	require.Never(t, func() bool { return leases() < 2 }, 3*time.Second, 10*time.Millisecond, "a lent connection may be in a transaction")
	set.First().Lend(-1)
	require.Eventually(t, func() bool { return leases() == 0 }, time.Minute, 10*time.Millisecond)
	require.False(t, set.First().Last().Valid())

	var version int64
	require.NoError(t, grants[0].Pool.QueryRow(ctx, `UPDATE cleave.meta SET version = version + 1 RETURNING version`).Scan(&version))
	set.Rouse(ctx)
	require.Equal(t, version, set.First().Last().State.Version)
	require.Equal(t, 2, leases())
}
