package router_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// Five routers are enough to have a coordinator take their cuts.
func TestTransactionsShareCuts(t *testing.T) {
	t.Parallel()
	const routers = 5
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "one", "two"}, Routers: routers})
	writer := c.Connect(0)
	runAll(t, writer, `CREATE TABLE a AS SELECT 1 AS id, 0 AS n; CREATE TABLE b AS TABLE a; CREATE TABLE c AS TABLE a`,
		`ALTER TABLE b ADD PRIMARY KEY (id); ALTER TABLE c ADD PRIMARY KEY (id)`)
	for table, to := range map[string]string{"b": "one", "c": "two"} {
		c.Run("group", "create", table, "--owner", "team", "--tables", table)
		c.Run("move", table, "--to", to)
		c.Run("flip", table)
	}
	const begin, add = `BEGIN ISOLATION LEVEL REPEATABLE READ`, `UPDATE a SET n = n + 1; UPDATE b SET n = n + 1; UPDATE c SET n = n + 1`
	read := func(conn *pgx.Conn, table string) int { return number(t, conn, `SELECT n FROM `+table) }
	awaitImport := func(store string) {
		awaitBackend(t, pgtest.Connect(t, c.StoreDSN(store)), `query LIKE 'SELECT cleave.confirm_import%' AND state = 'idle in transaction'`)
	}

	t.Run("beside commits", func(t *testing.T) {
		writing, stop := context.WithCancel(t.Context())
		var writers, readers errgroup.Group
		writers.Go(func() (err error) {
			for err == nil && writing.Err() == nil {
				_, err = writer.Exec(t.Context(), add)
			}
			return err
		})
		for i := range 2 * routers {
			conn := c.Connect(i % routers)
			opening := []string{
				begin, `BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL work_mem = '8MB'`,
				begin + `; SAVEPOINT first; SET CONSTRAINTS ALL DEFERRED`,
			}[i%3]
			readers.Go(func() (err error) {
				for round := 0; round < 8 && err == nil; round++ {
					err = auditThreeStores(t, conn, opening, i, round%3)
				}
				return err
			})
		}
		err := readers.Wait()
		stop()
		require.NoError(t, writers.Wait())
		require.NoError(t, err)
		require.Positive(t, c.Metric("coordinator-1", `cleave_cut_seconds_count{confirmed="true"}`))
		for _, store := range []string{"shared", "one", "two"} { // nothing keeps old rows
			direct := pgtest.Connect(t, c.StoreDSN(store))
			require.Eventually(t, func() bool {
				return number(t, direct, `SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction' AND query ~* 'snapshot|confirm_import'`) == 0
			}, time.Minute, 10*time.Millisecond)
		}
	})
	t.Run("slow gates are closed at once", func(t *testing.T) {
		waiting, reader := `wait_event = 'relation' AND query LIKE '%cleave.gate IN SHARE%'`, c.Connect(4)
		var gates, watchers []*pgx.Conn
		for _, store := range []string{"one", "two"} {
			gates, watchers = append(gates, pgtest.Connect(t, c.StoreDSN(store))), append(watchers, pgtest.Connect(t, c.StoreDSN(store)))
		}
		const commit = `BEGIN; LOCK cleave.gate IN ROW EXCLUSIVE MODE`
		runAll(t, gates[1], commit)
		var asking errgroup.Group
		asking.Go(func() error {
			for {
				if _, err := reader.Exec(t.Context(), `ROLLBACK; `+begin+`; SELECT FROM c`); sqlstate.Of(err) != sqlstate.Retry {
					return err
				}
			}
		})
		awaitBackend(t, watchers[1], waiting)
		runAll(t, gates[0], commit)
		awaitBackend(t, watchers[0], waiting)
		awaitBackend(t, watchers[1], waiting) // which it would never reach in turn
		runAll(t, gates[0], `ROLLBACK`)
		runAll(t, gates[1], `ROLLBACK`)
		require.NoError(t, asking.Wait())
		runAll(t, reader, `ROLLBACK`)
	})
	t.Run("a flip before the cut", func(t *testing.T) {
		reader := c.Connect(1)
		gate := pgtest.Connect(t, c.StoreDSN("one"))
		runAll(t, gate, `BEGIN; LOCK cleave.gate IN ROW EXCLUSIVE MODE`)
		done := start(reader, begin+`; SELECT FROM c`)
		awaitBackend(t, pgtest.Connect(t, c.StoreDSN("one")), `wait_event = 'relation'`)
		c.Run("reverse", "c")
		runAll(t, writer, add)
		runAll(t, gate, `ROLLBACK`)
		if err := <-done; err != nil {
			t.Log(err) // it waits for a cut only so long
			require.Equal(t, sqlstate.Retry, sqlstate.Of(err))
		} else {
			require.Equal(t, read(reader, "b"), read(reader, "c"))
		}
		runAll(t, reader, `ROLLBACK`)
		c.Run("flip", "c")
	})
	t.Run("a long one outlives the coordinators, and the next needs none", func(t *testing.T) {
		reader := c.Connect(2)
		runAll(t, reader, begin)
		n := read(reader, "b")
		awaitImport("two")
		for _, coordinator := range c.Config.Coordinators {
			c.Kill(coordinator.Name)
		}
		runAll(t, writer, add)
		require.Equal(t, []int{n, n}, []int{read(reader, "c"), read(reader, "a")})
		runAll(t, reader, `COMMIT`, begin)
		require.Equal(t, []int{n + 1, n + 1}, []int{read(reader, "c"), read(reader, "b")})
		runAll(t, reader, `COMMIT`)
	})
	t.Run("a store that restarts gives no later snapshot", func(t *testing.T) {
		reader := c.Connect(3)
		runAll(t, reader, begin)
		read(reader, "b")
		c.Restart(c.Primary("two").Name)
		require.Eventually(t, func() bool { _, err := writer.Exec(t.Context(), add); return err == nil }, time.Minute, 10*time.Millisecond)
		_, err := reader.Exec(t.Context(), `TABLE c`)
		require.Equal(t, sqlstate.Retry, sqlstate.Of(err), err)
	})
}

// auditThreeStores reads tables a, b and c from any one on, with a pause before the second.
func auditThreeStores(t *testing.T, conn *pgx.Conn, opening string, first, pause int) error {
	var before int
	seen := make([]int, 3)
	err := conn.QueryRow(t.Context(), `SELECT n FROM a`).Scan(&before)
	for step, sql := range []string{opening, fmt.Sprintf(`SAVEPOINT s; SELECT pg_sleep(%d * 0.06)`, pause), `ROLLBACK TO s`} {
		if err == nil {
			_, err = conn.Exec(t.Context(), sql)
		}
		if err == nil {
			err = conn.QueryRow(t.Context(), `SELECT n FROM `+"abc"[(first+step)%3:][:1]).Scan(&seen[step])
		}
	}
	if err != nil {
		return err
	}
	assert.Equal(t, []int{seen[0], seen[0], seen[0]}, seen)
	assert.GreaterOrEqual(t, seen[0], before)
	_, err = conn.Exec(t.Context(), `COMMIT`)
	return err
}
