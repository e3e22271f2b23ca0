package dev_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/ops/dev"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestEveryHopHasTheRoundTripThroughRestarts(t *testing.T) {
	t.Parallel()
	const trip = 10 * time.Millisecond
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 3, Routers: 1})
	up := func(roundTrip *time.Duration) error {
		_, err := dev.Up(t.Context(), c.Dev.Dir, dev.Options{Launch: c.Dev.Launch, RoundTrip: roundTrip})
		again, failure := dev.Open(c.Dev.Dir)
		require.NoError(t, failure)
		again.Launch, c.Dev = c.Dev.Launch, again
		return err
	}
	// A busy machine only adds time, so the quickest of several counts.
	trips := func(dsn, sql string) int {
		conn := pgtest.Connect(t, dsn)
		var took []time.Duration
		for range 20 {
			began := time.Now()
			require.NoError(t, conn.PgConn().Exec(t.Context(), sql).Close())
			took = append(took, time.Since(began))
		}
		return int(slices.Min(took).Round(trip) / trip)
	}
	expect := func(each int) {
		t.Helper()
		primary := c.StoreDSN("shared")
		require.Equal(t, each, trips(primary, `SELECT`))
		require.Equal(t, 2*each, trips(primary, `SELECT pg_logical_emit_message(true, '', '')`), "to a standby too")
		require.Equal(t, 2*each, trips(c.Dev.RouterDSNs()[0], `SELECT count(*) FROM pg_am`), "through a router")
	}

	require.ErrorContains(t, up(new(trip)), "dev down")
	for _, bad := range []time.Duration{-trip, time.Microsecond, time.Second} {
		require.ErrorContains(t, up(&bad), "--round-trip must be between")
	}
	require.NoError(t, c.Dev.Down())
	require.NoError(t, up(new(trip/2)))
	require.NoError(t, up(new(trip)))
	first := c.Primary("shared").Name
	require.NoError(t, c.Dev.KillTree(first))
	require.NoError(t, c.Dev.Stop("router-1"))
	require.NoError(t, c.Dev.Start("router-1"))
	require.NoError(t, c.Dev.Start(first))
	require.NoError(t, c.Dev.AwaitReady(t.Context()))
	expect(1)

	text, err := os.ReadFile(filepath.Join(c.Dev.Dir, "pids", "dev.network"))
	require.NoError(t, err)
	network, _ := strconv.Atoi(strings.Fields(string(text))[0])
	require.NoError(t, c.Dev.Down())
	require.Eventually(t, func() bool { return syscall.Kill(network, 0) != nil }, time.Minute, 10*time.Millisecond)
	require.NoError(t, up(nil))
	expect(1)

	require.NoError(t, c.Dev.Down())
	require.NoError(t, up(new(time.Duration(0))))
	expect(0)
}
