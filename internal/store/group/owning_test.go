package group_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/store/group"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// team has the group billing in store "orders", and its role's member as a client.
type team struct {
	*clustertest.Cluster
	t      *testing.T
	admin  *pgx.Conn
	member *pgx.Conn
}

func (c *team) exec(conn *pgx.Conn, statements ...string) {
	c.t.Helper()
	for _, sql := range statements {
		_, err := conn.Exec(c.t.Context(), sql)
		require.NoError(c.t, err, sql)
	}
}

func (c *team) text(conn *pgx.Conn, sql string) (s string) {
	c.t.Helper()
	require.NoError(c.t, conn.QueryRow(c.t.Context(), `SELECT (`+sql+`)::text`).Scan(&s), sql)
	return s
}

// rows counts a table's rows in the store that must own it, and checks that a router finds the same.
func (c *team) rows(store, table, want string) {
	c.t.Helper()
	require.Equal(c.t, want, c.text(pgtest.Connect(c.t, c.StoreDSN(store)), `SELECT count(*) FROM `+table), table)
	require.Equal(c.t, want, c.text(c.admin, `SELECT count(*) FROM `+table), table)
}

func (c *team) tables() map[string]string {
	var groups []group.Group
	c.RunJSON(&groups, "group", "list")
	tables := map[string]string{}
	for _, g := range groups {
		tables[g.Name] = strings.ReplaceAll(strings.Join(g.Tables, " "), "public.", "")
	}
	return tables
}

func (c *team) apply(groups string, flags ...string) error {
	file := filepath.Join(c.t.TempDir(), "groups.yaml")
	require.NoError(c.t, os.WriteFile(file, []byte("version: 1\ngroups: ["+groups+"]"), 0o600))
	_, err := c.Try(append([]string{"group", "apply", file}, flags...)...)
	return err
}

func (c *team) connectMember(router int) *pgx.Conn {
	login, err := pgx.ParseConfig(c.DSN(router))
	require.NoError(c.t, err)
	login.User, login.Password = "ann", "secret"
	conn, err := pgx.ConnectConfig(c.t.Context(), login)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close(c.t.Context()) })
	return conn
}

func TestATeamOwnsItsStore(t *testing.T) {
	t.Parallel()
	c := &team{Cluster: clustertest.Start(t, clustertest.Options{Routers: 2}), t: t}
	c.admin = c.Connect(0)
	c.exec(c.admin, `CREATE ROLE billing; CREATE ROLE ann LOGIN PASSWORD 'secret' IN ROLE billing; GRANT CREATE ON SCHEMA public TO billing;
		CREATE TYPE state AS ENUM ('open', 'paid');
		CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers VALUES (1); GRANT ALL ON customers TO billing;
		CREATE TABLE invoices (id serial PRIMARY KEY, total int, state state); ALTER TABLE invoices OWNER TO billing;
		CREATE TABLE rates (id serial PRIMARY KEY, invoice int REFERENCES invoices); INSERT INTO rates VALUES (DEFAULT), (DEFAULT)`)
	c.member = c.connectMember(0)
	c.Run("group", "create", "billing", "--owner", "billing", "--role", "billing", "--tables", "invoice*")
	c.Run("move", "billing", "--to", "orders")

	c.exec(c.admin, `CREATE TABLE invoice_early (id serial PRIMARY KEY)`, `INSERT INTO invoice_early DEFAULT VALUES`)
	c.Run("flip", "billing")
	c.exec(c.admin, `CREATE TABLE invoice_late (id serial PRIMARY KEY); INSERT INTO invoice_late DEFAULT VALUES`)
	c.Run("reverse", "billing")
	c.exec(c.admin, `INSERT INTO invoice_late DEFAULT VALUES; INSERT INTO invoice_early DEFAULT VALUES`)
	c.Run("flip", "billing")
	c.Run("finish", "billing", "--yes")
	c.rows("orders", "invoice_early", "2")
	c.rows("orders", "invoice_late", "2")

	c.newTablesAreBornThere()
	c.tablesComeAndGo()
	c.workGoesOnWithoutTheFirstStore()
}

