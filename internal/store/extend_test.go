package store_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
