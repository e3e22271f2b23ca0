package router_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// In each case a statement is held up after its barrier. Meanwhile a transaction becomes visible on its decider, and a
// client that has seen it there writes its number to another table. The statement must not find that table ahead.
func TestStatementNeverSeesAnEffectWithoutItsCause(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}, Routers: 2, Edit: func(c *config.Cluster) {
		c.Coordinators = nil // none may finish the commit for the paused router
	}})
	writer, witness, direct := c.Connect(0), c.Connect(1), pgtest.Connect(t, c.StoreDSN("shared"))
	const ahead = `(SELECT max(n) FROM effect_%[1]d) - (SELECT n FROM cause_%[1]d)`
	cases := []struct {
		name, sql string
		isNew     bool // the table is first crossed while the statement runs
		mayFail   bool
	}{
		{name: "a query", sql: `SELECT ` + ahead + ` FROM door`},
		{name: "a function", sql: `SELECT ahead_%[1]d()`},
		{name: "a write", sql: `INSERT INTO results SELECT ` + ahead + ` FROM door RETURNING n`},
		{name: "a query of a new table", sql: `SELECT ` + ahead + ` FROM door`, isNew: true},
		{name: "a write from a new table", sql: `INSERT INTO results SELECT ` + ahead + ` FROM door RETURNING n`, isNew: true},
		{name: "a lock beside a new table", sql: `SELECT ` + ahead + ` FROM door FOR UPDATE`, isNew: true, mayFail: true},
		{name: "dynamic SQL", sql: `SELECT evaluate('SELECT ahead_%[1]d()')`}, // last, as it watches every table
	}
	runAll(t, writer, `CREATE TABLE seen (n int); INSERT INTO seen VALUES (0); CREATE TABLE door AS SELECT 1;
		CREATE TABLE results (n int); CREATE TABLE apart (n int);
		CREATE FUNCTION evaluate(q text, OUT n int) LANGUAGE plpgsql AS 'BEGIN EXECUTE q INTO n; END'`)
	for i := range cases {
		runAll(t, writer, fmt.Sprintf(`CREATE TABLE cause_%[1]d AS SELECT 0 AS n; CREATE TABLE effect_%[1]d AS SELECT 0 AS n;
			CREATE FUNCTION ahead_%[1]d() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM FROM door; RETURN `+ahead+`; END'`, i))
	}
	c.Run("group", "create", "seen", "--owner", "team", "--tables", "seen")
	c.Run("move", "seen", "--to", "other")
	c.Run("flip", "seen")

	for i, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			cross := fmt.Sprintf(`UPDATE cause_%d SET n = (SELECT %%d); UPDATE seen SET n = %%[1]d WHERE pg_notify('decider', '') IS NOT NULL`, i)
			if !test.isNew {
				runAll(t, writer, fmt.Sprintf(cross, 0))
			}
			door := pgtest.Connect(t, c.StoreDSN("shared"))
			reader := c.Connect(1)
			sql := fmt.Sprintf(test.sql, i)
			runAll(t, door, `BEGIN`, `LOCK door`)
			var got int
			read := make(chan error, 1)
			go func() { read <- reader.QueryRow(t.Context(), sql, pgx.QueryExecModeSimpleProtocol).Scan(&got) }()
			awaitBackend(t, direct, `wait_event = 'relation'`)

			trap := c.Arm("commit/decided", clustertest.Pause)
			done := start(writer, fmt.Sprintf(cross, 1))
			require.Equal(t, "router-1", trap.Wait())
			defer func() {
				c.Resume("router-1")
				require.NoError(t, <-done)
			}()
			if test.name != "dynamic SQL" {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				_, err := witness.Exec(ctx, `INSERT INTO apart VALUES (1)`)
				require.NoError(t, err)
				require.Equal(t, 1, number(t, direct, `SELECT count(*) FROM pg_prepared_xacts`), "a table that nobody reads with them has waited")
			}
			runAll(t, witness, fmt.Sprintf(`INSERT INTO effect_%d VALUES (%d)`, i, number(t, witness, `SELECT n FROM seen`)))
			runAll(t, door, `ROLLBACK`)
			if err := <-read; !test.mayFail || sqlstate.Of(err) != sqlstate.Retry {
				require.NoError(t, err)
				require.Zero(t, got)
			}
		})
	}
}

