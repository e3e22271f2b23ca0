package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

// The second store is slow to write the point, and meanwhile a mover works in the first.
func TestPointIsOneMoment(t *testing.T) {
	ctx, c := t.Context(), pgtest.Cluster(t, "shared", "orders")
	set, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(set.Close)
	var ws writers
	for _, s := range set.All() {
		g, err := s.Await(ctx)
		require.NoError(t, err)
		conn, err := g.Pool.Acquire(ctx)
		require.NoError(t, err)
		t.Cleanup(conn.Release)
		_, err = conn.Exec(ctx, `SET search_path = public, pg_catalog;
			CREATE FUNCTION pg_create_restore_point(text) RETURNS pg_lsn LANGUAGE sql AS $$
				SET LOCAL lock_timeout = 0; SET LOCAL idle_in_transaction_session_timeout = 0;
				SELECT pg_advisory_xact_lock(1); SELECT pg_catalog.pg_create_restore_point($1) $$`)
		require.NoError(t, err)
		ws = append(ws, writer{&Place{Store: s.Name}, g, conn, new(string)})
	}
	first, second := pgtest.Connect(t, c.Stores[0].External), pgtest.Connect(t, c.Stores[1].External)
	for step, want := range map[string]error{`SELECT`: nil, `INSERT INTO cleave.split DEFAULT VALUES`: errSetUp} {
		_, err := second.Exec(ctx, `SELECT pg_advisory_lock(1)`)
		require.NoError(t, err)
		written := make(chan error, 1)
		go func() { written <- ws.write(ctx, &Point{}) }()
		require.Eventually(t, func() (waits bool) {
			return second.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory' AND datname = current_database())`).Scan(&waits) == nil && waits
		}, time.Minute, time.Millisecond)
		for _, table := range []string{"cleave.authority", "cleave.meta"} {
			_, err = first.Exec(ctx, `DO 'BEGIN LOCK `+table+` IN ROW SHARE MODE NOWAIT; END'`)
			require.Equal(t, sqlstate.LockNotAvailable, sqlstate.Of(err))
		}
		_, err = first.Exec(ctx, step)
		require.NoError(t, err)
		_, err = second.Exec(ctx, `SELECT pg_advisory_unlock(1)`)
		require.NoError(t, err)
		require.ErrorIs(t, <-written, want)
	}
}
