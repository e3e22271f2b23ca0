package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// A router that has no lease on a store hears nothing of the flips there.
func TestRouterFindsAGroupThatMovedBetweenStoresItDoesNotUse(t *testing.T) {
	t.Parallel()
	c := startCounters(t, "shared", "a", "b")
	moveTo := func(store string) {
		c.Run("move", "a", "--to", store)
		c.Run("flip", "a")
		c.Run("finish", "a", "--yes")
	}
	c.Run("abort", "b")
	moveTo("a")
	forget := func(store string) { // a new router visits each store, and then rests
		c.Restart("router-2")
		c.Heal()
		db := pgtest.Connect(t, c.StoreDSN(store))
		require.Eventually(t, func() (gone bool) {
			err := db.QueryRow(t.Context(), `SELECT count(*) = 0 FROM cleave.leases WHERE router LIKE 'router-2/%'`).Scan(&gone)
			return err == nil && gone
		}, clustertest.Timeout, 10*time.Millisecond)
	}
	from, to := "a", "b"
	for _, sql := range []string{
		"SELECT n FROM a",
		"UPDATE a SET n = n RETURNING n",
		"SELECT a.n FROM shared JOIN a USING (id)",
		"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM shared",
	} {
		forget(from)
		moveTo(to)
		var want, got int
		require.NoError(t, c.Connect(0).QueryRow(t.Context(), "UPDATE a SET n = n + 1 RETURNING n").Scan(&want))
		conn := c.Connect(1)
		if sql[0] == 'B' {
			mustExec(t, conn, sql)
			mustExec(t, c.Connect(0), "UPDATE a SET n = n + 1")
			sql = "SELECT n FROM a"
		}
		require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&got), sql)
		require.Equal(t, want, got, sql)
		require.NoError(t, conn.Close(t.Context()))
		from, to = to, from
	}

	forget(from)
	c.Kill("shared-1")
	c.Connect(1) // a login wakes some other store
}