// A session that knows its process id takes another way to every store but the first, to hear signals.
func TestSessionThatHearsSignalsWatchesItsTables(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}, Routers: 2, Edit: func(c *config.Cluster) {
		c.Coordinators = nil
	}})
	writer, witness, reader := c.Connect(0), c.Connect(1), c.Connect(1)
	runAll(t, writer, `CREATE TABLE seen AS SELECT 0 AS n; CREATE TABLE cause AS TABLE seen; CREATE TABLE effect AS TABLE seen; CREATE TABLE door AS SELECT 1`)
	c.Run("group", "create", "rest", "--owner", "team", "--tables", "cause,effect,door")
	c.Run("move", "rest", "--to", "other")
	c.Run("flip", "rest")
	const cross = `UPDATE cause SET n = (SELECT %d); UPDATE seen SET n = %[1]d WHERE pg_notify('decider', '') IS NOT NULL`
	runAll(t, writer, fmt.Sprintf(cross, 0))
	runAll(t, reader, `SELECT pg_backend_pid()`)

	door, direct := pgtest.Connect(t, c.StoreDSN("other")), pgtest.Connect(t, c.StoreDSN("other"))
	runAll(t, door, `BEGIN`, `LOCK door`)
	var ahead int
	read := make(chan error, 1)
	go func() {
		read <- reader.QueryRow(t.Context(), `SELECT (SELECT max(n) FROM effect) - (TABLE cause) FROM door`, pgx.QueryExecModeSimpleProtocol).Scan(&ahead)
	}()
	awaitBackend(t, direct, `wait_event = 'relation'`)
	trap := c.Arm("commit/decided", clustertest.Pause)
	done := start(writer, fmt.Sprintf(cross, 1))
	require.Equal(t, "router-1", trap.Wait())
	require.Equal(t, 1, number(t, witness, `TABLE seen`))
	runAll(t, witness, `INSERT INTO effect VALUES (1)`)
	runAll(t, door, `ROLLBACK`)
	err := <-read
	c.Resume("router-1")
	require.NoError(t, errors.Join(err, <-done))
	require.Zero(t, ahead)
}

// A SERIALIZABLE transaction has one snapshot for whichever tables it goes on to read.
func TestSerializableWatchesTheWholeStore(t *testing.T) {
	w := startWindows(t, 1, 8)
	reader, witness, direct := w.Connect(1), w.Connect(1), pgtest.Connect(t, w.StoreDSN("shared"))
	for _, level := range []struct {
		name     string
		prepared int
	}{{"READ COMMITTED", 1}, {"SERIALIZABLE", 0}} {
		runAll(t, reader, `BEGIN ISOLATION LEVEL `+level.name, `TABLE plain`, `COMMIT`)
		w.during(t, func(int) {
			runAll(t, witness, `INSERT INTO plain VALUES (1)`)
			require.Equal(t, level.prepared, number(t, direct, `SELECT count(*) FROM pg_prepared_xacts`), level.name)
		})
	}
}

// Its store's first commit with another comes while its first statement runs, which is then refused.
func TestSerializableShowsNothingOfALongAnswerThatItRefuses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}})
	writer, reader := c.Connect(0), c.Connect(0)
	runAll(t, writer, `CREATE TABLE seen (n int); CREATE TABLE cause (n int); CREATE TABLE door AS SELECT 1`)
	c.Run("group", "create", "seen", "--owner", "team", "--tables", "seen")
	c.Run("move", "seen", "--to", "other")
	c.Run("flip", "seen")

	door, direct := pgtest.Connect(t, c.StoreDSN("shared")), pgtest.Connect(t, c.StoreDSN("shared"))
	runAll(t, door, `BEGIN`, `LOCK door`)
	runAll(t, reader, `BEGIN ISOLATION LEVEL SERIALIZABLE`)
	shown, read := 0, make(chan error, 1)
	go func() {
		rows, _ := reader.Query(t.Context(), `SELECT repeat('x', 10000) FROM door, generate_series(1, 100)`, pgx.QueryExecModeSimpleProtocol)
		for rows.Next() {
			shown++
		}
		read <- rows.Err()
	}()
	awaitBackend(t, direct, `wait_event = 'relation'`)
	runAll(t, writer, `INSERT INTO cause VALUES (0); INSERT INTO seen SELECT 0 FROM pg_notify('decider', '')`)
	runAll(t, door, `ROLLBACK`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(<-read))
	require.Zero(t, shown)
}