func (c *team) newTablesAreBornThere() {
	c.exec(c.member, `BEGIN`, `CREATE TABLE history (n bigserial, invoice int REFERENCES invoices, customer int REFERENCES customers)`,
		`CREATE FUNCTION remember() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history (invoice, customer) VALUES (NEW.id, 1); RETURN NULL; END $$`,
		`CREATE TRIGGER remember AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION remember()`,
		`INSERT INTO invoices (total) VALUES (3)`, `COMMIT`,
		`CREATE MATERIALIZED VIEW takings AS SELECT 1 AS id, sum(total) FROM invoices`, `CREATE UNIQUE INDEX ON takings (id)`,
		`INSERT INTO invoices (total) VALUES (4)`, `CREATE TABLE copied AS TABLE customers`, `CREATE UNLOGGED TABLE scratch (n int)`)
	c.rows("orders", "history", "2")
	c.rows("orders", "copied", "1")
	c.rows("shared", "scratch", "0")
	require.Equal(c.t, "3", c.text(c.member, `SELECT sum FROM takings`))
	c.exec(c.member, `REFRESH MATERIALIZED VIEW CONCURRENTLY takings`)
	require.Equal(c.t, "7", c.text(c.member, `SELECT sum FROM takings`))
	require.Equal(c.t, "true", c.text(c.member, `SELECT ispopulated AND relispopulated FROM pg_matviews JOIN pg_class ON relname = matviewname`))
	for sql, reason := range map[string]string{
		`INSERT INTO history (customer) VALUES (2)`: "23503",
		`ALTER TABLE history ADD source regclass`:   "0A000",
	} {
		_, err := c.member.Exec(c.t.Context(), sql)
		require.ErrorContains(c.t, err, reason)
	}
	out, _ := c.Try("check", "billing", "--to", "shared")
	require.NotContains(c.t, out, "materialized view public.takings", "it moves with the group")
	backup := filepath.Join(c.t.TempDir(), "backup.sql")
	c.Run("backup", backup)
	script, err := os.ReadFile(backup)
	require.NoError(c.t, err)
	require.Contains(c.t, string(script), `"view": "public.takings"`, "it is among those that the script refreshes")
}

func (c *team) tablesComeAndGo() {
	const (
		billing = `{name: billing, owner: billing, role: billing, tables: [invoices, `
		born    = "copied history "
	)
	require.NoError(c.t, c.apply(billing+`invoice_*]}`), "a file need not list the tables that its role has made")
	c.exec(c.member, `CREATE UNLOGGED TABLE invoice_drafts (n int)`)
	require.NoError(c.t, c.apply(billing+`invoice_*]}`), "a pattern passes over a table that could not be born in the group")
	require.ErrorContains(c.t, c.apply(billing+`invoice_*, invoice_drafts]}`), "public.invoice_drafts from store shared to store orders")
	c.rows("shared", "invoice_drafts", "0")
	require.ErrorContains(c.t, c.apply(billing+`invoice_*, rates]}`), "public.rates, public.rates_id_seq from store shared to store orders")
	carried, writer, rates := make(chan error, 1), c.Connect(1), 2
	go func() { carried <- c.apply(billing+`invoice_*, rates]}`, "--move") }()
	for ; len(carried) == 0; rates++ {
		c.exec(writer, `INSERT INTO rates (invoice) VALUES (1)`, `SELECT pg_sleep(0.01)`)
	}
	require.NoError(c.t, <-carried)
	c.rows("orders", "rates", strconv.Itoa(rates))

	const divided = billing + `invoice_late, rates]}, {name: early, owner: billing, tables: [invoice_early]}`
	c.Arm("regroup/mirrored", clustertest.Kill)
	require.Error(c.t, c.apply(divided), "it dies between the two stores")
	c.rows("orders", "invoice_early", "2")
	require.NoError(c.t, c.apply(divided))
	c.exec(c.admin, `INSERT INTO invoice_early DEFAULT VALUES`)
	c.rows("orders", "invoice_early", "3")
	require.NoError(c.t, c.apply(billing+`rates]}`, "--move"))
	c.exec(c.admin, `INSERT INTO invoice_late DEFAULT VALUES`)
	c.rows("shared", "invoice_late", "3")
	require.Equal(c.t, map[string]string{"billing": born + "invoices rates", "early": "invoice_early"}, c.tables())
	require.Equal(c.t, "7", c.text(c.member, `SELECT sum FROM takings`))

	c.Run("move", "early", "--to", "shared")
	c.Run("flip", "early")
	c.exec(c.admin, `INSERT INTO invoice_early DEFAULT VALUES`)
	c.rows("shared", "invoice_early", "4")
	c.Run("reconcile")
}

func (c *team) workGoesOnWithoutTheFirstStore() {
	c.exec(c.member, `DROP TRIGGER remember ON invoices`)
	state := c.text(c.admin, `'state'::regtype::oid`)
	c.Run("status", "--check-members")
	// The first store has lately decided a commit that wrote the group.
	c.exec(c.admin, `BEGIN; INSERT INTO customers VALUES (9); NOTIFY decided; INSERT INTO invoices (total) VALUES (0); COMMIT`)
	c.Kill(c.Primary("shared").Name)
	for _, conn := range []*pgx.Conn{c.member, c.connectMember(1)} { // the second router has served no client yet
		c.exec(conn, `BEGIN`, `SET LOCAL lock_timeout = '5s'`, `SELECT now()`, `INSERT INTO invoices (total, state) VALUES (1, 'open')`,
			`SELECT lastval()`, `UPDATE invoices SET state = 'paid' WHERE id = 1`, `COMMIT`, `REFRESH MATERIALIZED VIEW takings`,
			`PREPARE open AS SELECT count(*) FROM invoices JOIN history ON invoice = id`, `EXECUTE open`, `ANALYZE invoices`,
			`BEGIN ISOLATION LEVEL REPEATABLE READ`, `TABLE invoices`, `COMMIT`, `DISCARD ALL`)
		require.Equal(c.t, state, c.text(conn, `SELECT pg_typeof(state)::oid FROM invoices WHERE id = 1`))
	}
}
