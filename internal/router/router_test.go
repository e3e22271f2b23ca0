package router_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// oneStore starts a router whose pool is so small that its clients must share connections.
func oneStore(t *testing.T) *clustertest.Cluster {
	t.Helper()
	t.Parallel()
	return clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Edit: func(c *config.Cluster) {
		c.Movers, c.Coordinators, c.Pool.Size = nil, nil, 2
	}})
}

// transcript runs a query string and describes all that comes back.
func transcript(ctx context.Context, conn *pgconn.PgConn, sql string) string {
	var out strings.Builder
	results, err := conn.Exec(ctx, sql).ReadAll()
	for _, r := range results {
		if r.Err == nil {
			fmt.Fprintf(&out, "%s %q; ", r.CommandTag, r.Rows)
		}
	}
	fmt.Fprintf(&out, "error %s, status %c, zone %s", sqlstate.Of(err), conn.TxStatus(), conn.ParameterStatus("TimeZone"))
	return out.String()
}

func TestScriptsMatchPlainPostgreSQL(t *testing.T) {
	c := oneStore(t)
	const options = "&application_name=app&timezone=UTC"
	routed, plain := pgtest.Connect(t, c.DSN(0)+options).PgConn(), pgtest.Connect(t, pgtest.Start(t).DSN+options).PgConn()
	other := c.Connect(0)
	for _, sql := range []string{
		"", "-- nothing", "SELEC", "SELECT 1; SELECT 1/0; SELECT 3",
		"CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')",
		"INSERT INTO t VALUES (2, 'b'); INSERT INTO t VALUES (1, 'twice')", "TABLE t",
		"INSERT INTO t VALUES (2, 'b'); COMMIT; INSERT INTO t VALUES (1, 'twice')", "TABLE t",
		"INSERT INTO t VALUES (3, 'c'); BEGIN", "ROLLBACK", "TABLE t",
		"BEGIN", "SELECT 1/0", "SELECT 1", "COMMIT", "COMMIT", "SAVEPOINT a",
		"BEGIN", "SAVEPOINT a", "DELETE FROM t", "SAVEPOINT b", "SELECT nothing", "RELEASE b", "ROLLBACK TO b", "TABLE t",
		"RELEASE b", "ROLLBACK TO b", "ROLLBACK TO a", "TABLE t", "COMMIT AND CHAIN", "ROLLBACK",
		"START TRANSACTION READ ONLY", "DELETE FROM t", "ROLLBACK",
		"BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SHOW transaction_isolation", "TABLE t", "COMMIT",
		"SET TIME ZONE 'Asia/Tokyo'", "SHOW timezone", "BEGIN", "SET LOCAL timezone = 'Europe/Oslo'", "SHOW timezone", "COMMIT", "SHOW timezone",
		"BEGIN", "SET work_mem = '9MB'", "SAVEPOINT a", "SET timezone = 'Europe/Oslo'", "ROLLBACK TO a", "COMMIT", "SHOW work_mem",
		"BEGIN; SET work_mem = '7MB'; ROLLBACK", "SHOW work_mem", "SET work_mem = 'much'",
		"SELECT set_config('app.tenant', '7', false), set_config('lock_timeout', '3s', true)", "SHOW app.tenant", "SHOW lock_timeout",
		"SET application_name = 'other'", "RESET ALL", "SHOW application_name", "SHOW work_mem", "SHOW timezone",
		"CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 'other' AS v", "SET search_path = s", "TABLE t", "RESET search_path",
		"CREATE ROLE reader", "SET ROLE reader", "SELECT current_user", "TABLE t", "RESET ROLE", "TABLE t",
		"BEGIN", "DECLARE c CURSOR FOR TABLE t", "FETCH c", "FETCH ALL c", "CLOSE c", "COMMIT", "FETCH c",
		"DECLARE held CURSOR WITH HOLD FOR TABLE t", "FETCH held", "CLOSE ALL",
		"CREATE TEMP TABLE scratch (n int)", "INSERT INTO scratch VALUES (1)", "TABLE scratch", "DISCARD ALL", "TABLE scratch",
		"VACUUM t", "BEGIN; VACUUM t", "ROLLBACK", "CREATE INDEX CONCURRENTLY ON t (v)", "LOCK t", "DO $$ BEGIN DELETE FROM t; COMMIT; END $$", "TABLE t",
	} {
		require.Equal(t, transcript(t.Context(), plain, sql), transcript(t.Context(), routed, sql), "%s", sql)
		var leaked string
		require.NoError(t, other.QueryRow(t.Context(),
			`SELECT concat_ws(' ', current_user, current_setting('work_mem'), nullif(current_setting('app.tenant', true), ''))`).Scan(&leaked))
		require.Equal(t, "app 4MB", leaked, "after %s", sql)
	}
}

