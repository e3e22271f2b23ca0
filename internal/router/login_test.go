package router_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func connectionLimitsSpanRouters(t *testing.T, c *compared) {
	c.ok(`CREATE ROLE few LOGIN PASSWORD 'x' CONNECTION LIMIT 2 IN ROLE pg_read_all_data`)
	at := func(router int) string { return withUser(t, c.DSN(router), "few", "x") }
	one, two := pgtest.Connect(t, at(0)), pgtest.Connect(t, at(1))
	for _, conn := range []*pgx.Conn{one, two} {
		runAll(t, conn, `BEGIN`, `TABLE a`, `TABLE b`, `COMMIT`)
	}
	for router := range 2 {
		_, err := pgx.Connect(t.Context(), at(router))
		require.Equal(t, sqlstate.TooManyConnections, sqlstate.Of(err))
	}
	require.NoError(t, one.Close(t.Context()))
	var three *pgx.Conn
	require.Eventually(t, func() bool {
		three, _ = pgx.Connect(t.Context(), at(1))
		return three != nil
	}, clustertest.Timeout, 10*time.Millisecond)
	for _, conn := range []*pgx.Conn{two, three} {
		runAll(t, conn, `BEGIN`, `TABLE a`, `TABLE b`)
	}
	require.NoError(t, three.Close(t.Context()))
}

func endedConnectionsAreNotLent(t *testing.T, c *compared) {
	c.ok(`CREATE ROLE ended LOGIN PASSWORD 'x'`)
	session, direct := c.as(t, "ended", "x", ""), pgtest.Connect(t, c.StoreDSN("shared"))
	time.Sleep(50 * time.Millisecond)
	require.Positive(t, number(t, direct, `SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity WHERE usename = 'ended'`))
	session.ok(`SELECT pg_advisory_lock(77)`, `SELECT pg_advisory_unlock(77)`)
}
