package router_test

import (
	"net/url"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func logIn(t *testing.T, dsn, user, password string) *pgconn.PgConn {
	t.Helper()
	u, err := url.Parse(dsn)
	require.NoError(t, err)
	u.User = url.UserPassword(user, password)
	return pgtest.Connect(t, u.String()).PgConn()
}

func TestRolesAreTheSameInEveryStore(t *testing.T) {
	c, plain := splitAndPlain(t)
	admin := c.Connect(0).PgConn()
	play(t, admin, pgtest.Connect(t, plain).PgConn(), "roles.sql")
	clerk := logIn(t, c.DSN(0), "clerk", "first")
	play(t, clerk, logIn(t, plain, "clerk", "first"), "clerk.sql")

	mustRun(t, clerk, `CREATE TABLE seen AS SELECT current_setting('cleave.' || 'ddl', true) AS mark; ALTER TABLE seen ADD inside text DEFAULT current_setting('cleave.' || 'ddl')`)
	inside := string(mustRun(t, clerk, `SELECT inside FROM seen`)[0][0])
	require.NotContains(t, inside, c.Config.Secret.Token())
	require.Contains(t, transcript(t.Context(), clerk, `DO $$ BEGIN EXECUTE 'SET cleave.ddl = ''`+inside+`''; DROP TABLE seen'; END $$`), "error 0A000")

	mustRun(t, admin, `ALTER ROLE clerk PASSWORD 'second'; ALTER ROLE clerk SET work_mem = '11MB'; ALTER DATABASE `+c.Config.Database+` SET app.mood = 'glad'`)
	outdated, clerk := clerk, logIn(t, c.DSN(0), "clerk", "second")
	require.Contains(t, transcript(t.Context(), outdated, `SELECT id FROM there`), "error 28P01")
	require.Error(t, outdated.Ping(t.Context()))
	require.Equal(t, "11MB", string(mustRun(t, clerk, `SELECT current_setting('work_mem') FROM there LIMIT 1`)[0][0]))

	const verifiers = `SELECT rolname, rolpassword FROM pg_authid WHERE rolname IN ('clerk', 'guest') ORDER BY 1`
	require.Equal(t, mustRun(t, admin, verifiers), mustRun(t, pgtest.Connect(t, c.StoreDSN("other")).PgConn(), verifiers))
	c.Run("reverse", "there")
}

func TestOnlyTheOwningTeamChangesAGroupsSchema(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	admin := c.Connect(0).PgConn()
	mustRun(t, admin, `CREATE ROLE makers; CREATE ROLE sales; CREATE ROLE ann LOGIN PASSWORD 'a' IN ROLE makers, sales;
		CREATE ROLE bob LOGIN PASSWORD 'b' IN ROLE makers; GRANT CREATE ON SCHEMA public TO makers;
		CREATE TABLE orders (id int PRIMARY KEY, v text); ALTER TABLE orders OWNER TO makers`)
	c.Run("group", "create", "orders", "--owner", "sales", "--role", "sales", "--tables", "orders")
	c.Run("move", "orders", "--to", "orders")
	c.Run("flip", "orders")
	c.Run("finish", "orders")
	ann, bob := logIn(t, c.DSN(0), "ann", "a"), logIn(t, c.DSN(0), "bob", "b")
	for _, sql := range []string{
		`ALTER TABLE orders ADD n int`, `CREATE INDEX ON orders (v)`, `CREATE INDEX CONCURRENTLY by_v ON orders (v)`, `DROP INDEX CONCURRENTLY by_v`,
		`DO $$ BEGIN ALTER TABLE orders DROP n; END $$`, `ALTER INDEX orders_pkey SET (fillfactor = 80)`,
		`ALTER TABLE orders RENAME v TO w`, `DROP TABLE orders`,
	} {
		_, err := bob.Exec(t.Context(), sql).ReadAll()
		require.Equal(t, "42501", sqlstate.Of(err), sql)
		mustRun(t, ann, sql)
	}
}

// An asynchronous commit returns before its record is flushed, and here the WAL writer is in no hurry to do that.
func TestNoSettingWeakensDurability(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Settings: map[string]string{"wal_writer_delay": "10s"}})
	conn, direct := c.Connect(0).PgConn(), pgtest.Connect(t, c.StoreDSN("shared")).PgConn()
	mustRun(t, conn, `CREATE TABLE t (at pg_lsn DEFAULT pg_current_wal_insert_lsn()); CREATE TABLE late () INHERITS (t);
		CREATE FUNCTION relax() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET LOCAL synchronous_commit = off; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER relax AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION relax();
		CREATE PROCEDURE early() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t DEFAULT VALUES; COMMIT; END $$;
		SET synchronous_commit = off`)
	unflushed := func(conn *pgconn.PgConn, sql string) (n int) {
		for range 20 { // a lease's renewal flushes too, now and then
			mustRun(t, conn, sql)
			n += len(mustRun(t, direct, `SELECT FROM t WHERE at >= pg_current_wal_flush_lsn()`))
		}
		return n
	}
	for _, sql := range []string{
		`INSERT INTO t DEFAULT VALUES`, `BEGIN; INSERT INTO t DEFAULT VALUES; SET LOCAL synchronous_commit = off; COMMIT`,
		`INSERT INTO t SELECT FROM set_config('synchronous_commit', 'off', false)`, `CALL early()`,
		`INSERT INTO late DEFAULT VALUES`, `BEGIN; INSERT INTO late DEFAULT VALUES; COMMIT`,
	} {
		require.Zero(t, unflushed(conn, sql), sql)
	}
	require.NotZero(t, unflushed(direct, `INSERT INTO late DEFAULT VALUES`), "the same, without a router")
}
