package coordinator_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/commit/xact/xacttest"
	"cleave/internal/coordinator"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// Each table is in the store of the same name.
var tables = []string{"shared", "orders", "billing"}

// The store of the first row that a transaction updates by key is its decider.
var sharedDecides = []string{"shared", "orders", "billing"}

func split(t *testing.T, nodes int) *clustertest.Cluster {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: tables, Nodes: nodes, Routers: 2})
	conn := c.Connect(0)
	for _, table := range tables {
		require.NoError(t, run(conn, fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, n int NOT NULL DEFAULT 0,
			ticket int UNIQUE DEFERRABLE INITIALLY DEFERRED); INSERT INTO %[1]s SELECT generate_series(1, 100)`, table)))
	}
	for _, table := range tables[1:] {
		c.Run("group", "create", table, "--owner", "team", "--tables", table)
		c.Run("move", table, "--to", table)
		c.Run("flip", table)
	}
	return c
}

func run(conn *pgx.Conn, statements ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), clustertest.Timeout)
	defer cancel()
	for _, sql := range statements {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}

// change opens a transaction that sets a column of one row in each of the tables.
func change(t *testing.T, conn *pgx.Conn, set string, row int, tables ...string) {
	require.NoError(t, run(conn, "BEGIN"))
	for _, table := range tables {
		require.NoError(t, run(conn, fmt.Sprintf(`UPDATE %s SET %s WHERE id = %d RETURNING n`, table, set, row)))
	}
}

// read returns the row's value in each table, a statement at a time.
func read(t *testing.T, conn *pgx.Conn, row int, suffix string) (values []int) {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	for _, table := range tables {
		var n int
		require.NoError(t, conn.QueryRow(ctx, `SELECT n FROM `+table+` WHERE id = $1 `+suffix, row).Scan(&n))
		values = append(values, n)
	}
	return values
}

var steps = []struct {
	point   string
	applied int
}{{"commit/preparing", 0}, {"commit/prepared", 0}, {"commit/decided", 1}, {"commit/part-committed", 1}, {"commit/committed", 1}}

func TestRouterIsLostAtEachStepOfACommit(t *testing.T) {
	for _, action := range []clustertest.Action{clustertest.Kill, clustertest.Pause} {
		t.Run(string(action), func(t *testing.T) {
			c := split(t, 1)
			reader := c.Connect(1)
			for i, step := range steps {
				row, want, conn := i+1, []int{step.applied, step.applied, step.applied}, c.Connect(0)
				change(t, conn, "n = n + 1", row, tables...)
				trap := c.Arm(step.point, action)
				told := xacttest.Go(func() error { return run(conn, "COMMIT") })
				require.Equal(t, "router-1", trap.Wait())
				lost := time.Now()
				require.Equal(t, want, read(t, reader, row, ""), step.point)
				require.Equal(t, want, read(t, reader, row, "FOR UPDATE"), step.point)
				t.Logf("%s: every lock was free after %v", step.point, time.Since(lost))

				c.Heal()
				switch err := <-told; {
				case action == clustertest.Kill:
					require.Error(t, err)
				case step.applied == 1:
					require.NoError(t, err)
				default:
					require.Equal(t, sqlstate.Retry, sqlstate.Of(err), "%v", err)
				}
				require.Equal(t, want, read(t, reader, row, ""), step.point)
			}
			var doubts []coordinator.Doubt
			c.RunJSON(&doubts, "transactions", "--older-than", "0s")
			require.Empty(t, doubts)
		})
	}
}

func TestStoreFailsOverDuringACommit(t *testing.T) {
	for _, store := range tables[:2] {
		t.Run(store, func(t *testing.T) {
			c := split(t, 3)
			for i, step := range steps[1:3] {
				row, conn := i+1, c.Connect(0)
				change(t, conn, "n = n + 1", row, sharedDecides...)
				for _, name := range c.Dev.Names("coordinator") { // the router must find its own way
					c.Kill(name)
				}
				trap := c.Arm(step.point, clustertest.Pause)
				told := xacttest.Go(func() error { return run(conn, "COMMIT") })
				router := trap.Wait()
				c.Kill(c.Primary(store).Name)
				c.Resume(router)

				want := []int{1, 1, 1}
				if err := <-told; store == tables[0] && step.applied == 0 {
					require.Equal(t, sqlstate.Retry, sqlstate.Of(err), "%v", err)
					want = []int{0, 0, 0}
				} else {
					require.NoError(t, err)
				}
				require.Equal(t, want, read(t, c.Connect(1), row, "FOR UPDATE"), step.point)
				c.Heal()
			}
		})
	}
}

func TestDeadlockAcrossStoresHasOneVictim(t *testing.T) {
	c := split(t, 1)
	c.Pause("coordinator-1")
	older, younger := c.Connect(0), c.Connect(1)
	change(t, older, "n = n + 1", 1, "orders")
	change(t, younger, "n = n + 10", 1, "billing")
	start := time.Now()
	won := xacttest.Go(func() error { return run(older, `UPDATE billing SET n = n + 1 WHERE id = 1 RETURNING n`, "COMMIT") })
	require.Equal(t, sqlstate.Deadlock, sqlstate.Of(run(younger, `UPDATE orders SET n = n + 10 WHERE id = 1 RETURNING n`)))
	t.Logf("the deadlock lasted %v", time.Since(start))
	require.NoError(t, <-won)
	require.NoError(t, run(younger, "ROLLBACK"))
	require.Equal(t, []int{0, 1, 1}, read(t, younger, 1, ""))

	// Deferred constraints make each wait for the other in the middle of its commit.
	change(t, older, "ticket = 7", 2, "orders")
	change(t, younger, "ticket = 7", 3, "billing", "orders")
	require.NoError(t, run(older, `UPDATE billing SET ticket = 7 WHERE id = 2`))
	won = xacttest.Go(func() error { return run(older, "COMMIT") })
	require.Equal(t, sqlstate.Deadlock, sqlstate.Of(run(younger, "COMMIT")))
	require.NoError(t, <-won)
}

func TestErrorThatShowsATransactionRenewsTheBarrier(t *testing.T) {
	c := split(t, 1)
	writer, reader := c.Connect(0), c.Connect(1)
	change(t, writer, "n = n + 1", 1, sharedDecides[:2]...)
	require.NoError(t, run(writer, "COMMIT"))
	for _, name := range c.Dev.Names("coordinator") {
		c.Kill(name)
	}
	require.NoError(t, run(reader, "BEGIN", "TABLE orders", "SAVEPOINT s"))
	require.NoError(t, run(writer, "BEGIN", "INSERT INTO shared VALUES (101)", "INSERT INTO orders VALUES (101)"))
	c.Arm("commit/decided", clustertest.Kill)
	require.Error(t, run(writer, "COMMIT"))

	require.Equal(t, "23505", sqlstate.Of(run(reader, "INSERT INTO shared VALUES (101)")))
	require.NoError(t, run(reader, "ROLLBACK TO s"))
	var found bool
	require.NoError(t, reader.QueryRow(t.Context(), `SELECT EXISTS (SELECT FROM orders WHERE id = 101)`).Scan(&found))
	require.True(t, found)
}

func TestRouterPausedInACutStopsNoCommit(t *testing.T) {
	c := split(t, 1)
	reader, writer := c.Connect(0), c.Connect(1)
	trap := c.Arm("cut/closed", clustertest.Pause)
	frozen := xacttest.Go(func() error { return run(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE shared") })
	router := trap.Wait()
	change(t, writer, "n = n + 1", 1, tables...)
	require.NoError(t, run(writer, "COMMIT"))
	c.Resume(router)
	require.NoError(t, <-frozen)
	require.Equal(t, []int{1, 1, 1}, read(t, reader, 1, ""))
}

// Its leases have run out, and it is yet to renew them when it gives up the cut that it has shared.
func TestRouterThatWakesInACutTakesNoStoreForDown(t *testing.T) {
	c := split(t, 1)
	reader, writer := c.Connect(0), c.Connect(1)
	for range 4 {
		change(t, writer, "n = n + 1", 1, tables...)
		require.NoError(t, run(writer, "COMMIT"))
		require.NoError(t, run(reader, "TABLE shared", "TABLE orders", "TABLE billing"))
		trap := c.Arm("cut/closed", clustertest.Pause)
		frozen := xacttest.Go(func() error { return run(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE shared", "COMMIT") })
		router := trap.Wait()
		time.Sleep(1500 * time.Millisecond)
		c.Resume(router)
		require.NoError(t, <-frozen)
	}
}

func TestTransactionsCommandExplainsWhatIsInDoubt(t *testing.T) {
	c := split(t, 1)
	require.Contains(t, c.Run("transactions"), "No transaction is in doubt")
	for _, name := range c.Dev.Names("coordinator") {
		c.Kill(name)
	}
	conn := c.Connect(0)
	change(t, conn, "n = n + 1", 1, sharedDecides[:2]...)
	c.Arm("commit/decided", clustertest.Kill)
	require.Error(t, run(conn, "COMMIT"))
	require.Contains(t, c.Run("transactions", "--older-than", "0s"), "a coordinator will commit this participant")

	c.Kill(c.Primary("shared").Name)
	out, err := c.Try("transactions", "--older-than", "0s")
	require.ErrorContains(t, err, "store shared has no primary")
	require.Contains(t, out, "do not finish it by hand")

	c.Heal()
	direct := pgtest.Connect(t, c.StoreDSN("orders"))
	require.Eventually(t, func() bool {
		var n int
		return direct.QueryRow(t.Context(), `SELECT n FROM orders WHERE id = 1`).Scan(&n) == nil && n == 1
	}, clustertest.Timeout, 10*time.Millisecond)
}
