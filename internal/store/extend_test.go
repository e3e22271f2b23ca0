package store_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

func TestACoordinatorExtendsOnlyALeaseThatStandsAndIsNotNeeded(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), pgtest.Cluster(t, "shared")
	coordinator, err := store.Open(c, nil)
	require.NoError(t, err)
	defer coordinator.Close()
	db, err := coordinator.First().Await(ctx)
	require.NoError(t, err)
	r := &router{}
	set, err := store.Open(c, r)
	require.NoError(t, err)
	defer set.Close()
	var extended atomic.Pointer[[]byte]
	var paused atomic.Bool
	set.ExtendThrough(func(ctx context.Context, _ int, _ string, request []byte) ([]byte, error) {
		if paused.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		state, err := coordinator.Extend(ctx, request)
		if err == nil {
			extended.Store(&request)
		}
		return state, err
	})
	require.Eventually(t, func() bool { return extended.Load() != nil }, time.Minute, time.Millisecond)

	for _, pause := range []bool{false, true} {
		paused.Store(pause)
		var version int64 // with no notification, so only a renewal can bring it
		require.NoError(t, db.Pool.QueryRow(ctx, `UPDATE cleave.meta SET version = version + 1 RETURNING version`).Scan(&version))
		require.Eventually(t, func() bool {
			leases, err := db.Leases(ctx)
			return err == nil && len(leases) == 1 && leases[0].Seen == version
		}, time.Minute, time.Millisecond)
	}

	set.Close()
	_, err = db.Pool.Exec(ctx, `DELETE FROM cleave.leases`)
	require.NoError(t, err)
	late := func() bool { _, err := coordinator.Extend(ctx, *extended.Load()); return err == nil }
	require.False(t, late(), "the lease has been removed")
	_, err = db.Pool.Exec(ctx, `INSERT INTO cleave.leases VALUES ('r1', 0, 99, '{7}')`)
	require.NoError(t, err)
	require.Eventually(t, late, time.Minute, time.Millisecond)
	leases, err := db.Leases(ctx)
	require.NoError(t, err)
	require.Equal(t, []store.RouterLease{{Router: "r1", Beat: max(leases[0].Beat, 1), Seen: 99, Held: []int32{7}}}, leases)
}

type oneOfMany struct {
	router
	holds atomic.Bool
}

func (*oneOfMany) ID() string { return "r0/run" }

func (r *oneOfMany) Ack(*store.Store) (seen int64, held []int32) {
	if r.holds.Load() {
		held = []int32{7}
	}
	return r.seen.Load(), held
}

func TestACoordinatorAcknowledgesForManyRoutersAndNeverTakesAHoldBack(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), pgtest.Cluster(t, "shared")
	for i := range store.FewRouters + 1 {
		c.Routers = append(c.Routers, config.Router{Name: "r" + strconv.Itoa(i)})
	}
	coordinator, err := store.Open(c, nil)
	require.NoError(t, err)
	defer coordinator.Close()
	db, err := coordinator.First().Await(ctx)
	require.NoError(t, err)
	r := &oneOfMany{}
	set, err := store.Open(c, r)
	require.NoError(t, err)
	defer set.Close()
	lease := func() store.RouterLease {
		leases, _ := db.Leases(ctx)
		return append(leases, store.RouterLease{})[0]
	}
	var acknowledged atomic.Pointer[[]byte]
	set.ExtendThrough(func(ctx context.Context, _ int, _ string, request []byte) ([]byte, error) {
		before := lease().Seen
		state, err := coordinator.Extend(ctx, request)
		if err == nil && lease().Seen > before && ctx.Err() == nil {
			acknowledged.Store(&request)
		}
		return state, err
	})
	require.Eventually(t, func() bool {
		return coordinator.First().Announce(ctx) == nil && acknowledged.Load() != nil
	}, time.Minute, time.Millisecond)

	for _, holds := range []bool{true, false} {
		r.holds.Store(holds)
		require.Eventually(t, func() bool { l := lease(); return l.Seen == r.seen.Load() && len(l.Held) > 0 == holds }, time.Minute, time.Millisecond)
		want := lease()
		_, _ = coordinator.Extend(ctx, *acknowledged.Load()) // a late one, which may find the row locked
		if got := lease(); got.Router != "" {
			require.Equal(t, []any{want.Seen, want.Held}, []any{got.Seen, got.Held})
		}
	}
}

func TestACoordinatorOfFormat11StillExtends(t *testing.T) {
	t.Parallel()
	set, err := store.Open(pgtest.Cluster(t, "shared"), nil)
	require.NoError(t, err)
	defer set.Close()
	db, err := set.First().Await(t.Context())
	require.NoError(t, err)
	_, err = db.Pool.Exec(t.Context(), `INSERT INTO cleave.leases VALUES ('r1', 0, 99, '{7}')`)
	require.NoError(t, err)
	var extended []string
	require.NoError(t, db.Pool.QueryRow(t.Context(), `CALL cleave.extend($1, '{r1,r2}', 0, NULL, NULL)`, store.Format).Scan(&extended, &store.State{}))
	require.Equal(t, []string{"r1"}, extended)
	leases, err := db.Leases(t.Context())
	require.NoError(t, err)
	require.Equal(t, []store.RouterLease{{Router: "r1", Beat: max(leases[0].Beat, 1), Seen: 99, Held: []int32{7}}}, leases)
}
