package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/move/check"
	"cleave/internal/ops/adopt"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func loginAs(dsn, role string) string {
	return strings.Replace(dsn, pgtest.User+":"+pgtest.Password, role+":secret", 1)
}

// plainUser creates an application's user and cleave's, and grants the latter exactly what `cleave init` asks for.
func plainUser(t *testing.T, server *pgtest.Server) (dsn string) {
	t.Helper()
	admin := pgtest.Connect(t, server.DSN)
	mustExec(t, admin, `CREATE ROLE cleave LOGIN PASSWORD 'secret'; CREATE ROLE app LOGIN PASSWORD 'secret'`)
	dsn, path := loginAs(server.DSN, "cleave"), filepath.Join(t.TempDir(), "cluster.yaml")
	layout := config.Layout{Hosts: []string{"127.0.0.1"}, BasePort: 7400, DataDir: "data", Nodes: 3, Routers: 1}
	_, err := adopt.Init(t.Context(), dsn, path, layout)
	require.ErrorContains(t, err, "GRANT pg_read_all_data TO cleave;")
	_, grants, _ := strings.Cut(err.Error(), "run: ")
	mustExec(t, admin, grants)
	result, err := adopt.Init(t.Context(), dsn, path, layout)
	require.NoError(t, err)
	require.Contains(t, strings.Join(result.Warnings, " "), "not a superuser")
	return dsn
}

func TestAdoptingNeedsNoSuperuser(t *testing.T) {
	t.Parallel()
	first, target := pgtest.Start(t), pgtest.Start(t)
	stores := []config.Store{{Name: "shared", External: plainUser(t, first)}, {Name: "other", External: plainUser(t, target)}}
	admin := pgtest.Connect(t, first.DSN)
	mustExec(t, admin, `CREATE ROLE team; CREATE SCHEMA app AUTHORIZATION app;
		SET ROLE app;
		CREATE TABLE customers (id serial PRIMARY KEY);
		CREATE TABLE orders (id serial PRIMARY KEY, customer int REFERENCES customers);
		CREATE TABLE lines (id serial PRIMARY KEY, "order" int REFERENCES orders);
		INSERT INTO customers DEFAULT VALUES;
		RESET ROLE`)
	c := clustertest.Start(t, clustertest.Options{Edit: func(c *config.Cluster) { c.Database, c.Stores = pgtest.Database, stores }})
	app := pgtest.Connect(t, loginAs(strings.Replace(first.DSN, first.Addr, c.Config.Routers[0].Addr, 1), "app"))

	mustExec(t, app, `INSERT INTO orders (customer) VALUES (1)`)
	require.Contains(t, c.Run("suggest"), "app.orders")
	c.Run("group", "create", "sales", "--owner", "sales", "--role", "team", "--tables", "app.orders,app.lines")
	for _, ddl := range []string{`ALTER TABLE orders ADD note text`, `DROP TABLE lines`, `DO $$ BEGIN ALTER TABLE orders ADD note text; END $$`} {
		_, err := app.Exec(t.Context(), ddl)
		require.Equal(t, "42501", sqlstate.Of(err), "only the team may run %s", ddl)
	}
	mustExec(t, app, `ALTER TABLE customers ADD name text`)
	_, refusal := pgtest.Connect(t, strings.Replace(first.DSN, first.Addr, c.Config.Routers[0].Addr, 1)).Exec(t.Context(), `CREATE PUBLICATION p FOR ALL TABLES`)
	require.Equal(t, sqlstate.Unsupported, sqlstate.Of(refusal))

	// Routers record only tables that they know, so this shows that they have learnt of DDL that passed them by.
	mustExec(t, admin, `CREATE TABLE app.notes (customer int); ALTER TABLE app.notes OWNER TO app`)
	var report string
	require.Eventually(t, func() bool {
		mustExec(t, app, `SELECT FROM notes JOIN orders USING (customer)`)
		report, _ = c.Try("check", "sales", "--to", "other")
		return strings.Contains(report, "app.notes in store shared")
	}, clustertest.Timeout, 100*time.Millisecond)
	require.Contains(t, report, "BLOCKS THE MOVE (2)")
	require.Equal(t, 2, strings.Count(report, "ALTER ROLE cleave SUPERUSER"), report)
	_, err := c.Try("move", "sales", "--to", "other")
	require.ErrorContains(t, err, "ALTER ROLE cleave SUPERUSER")
	backup := filepath.Join(t.TempDir(), "backup.sql")
	c.Run("backup", backup)
	script, err := os.ReadFile(backup)
	require.NoError(t, err)
	require.Contains(t, string(script), "COPY app.orders")

	for _, coordinator := range c.Config.Coordinators {
		c.Stop(coordinator.Name) // so that the move itself has to create the event triggers
	}
	for _, server := range []*pgtest.Server{first, target} {
		mustExec(t, pgtest.Connect(t, server.DSN), `ALTER ROLE cleave SUPERUSER`)
	}
	var clean check.Report
	c.RunJSON(&clean, "check", "sales", "--to", "other")
	require.NoError(t, clean.FlipErr())
	c.Run("move", "sales", "--to", "other")
	for _, server := range []*pgtest.Server{first, target} {
		require.Equal(t, 1, queryInt(t, pgtest.Connect(t, server.DSN), `SELECT cleave.is_watched()::int`))
	}
	c.Heal()
	c.Run("flip", "sales")
	mustExec(t, app, `INSERT INTO orders (customer) VALUES (1)`)
	_, err = app.Exec(t.Context(), `INSERT INTO orders (customer) VALUES (2)`)
	require.Equal(t, "23503", sqlstate.Of(err))

	mustExec(t, admin, `ALTER ROLE cleave NOSUPERUSER`)
	require.Contains(t, c.Run("status"), "no longer a superuser in store shared")
}

