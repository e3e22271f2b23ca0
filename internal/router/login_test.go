package router_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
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

func sessionsTakeSignalsThroughAnyRouter(t *testing.T, c *compared) {
	c.ok(`CREATE ROLE stranger LOGIN PASSWORD 'x'`)
	target, far, direct := c.Connect(0), c.Connect(1), pgtest.Connect(t, c.StoreDSN("b"))
	pid := target.PgConn().PID()
	cancel := fmt.Sprintf(`SELECT pg_cancel_backend(%d)`, pid)
	for _, signal := range []func(){
		func() { runAll(t, c.routed, cancel) },
		func() { runAll(t, far, cancel) },
		func() {
			conn, err := net.Dial("tcp", far.PgConn().Conn().RemoteAddr().String())
			require.NoError(t, err)
			wire.RequestCancel(t.Context(), conn, &pgproto3.CancelRequest{ProcessID: pid, SecretKey: target.PgConn().SecretKey()})
		},
	} {
		done := make(chan error, 1)
		go func() { _, err := target.Exec(context.Background(), `SELECT pg_sleep(60) FROM b`); done <- err }()
		require.Eventually(t, func() bool {
			return number(t, direct, `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%(60)%'`) > 0
		}, clustertest.Timeout, 10*time.Millisecond)
		signal()
		require.Equal(t, sqlstate.Canceled, sqlstate.Of(<-done))
	}
	for router := range 2 {
		_, err := pgtest.Connect(t, withUser(t, c.DSN(router), "stranger", "x")).Exec(t.Context(), cancel)
		require.Equal(t, sqlstate.InsufficientPrivilege, sqlstate.Of(err))
	}
	require.Equal(t, int(pid), number(t, pgtest.Connect(t, c.StoreDSN("shared")),
		fmt.Sprintf(`SELECT cleave.session_of(%d)`, number(t, target, `SELECT pg_backend_pid()`))))
	runAll(t, target, `BEGIN`, `LOCK b`)
	runAll(t, far, fmt.Sprintf(`SELECT pg_terminate_backend(%d)`, pid), `TABLE b`)
	_, err := target.WaitForNotification(t.Context())
	require.Equal(t, sqlstate.AdminShutdown, sqlstate.Of(err))
}

func theClientsAddressIsItsOwn(t *testing.T, c *compared) {
	own, ok := c.routed.PgConn().Conn().LocalAddr().(*net.TCPAddr)
	require.True(t, ok)
	require.Equal(t, own.Port, number(t, c.routed, `SELECT inet_client_port FROM (SELECT inet_client_port() FROM b LIMIT 1) s`))
	c.ok(`CREATE TABLE visits (port int DEFAULT inet_client_port()); CREATE FUNCTION whence() RETURNS inet LANGUAGE sql AS 'SELECT inet_client_addr()'`)
	for _, sql := range []string{`INSERT INTO visits DEFAULT VALUES`, `SELECT whence()`} {
		require.Equal(t, sqlstate.Unsupported, c.routedCode(sql))
	}
	c.ok(`ALTER TABLE visits ALTER port DROP DEFAULT; INSERT INTO visits VALUES (inet_client_port())`)
}
