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
	first := pgtest.Connect(t, c.StoreDSN("shared"))
	backend := number(t, target, `SELECT pg_backend_pid()`)
	for _, sql := range []string{`SELECT pg_sleep(59) FROM b`, `UPDATE b SET id = id WHERE pg_sleep(59) IS NULL AND EXISTS (TABLE a)`} {
		for range 3 { // a direct client's cancel, the moment that the statement shows
			done := make(chan error, 1)
			go func() { _, err := target.Exec(context.Background(), sql); done <- err }()
			for number(t, direct, `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%(59)%'`) == 0 {
				require.Empty(t, done, sql)
			}
			runAll(t, first, fmt.Sprintf(`SELECT pg_cancel_backend(%d)`, backend))
			require.Equal(t, sqlstate.Canceled, sqlstate.Of(<-done), sql)
		}
	}
	runAll(t, target, `BEGIN`, `LOCK b`)
	runAll(t, far, fmt.Sprintf(`SELECT pg_terminate_backend(%d)`, pid), `TABLE b`)
	_, err := target.WaitForNotification(t.Context())
	require.Equal(t, sqlstate.AdminShutdown, sqlstate.Of(err))
}

func theClientsAddressIsItsOwn(t *testing.T, c *compared) {
	own, ok := c.routed.PgConn().Conn().LocalAddr().(*net.TCPAddr)
	require.True(t, ok)
	require.Equal(t, own.Port, number(t, c.routed, `SELECT inet_client_port FROM (SELECT inet_client_port() FROM b LIMIT 1) s`))
	runAll(t, c.routed, `CREATE TABLE visits (port int DEFAULT inet_client_port())`,
		`CREATE FUNCTION whence() RETURNS int LANGUAGE sql AS 'SELECT inet_client_port()'`,
		`CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			RAISE EXCEPTION '% %', inet_client_addr(), inet_client_port(); END $$`,
		`CREATE CONSTRAINT TRIGGER audit AFTER DELETE ON b INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()`,
		`CREATE VIEW guest AS SELECT inet_client_port() AS port FROM b`,
		`CREATE PROCEDURE visit() LANGUAGE plpgsql AS 'BEGIN COMMIT; INSERT INTO visits DEFAULT VALUES; END'`)
	defer runAll(t, c.routed, `DROP FUNCTION audit, whence CASCADE; DROP VIEW guest; DROP TABLE visits; DROP PROCEDURE visit`)
	for _, conn := range []*pgx.Conn{c.routed, c.Connect(0), c.Connect(1)} {
		own, _ = conn.PgConn().Conn().LocalAddr().(*net.TCPAddr)
		for _, begin := range []string{`SELECT`, `BEGIN`, `BEGIN ISOLATION LEVEL REPEATABLE READ`} {
			runAll(t, conn, begin, `DELETE FROM visits; DO $$ BEGIN EXECUTE 'INSERT INTO visits DEFAULT VALUES'; END $$`)
			for _, sql := range []string{
				`TABLE visits`, `INSERT INTO visits DEFAULT VALUES RETURNING port`, `SELECT whence()`, `SELECT whence() FROM b LIMIT 1`,
				`SELECT min(port) FROM guest`, `SELECT min(port) FROM guest, a`,
			} {
				require.Equal(t, own.Port, number(t, conn, sql), "%s; %s", begin, sql)
			}
			runAll(t, conn, `ROLLBACK`)
		}
		_, err := conn.Exec(t.Context(), `DELETE FROM b`)
		require.ErrorContains(t, err, fmt.Sprint(own.IP, " ", own.Port))
	}
	for _, sql := range []string{
		`CALL visit()`, `DO $$ BEGIN EXECUTE 'RESET ALL'; PERFORM whence(); END $$`,
		`DO $$ BEGIN PERFORM set_config(s, current_setting(s) || '0', true) FROM concat('cle', 'ave.client') s; PERFORM whence(); END $$`,
	} {
		require.Equal(t, sqlstate.Unsupported, c.routedCode(sql), sql)
	}
	direct := pgtest.Connect(t, c.StoreDSN("shared"))
	own, _ = direct.PgConn().Conn().LocalAddr().(*net.TCPAddr)
	require.Equal(t, own.Port, number(t, direct, `SELECT whence()`))
	system := pgtest.Connect(t, c.StoreDSN("shared"))
	runAll(t, system, `BEGIN`, `SET LOCAL application_name = 'cleave'`, `SELECT cleave.release_built_ins()`, `SELECT inet_client_addr()`)
	require.Zero(t, number(t, system, `SELECT count(*) FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND prosrc ~ 'cleave[._](client|setval)'`))
	runAll(t, system, `ROLLBACK`)
}
