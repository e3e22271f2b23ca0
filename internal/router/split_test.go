package router_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

const splitSchema = `
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE TYPE entry AS (at int, moods mood[]);
CREATE TABLE here (id serial PRIMARY KEY, v text, at timestamptz DEFAULT now());
CREATE TABLE there (id serial PRIMARY KEY, here_id int, mood mood, entries entry[], at timestamptz DEFAULT CURRENT_TIMESTAMP, day date DEFAULT now());
ALTER SEQUENCE there_id_seq RESTART 100;
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('jobs', NEW.id::text); RETURN NULL; END $$;
CREATE TRIGGER tell AFTER INSERT ON there FOR EACH ROW WHEN (NEW.mood = 'sad') EXECUTE FUNCTION tell();
`

// twoStores returns a cluster in which table there follows to a store of its own, ready to flip.
func twoStores(t *testing.T) *clustertest.Cluster {
	t.Helper()
	t.Parallel()
	return splitCluster(t)
}

func splitCluster(t testing.TB) *clustertest.Cluster {
	t.Helper()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}})
	_, err := c.Connect(0).Exec(t.Context(), `CREATE TABLE gone (n int); DROP TABLE gone;`+splitSchema)
	require.NoError(t, err)
	c.Run("group", "create", "there", "--owner", "team", "--tables", "there")
	c.Run("move", "there", "--to", "other")
	return c
}

func TestSessionStateSpansStores(t *testing.T) {
	c := twoStores(t)
	c.Run("flip", "there")
	routed, plain := c.Connect(0).PgConn(), pgtest.Connect(t, pgtest.Start(t).DSN+"&timezone=UTC").PgConn()
	_, err := plain.Exec(t.Context(), splitSchema).ReadAll()
	require.NoError(t, err)
	other := c.Connect(0).PgConn()
	for _, sql := range []string{
		"INSERT INTO here (v) VALUES ('a')", "SELECT lastval()", "SELECT currval('there_id_seq')",
		"INSERT INTO there (here_id) VALUES (currval('here_id_seq')) RETURNING id, here_id",
		"SELECT lastval(), currval(pg_get_serial_sequence('here', 'id'))",
		"BEGIN", "INSERT INTO there DEFAULT VALUES", "INSERT INTO here (v) VALUES ('b')", "INSERT INTO there (id) VALUES (5)", "SELECT lastval()", "COMMIT",
		"SELECT nextval('there_id_seq'), currval('there_id_seq')", "DISCARD SEQUENCES", "SELECT lastval()",

		"BEGIN", "INSERT INTO here (v) VALUES ('timed')", "SELECT pg_sleep(0.01)",
		"INSERT INTO there (here_id) VALUES (7)", "INSERT INTO there (here_id, at) VALUES (7, DEFAULT), (7, now())", "INSERT INTO there (here_id) SELECT 7",
		"SELECT count(*) FROM there WHERE at = now() AND day = CURRENT_DATE", "COMMIT",
		"SELECT count(*) FROM here JOIN there USING (at)",

		"PREPARE find (int) AS SELECT h.v, t.id FROM here h JOIN there t ON t.here_id = h.id WHERE h.id = $1",
		"EXECUTE find (0.6 + 0.3)", "EXECUTE find", "EXECUTE nothing", "PREPARE find AS SELECT", "PREPARE bad AS SELECT nothing",
		"PREPARE put AS INSERT INTO there (mood) VALUES ($1)", "EXECUTE put ('glad')", "EXECUTE put ('odd')",
		"DEALLOCATE find", "EXECUTE find (1)",
	} {
		require.Equal(t, transcript(t.Context(), plain, sql), transcript(t.Context(), routed, sql), "%s", sql)
		require.Contains(t, transcript(t.Context(), other, "SELECT lastval()"), "55000", "after %s", sql)
	}
}

