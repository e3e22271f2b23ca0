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

func TestALeaseThatIsGivenUpLateDoesNotEndTheNextOne(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), pgtest.Cluster(t, "shared", "orders")
	system, err := store.Open(c, nil)
	require.NoError(t, err)
	defer system.Close()
	db, err := system.All()[1].Await(ctx)
	require.NoError(t, err)
	// The first DELETE is held, as a network can hold it, until the router has given up on it and has a new lease.
	_, err = db.Pool.Exec(ctx, `CREATE SEQUENCE public.deletes; CREATE TABLE public.ended (leases bigint);
		CREATE FUNCTION public.hold() RETURNS trigger LANGUAGE plpgsql AS $$
		DECLARE
			was bigint := (SELECT beat FROM cleave.leases);
		BEGIN
			PERFORM nextval('public.deletes');
			WHILE was = (SELECT beat FROM cleave.leases) LOOP
				BEGIN
					PERFORM pg_sleep(0.05) FROM generate_series(1, 20);
				EXCEPTION WHEN query_canceled THEN
				END;
			END LOOP;
			RETURN NULL;
		END $$;
		CREATE FUNCTION public.note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ended SELECT count(*) FROM gone; RETURN NULL; END';
		CREATE TRIGGER hold BEFORE DELETE ON cleave.leases EXECUTE FUNCTION public.hold();
		CREATE TRIGGER note AFTER DELETE ON cleave.leases REFERENCING OLD TABLE gone EXECUTE FUNCTION public.note();
		UPDATE cleave.meta SET seeded = true`)
	require.NoError(t, err)
	set, err := store.Open(c, &router{})
	require.NoError(t, err)
	defer set.Close()

	var held bool
	require.Eventually(t, func() bool {
		if db.Pool.QueryRow(ctx, `SELECT is_called FROM public.deletes`).Scan(&held) != nil || !held && set.All()[1].Resting() {
			set.WakeAll() // it may have run out of time before the DELETE
		}
		return held
	}, time.Minute, time.Second)
	var ended int
	require.Eventually(t, func() bool {
		set.WakeAll()
		return db.Pool.QueryRow(ctx, `SELECT leases FROM public.ended LIMIT 1`).Scan(&ended) == nil
	}, time.Minute, 10*time.Millisecond)
	require.Zero(t, ended)
}