func TestPollingNoticesDDLAndNothingElse(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	stores := []config.Store{{Name: "shared", External: plainUser(t, server)}}
	clustertest.Start(t, clustertest.Options{Edit: func(c *config.Cluster) { c.Database, c.Stores = pgtest.Database, stores }})
	admin := pgtest.Connect(t, server.DSN)
	changes := func(sql string) bool {
		const version = `SELECT version FROM cleave.catalog`
		before := queryInt(t, admin, version)
		mustExec(t, admin, sql)
		require.Eventually(t, func() bool {
			return queryInt(t, admin, `SELECT (polled = cleave.schema_digest())::int FROM cleave.catalog`) == 1
		}, clustertest.Timeout, 10*time.Millisecond)
		return queryInt(t, admin, version) > before
	}
	for _, ddl := range []string{
		`CREATE TABLE t (id int PRIMARY KEY)`, `ALTER TABLE t ADD n int`, `ALTER TABLE t ALTER n SET DEFAULT 1`, `ALTER TABLE t ADD CHECK (n > 0)`,
		`CREATE VIEW v AS SELECT n FROM t`, `CREATE OR REPLACE VIEW v AS SELECT id AS n FROM t`, `ALTER VIEW v RENAME TO w`, `DROP VIEW w`,
		`CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'`, `ALTER FUNCTION f SECURITY DEFINER`,
		`CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION f()`, `ALTER TABLE t DISABLE TRIGGER g`, `CREATE POLICY p ON t USING (true)`,
	} {
		require.True(t, changes(ddl), ddl)
	}
	for _, sql := range []string{`INSERT INTO t VALUES (1)`, `VACUUM ANALYZE t`, `TRUNCATE t`, `CREATE TEMP TABLE x (id serial PRIMARY KEY)`} {
		require.False(t, changes(sql), sql)
	}

	mustExec(t, admin, `ALTER ROLE cleave SUPERUSER`)
	require.Eventually(t, func() bool { return queryInt(t, admin, `SELECT cleave.is_watched()::int`) == 1 }, clustertest.Timeout, 10*time.Millisecond)
}
