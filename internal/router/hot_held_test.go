package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
)

// heldShop has crossed tables in its first store, and a holder of a hot row in the other.
type heldShop struct {
	windows
	t      *testing.T
	holder *pgx.Conn
}

func startHeldShop(t *testing.T) *heldShop {
	t.Helper()
	w := startWindows(t, 1, 16)
	runAll(t, w.writer, `CREATE TABLE keyed (id int PRIMARY KEY, n int); INSERT INTO keyed SELECT i, 0 FROM generate_series(1, 9) i`,
		`CREATE TABLE heads (id int PRIMARY KEY); CREATE TABLE lines (head int REFERENCES heads, n int); CREATE INDEX ON lines (head)`, `INSERT INTO seen VALUES (100), (101)`)
	c := w.Cluster
	runAll(t, w.writer, `CREATE TABLE refers (head int REFERENCES heads)`) // a key to another store has the router told of each new head
	c.Run("group", "create", "refers", "--owner", "team", "--tables", "refers")
	c.Run("move", "refers", "--to", "other")
	c.Run("flip", "refers")
	keepHot(t, c, 1, `SELECT FROM seen WHERE n = 100 FOR UPDATE`)
	h := &heldShop{windows: w, t: t, holder: w.Connect(1)}
	h.besideDecided(`UPDATE keyed SET n = 0; DELETE FROM heads; DELETE FROM lines`, func() {})
	return h
}

// hold returns once the holder's table is hot, as a lock of a quiet row then shows by waiting for no barrier.
func (h *heldShop) hold() {
	require.Eventually(h.t, func() bool {
		runAll(h.t, h.holder, `ROLLBACK`, `BEGIN`, `SELECT FROM seen WHERE n = 101 FOR UPDATE`)
		before := h.barriers()
		runAll(h.t, h.holder, `SELECT FROM keyed WHERE id = 9 FOR UPDATE`, `UPDATE keyed SET n = 1 WHERE id = 9`)
		return h.barriers() == before
	}, clustertest.Timeout, time.Millisecond)
}

func (h *heldShop) barriers() int { return h.Metric("router-2", `cleave_barrier_wait_seconds_count`) }

// besideDecided runs work while a change is decided, and still prepared in the first store.
func (h *heldShop) besideDecided(change string, work func()) {
	runAll(h.t, h.writer, `BEGIN`, change, `INSERT INTO seen SELECT min(n) - 1 FROM seen, pg_notify('decider', '')`)
	trap := h.Arm("commit/decided", clustertest.Pause)
	done := start(h.writer, `COMMIT`)
	require.Equal(h.t, "router-1", trap.Wait())
	work()
	h.Resume("router-1")
	require.NoError(h.t, <-done)
}

// ask returns the holder's rows, or its SQLSTATE.
func (h *heldShop) ask(sql string) string {
	rows, _ := h.holder.Query(h.t.Context(), sql, pgx.QueryExecModeSimpleProtocol)
	found, err := pgx.CollectRows(rows, pgx.RowTo[int])
	if err != nil {
		return sqlstate.Of(err)
	}
	return fmt.Sprint(found)
}

func TestHolderWaitsForNoBarrierAndMissesNothing(t *testing.T) {
	h := startHeldShop(t)
	for _, test := range []struct{ change, query, want string }{
		{`UPDATE keyed SET n = 5 WHERE id = 1`, `n FROM keyed WHERE id = 1`, "[5]"},
		{`INSERT INTO keyed VALUES (10, 5)`, `n FROM keyed WHERE id IN (1, 10)`, "[5 5]"},
		{`DELETE FROM keyed WHERE id = 2`, `n FROM keyed WHERE id = 2`, "[]"},
		{`DELETE FROM keyed WHERE id = 3; INSERT INTO keyed VALUES (3, 5)`, `n FROM keyed WHERE id = 3`, "[5]"},
		{`UPDATE keyed SET n = 5 WHERE id = 4`, `n FROM keyed WHERE id = 4 AND n = 5`, "[5]"},
		{`UPDATE keyed SET n = 5 WHERE id = 5`, `10 / n FROM keyed WHERE id = 5`, sqlstate.Retry},
		{`UPDATE keyed SET n = 5 WHERE id = 6`, `(SELECT n FROM keyed WHERE id = 6) FROM keyed WHERE id = 7`, "[5]"},
	} {
		h.hold()
		h.besideDecided(test.change, func() { require.Equal(t, test.want, h.ask(`SELECT `+test.query+` FOR UPDATE`), test.query) })
	}
	// A query that can fail on old rows takes its listing along too, once it is known to be quick.
	const fallible = `SELECT 10 / (SELECT n FROM keyed WHERE id = 7)`
	runAll(t, h.holder, `ROLLBACK`, `UPDATE keyed SET n = 1 WHERE id = 7`)
	require.Eventually(t, func() bool {
		h.hold()
		before := h.barriers()
		return h.ask(fallible) == "[10]" && h.barriers() == before
	}, clustertest.Timeout, time.Millisecond)
	runAll(t, h.writer, `UPDATE keyed SET n = 0 WHERE id = 7`)
	h.besideDecided(`UPDATE keyed SET n = 5 WHERE id = 7`, func() { require.Equal(t, "[2]", h.ask(fallible)) })
	h.hold()
	require.Equal(t, "22012", h.ask(`SELECT 10 / n FROM keyed WHERE id = 8 FOR UPDATE`))

	order := func(id int) {
		h.hold()
		runAll(t, h.holder, fmt.Sprintf(`INSERT INTO heads VALUES (%d)`, id), fmt.Sprintf(`INSERT INTO lines VALUES (%d, 1)`, id))
	}
	const keysOff = `SET LOCAL session_replication_role = replica; `
	order(1)
	h.besideDecided(`INSERT INTO heads VALUES (-1); INSERT INTO lines VALUES (-1, 1)`, func() {
		before := h.barriers()
		require.Equal(t, "[1]", h.ask(`SELECT count(*) FROM lines WHERE head = 1`))
		require.Equal(t, before, h.barriers())
	})
	runAll(t, h.holder, `SAVEPOINT later`, `UPDATE lines SET n = 2 WHERE head = 1`, `COMMIT`)

	// A stranger that is there already has the query wait for its barrier.
	runAll(t, h.writer, `BEGIN`, keysOff+`INSERT INTO lines VALUES (2, 10)`, `COMMIT`)
	order(2)
	h.besideDecided(`UPDATE lines SET n = 20 WHERE head = 2`, func() { require.Equal(t, "[21]", h.ask(`SELECT sum(n) FROM lines WHERE head = 2`)) })
	runAll(t, h.holder, `COMMIT`)

	// One that the query has missed fails the commit, but not the next try.
	order(3)
	h.besideDecided(keysOff+`INSERT INTO lines VALUES (3, 10)`, func() { require.Equal(t, "[1]", h.ask(`SELECT max(n) FROM lines WHERE head = 3`)) })
	_, err := h.holder.Exec(t.Context(), `COMMIT`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(err))
	order(3)
	require.Equal(t, "[10]", h.ask(`SELECT max(n) FROM lines WHERE head = 3`))
	runAll(t, h.holder, `COMMIT`)
}