func TestTypesKeepTheirOIDsAcrossAFlip(t *testing.T) {
	c := twoStores(t)
	ctx, conn := t.Context(), c.Connect(0)
	types, err := conn.LoadTypes(ctx, []string{"mood", "_mood", "entry", "_entry"})
	require.NoError(t, err)
	conn.TypeMap().RegisterTypes(types)
	oid := func(conn *pgx.Conn, name string) (oid uint32) {
		require.NoError(t, conn.QueryRow(ctx, `SELECT $1::text::regtype::oid`, name).Scan(&oid))
		return oid
	}
	require.NotEqual(t, oid(conn, "entry"), oid(pgtest.Connect(t, c.StoreDSN("other")), "entry"))

	type entry struct {
		At    int
		Moods []string
	}
	roundTrip := func() []byte {
		want := []entry{{1, []string{"sad", "glad"}}}
		var got []entry
		require.NoError(t, conn.QueryRow(ctx, `INSERT INTO there (mood, entries) VALUES ($1, $2) RETURNING entries`, "glad", want).Scan(&got))
		require.Equal(t, want, got)
		result := conn.PgConn().ExecParams(ctx, `SELECT entries FROM there WHERE mood = $1 LIMIT 1`,
			[][]byte{[]byte("glad")}, []uint32{oid(conn, "mood")}, nil, []int16{1}).Read()
		require.NoError(t, result.Err)
		require.Equal(t, oid(conn, "_entry"), result.FieldDescriptions[0].DataTypeOID)
		require.Equal(t, oid(conn, "entry"), binary.BigEndian.Uint32(result.Rows[0][0][8:]))
		return result.Rows[0][0]
	}
	before := roundTrip()
	c.Run("flip", "there")
	require.Equal(t, before, roundTrip())
}

func TestListenHearsEveryStore(t *testing.T) {
	c := twoStores(t)
	c.Run("flip", "there")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	listener, sender := c.Connect(0), c.Connect(0)
	run := func(conn *pgx.Conn, sql string) {
		_, err := conn.Exec(ctx, sql)
		require.NoError(t, err, sql)
	}
	run(listener, `BEGIN; LISTEN undone; ROLLBACK; LISTEN jobs`)
	for _, step := range []struct{ sql, payload string }{
		{`NOTIFY undone; NOTIFY jobs, 'plain'`, "plain"},
		{`BEGIN; INSERT INTO here DEFAULT VALUES; INSERT INTO there (id, mood) VALUES (7, 'sad'); COMMIT`, "7"},
		{`BEGIN; INSERT INTO there DEFAULT VALUES; NOTIFY jobs, 'lost'; ROLLBACK; INSERT INTO there DEFAULT VALUES; NOTIFY jobs, 'across'`, "across"},
	} {
		run(sender, step.sql)
		n, err := listener.WaitForNotification(ctx)
		require.NoError(t, err)
		require.Equal(t, "jobs "+step.payload, n.Channel+" "+n.Payload)
	}

	// They come in the order of their commits, also if the store that has the first is slow to pass it on.
	const count = 40
	var feed int
	require.NoError(t, pgtest.Connect(t, c.StoreDSN("other")).QueryRow(ctx,
		`SELECT pid FROM pg_stat_activity WHERE query LIKE 'SELECT (extract(epoch FROM pg_catalog.clock_timestamp())%'`).Scan(&feed))
	require.NoError(t, syscall.Kill(feed, syscall.SIGSTOP))
	resume := func() { _ = syscall.Kill(feed, syscall.SIGCONT) }
	defer resume()
	for i := range count {
		run(sender, fmt.Sprintf([]string{`INSERT INTO there (id, mood) VALUES (%d, 'sad')`, `NOTIFY jobs, '%d'`}[i%2], 10+i))
		if i == 1 {
			resume()
		}
	}
	for i := range count {
		n, err := listener.WaitForNotification(ctx)
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(10+i), n.Payload)
	}
}

func TestInsertFindsAParentThatIsStillCommitting(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}, Routers: 2,
		Edit: func(c *config.Cluster) { c.Coordinators = nil }}) // none may finish the commit for the paused router
	ctx, conns := t.Context(), map[string]*pgx.Conn{"router-1": c.Connect(0), "router-2": c.Connect(1)}
	run := func(router, sql string) error {
		_, err := conns[router].Exec(ctx, sql)
		return err
	}
	require.NoError(t, run("router-1", `CREATE TABLE seen (id int); CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent int REFERENCES parents)`))
	c.Run("group", "create", "family", "--owner", "team", "--tables", "parents,children")
	c.Run("move", "family", "--to", "other")
	c.Run("flip", "family")

	trap := c.Arm("commit/decided", clustertest.Pause)
	done := make(chan error)
	go func() { done <- run("router-1", `INSERT INTO seen VALUES (1); INSERT INTO parents VALUES (1)`) }()
	require.Equal(t, "router-1", trap.Wait())
	require.NoError(t, run("router-2", `BEGIN; INSERT INTO parents VALUES (2); INSERT INTO children VALUES (1), (2); SAVEPOINT a`))
	require.Equal(t, "23503", sqlstate.Of(run("router-2", `INSERT INTO children VALUES (3)`)))
	require.NoError(t, run("router-2", `ROLLBACK TO a; COMMIT`))
	c.Resume("router-1")
	require.NoError(t, <-done)
	require.Contains(t, transcript(ctx, conns["router-1"].PgConn(), `TABLE children`), "SELECT 2")
}
