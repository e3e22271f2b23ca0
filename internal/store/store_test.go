package store_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

type router struct {
	seen atomic.Int64
	deaf atomic.Bool
}

func (*router) ID() string                          { return "r1" }
func (r *router) Ack(*store.Store) (int64, []int32) { return r.seen.Load(), nil }
func (r *router) Observe(_ *store.Store, s *store.State, _ bool) {
	if !r.deaf.Load() {
		r.seen.Store(s.Version)
	}
}

func TestAnnounceWaitsForLiveRoutersAndOutwaitsDeadOnes(t *testing.T) {
	r := &router{}
	set, err := store.Open(pgtest.Cluster(t, "shared"), r)
	require.NoError(t, err)
	defer set.Close()
	s := set.First()
	g, err := s.Await(t.Context())
	require.NoError(t, err)

	_, err = g.Pool.Exec(t.Context(), `INSERT INTO cleave.leases (router, seen, held) VALUES ('dead', 0, '{}')`)
	require.NoError(t, err)
	start := time.Now()
	require.NoError(t, s.Announce(t.Context()))
	require.Greater(t, time.Since(start), store.Lease)
	require.Equal(t, g.State.Version+1, r.seen.Load())

	r.deaf.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 3*store.Lease)
	defer cancel()
	require.ErrorContains(t, s.Announce(ctx), "r1")
}

func TestWrongStoreIsRefused(t *testing.T) {
	c := pgtest.Cluster(t, "shared")
	set, err := store.Open(c, nil)
	require.NoError(t, err)
	_, err = set.First().Await(t.Context())
	require.NoError(t, err)
	set.Close()

	c.Stores[0].Name = "orders"
	set, err = store.Open(c, nil)
	require.NoError(t, err)
	defer set.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = set.First().Await(ctx)
	require.ErrorContains(t, err, `is store "shared"`)
}

func TestALaterFormatIsUsedOnlyWhileItServesThisOne(t *testing.T) {
	c := pgtest.Cluster(t, "shared")
	renew := func() (*store.Grant, error) {
		set, err := store.Open(c, nil)
		require.NoError(t, err)
		t.Cleanup(set.Close)
		return set.First().Await(t.Context())
	}
	g, err := renew()
	require.NoError(t, err)
	later, err := g.Connect(t.Context())
	require.NoError(t, err)
	defer later.Close(t.Context())
	_, err = later.Exec(t.Context(), `INSERT INTO cleave.upgrade SELECT format + 1, true FROM cleave.meta`)
	require.NoError(t, err)
	_, err = g.Store.Refresh(t.Context())
	require.NoError(t, err, "a process that runs goes on")
	_, err = renew()
	require.NoError(t, err, "and one can start")

	_, err = later.Exec(t.Context(), `UPDATE cleave.meta SET format = format + 1`)
	require.NoError(t, err)
	_, err = renew()
	require.ErrorContains(t, err, "use the cleave that upgraded it")
}

func TestALongLeaseIsOutwaited(t *testing.T) {
	set, err := store.Open(pgtest.Cluster(t, "shared"), nil)
	require.NoError(t, err)
	t.Cleanup(set.Close)
	pool, err := set.First().Pool(t.Context())
	require.NoError(t, err)
	_, err = pool.Exec(t.Context(), `INSERT INTO cleave.long_leases VALUES (true)`)
	require.NoError(t, err)
	g, err := set.First().Refresh(t.Context())
	require.NoError(t, err)
	require.NoError(t, set.First().OutwaitLeases(t.Context()))
	require.False(t, g.Valid())
}

func TestReorderedStoresAreRefused(t *testing.T) {
	c := pgtest.Cluster(t, "shared", "orders")
	set, err := store.Open(c, nil)
	require.NoError(t, err)
	for _, s := range set.All() {
		_, err = s.Await(t.Context())
		require.NoError(t, err)
	}
	set.Close()

	slices.Reverse(c.Stores)
	set, err = store.Open(c, nil)
	require.NoError(t, err)
	defer set.Close()
	for _, s := range set.All() {
		require.Eventually(t, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			_, err := s.Await(ctx)
			return err != nil && strings.Contains(err.Error(), "first in the cluster file")
		}, time.Minute, time.Millisecond)
	}
}

// A coordinator that asked such a store for a decision would be told "aborted", whatever the lost disks say.
func TestEmptiedStoreGivesNoGrant(t *testing.T) {
	c := pgtest.Cluster(t, "shared", "kept", "emptied")
	set, err := store.Open(c, nil)
	require.NoError(t, err)
	for _, s := range set.All() {
		_, err = s.Await(t.Context())
		require.NoError(t, err)
	}
	set.Close()
	for i, sql := range []string{`INSERT INTO cleave.roll VALUES ('kept', 'a', true), ('emptied', 'b', true)`, `UPDATE cleave.meta SET seeded = true, stamp = 'a'`} {
		_, err = pgtest.Connect(t, c.Stores[i].External).Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	for _, first := range []string{c.Stores[0].External, "postgres://nobody@" + pgtest.FreeAddr(t)} {
		c.Stores[0].External = first
		set, err := store.Open(c, nil)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		_, err = set.All()[2].Await(ctx)
		cancel()
		require.Error(t, err, first)
		_, err = set.All()[1].Await(t.Context())
		require.NoError(t, err, first)
		set.Close()
	}
}