func TestExtendedProtocol(t *testing.T) {
	c := oneStore(t)
	ctx, conn := t.Context(), c.Connect(0)
	_, err := conn.Exec(ctx, `CREATE TABLE t (id int PRIMARY KEY, v text)`)
	require.NoError(t, err)
	count := func() (n int) {
		require.NoError(t, conn.QueryRow(ctx, `SELECT count(*) FROM t WHERE id > $1`, 0).Scan(&n))
		return n
	}

	var batch pgx.Batch
	for _, id := range []int{1, 2, 1, 3} {
		batch.Queue(`INSERT INTO t VALUES ($1, 'x')`, id)
	}
	require.Equal(t, "23505", sqlstate.Of(conn.SendBatch(ctx, &batch).Close()))
	require.Zero(t, count(), "a pipeline is one transaction")

	copied, err := conn.CopyFrom(ctx, pgx.Identifier{"t"}, []string{"id", "v"},
		pgx.CopyFromSlice(50_000, func(i int) ([]any, error) { return []any{i + 1, nil}, nil }))
	require.NoError(t, err)
	require.EqualValues(t, 50_000, copied)
	_, err = conn.PgConn().CopyFrom(ctx, strings.NewReader("0\tnew\n"+strings.Repeat("1\ttwice\n", 100_000)), `COPY t FROM STDIN`)
	require.Equal(t, "23505", sqlstate.Of(err))
	_, err = conn.PgConn().CopyFrom(ctx, io.MultiReader(), `COPY nothing FROM STDIN`)
	require.Equal(t, "42P01", sqlstate.Of(err))
	var out bytes.Buffer
	_, err = conn.PgConn().CopyTo(ctx, &out, `COPY t TO STDOUT`)
	require.NoError(t, err)
	require.Equal(t, count(), bytes.Count(out.Bytes(), []byte("\n")))

	_, err = conn.Prepare(ctx, "bad", `SELECT nothing`)
	require.Equal(t, "42703", sqlstate.Of(err))
	_, err = conn.Prepare(ctx, "all", `SELECT * FROM t LIMIT 1`)
	require.NoError(t, err)
	_, err = conn.Exec(ctx, "all")
	require.NoError(t, err)
	_, err = c.Connect(0).Exec(ctx, `ALTER TABLE t ADD w int`)
	require.NoError(t, err)
	_, err = conn.Exec(ctx, "all")
	require.ErrorContains(t, err, "cached plan must not change result type")
	_, err = conn.Prepare(ctx, "again", `SELECT * FROM t LIMIT 1`)
	require.NoError(t, err)
	_, err = conn.Exec(ctx, "again")
	require.NoError(t, err, "a pooled connection's old plan is not this client's")
}

func TestCancelStopsOnlyItsOwnStatement(t *testing.T) {
	c := oneStore(t)
	ctx, conn, watcher := t.Context(), c.Connect(0), c.Connect(0)
	done := make(chan error)
	go func() {
		_, err := conn.Exec(ctx, `SELECT pg_sleep(60)`)
		done <- err
	}()
	require.Eventually(t, func() bool {
		var n int
		return watcher.QueryRow(ctx, `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'`).Scan(&n) == nil && n > 0
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, conn.PgConn().CancelRequest(ctx))
	require.Equal(t, sqlstate.Canceled, sqlstate.Of(<-done))
	require.NoError(t, conn.PgConn().CancelRequest(ctx))
	_, err := conn.Exec(ctx, `SELECT pg_sleep(0.1)`)
	require.NoError(t, err)
}

func TestLoginAndPrivateNamesAreRefused(t *testing.T) {
	c := oneStore(t)
	for code, edit := range map[string]func(*pgx.ConnConfig){
		"28P01": func(cc *pgx.ConnConfig) { cc.Password = "wrong" },
		"3D000": func(cc *pgx.ConnConfig) { cc.Database = "other" },
		"42501": func(cc *pgx.ConnConfig) { cc.RuntimeParams["options"] = "-c cleave.epochs=9" },
		"22023": func(cc *pgx.ConnConfig) { cc.RuntimeParams["work_mem"] = "much" },
	} {
		cc, err := pgx.ParseConfig(c.DSN(0))
		require.NoError(t, err)
		edit(cc)
		_, err = pgx.ConnectConfig(t.Context(), cc)
		require.Equal(t, code, sqlstate.Of(err), "%v", err)
	}
	for _, sql := range []string{`SET cleave.epochs = '9'`, `TABLE cleave.meta`} {
		_, err := c.Connect(0).Exec(t.Context(), sql)
		require.Equal(t, "42501", sqlstate.Of(err), sql)
	}
}
