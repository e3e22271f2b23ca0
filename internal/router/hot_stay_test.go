package router_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// keepHot has clients lock one row in turn, in transactions of one store, until the test ends.
func keepHot(t *testing.T, c *clustertest.Cluster, router int, lock string) {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for range 5 {
		conn := c.Connect(router)
		clients.Go(func() {
			for ctx.Err() == nil {
				for _, sql := range []string{`BEGIN`, lock, `COMMIT`} {
					_, _ = conn.Exec(context.Background(), sql)
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	t.Cleanup(func() { stop(); clients.Wait() })
}

func TestHoldersUpdateByKeyWaitsForNoBarrierAndMissesNothing(t *testing.T) {
	testUpdateAhead(t, true)
}

func TestFirstUpdateByKeyWaitsForNoBarrierAndMissesNothing(t *testing.T) {
	testUpdateAhead(t, false)
}

func testUpdateAhead(t *testing.T, holds bool) {
	t.Helper()
	w := startWindows(t, 1, 16)
	runAll(t, w.writer, `CREATE TABLE keyed (id int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO keyed SELECT i, 0 FROM generate_series(1, 9) i`,
		`INSERT INTO seen VALUES (100), (101)`)
	holder, opening := w.Connect(1), []string{`BEGIN`}
	if holds {
		keepHot(t, w.Cluster, 1, `SELECT FROM seen WHERE n = 100 FOR UPDATE`)
		opening = append(opening, `SELECT FROM seen WHERE n = 101 FOR UPDATE`)
	}
	hold := func() { runAll(t, holder, opening...) }
	waits := func() int { return w.Metric("router-2", `cleave_barrier_wait_seconds_count`) }
	for i, test := range []struct{ change, update, want string }{
		{`UPDATE keyed SET n = 5 WHERE id = 1`, `SET n = n + 1 WHERE id = 1`, "[6]"},
		{`INSERT INTO keyed VALUES (10, 5)`, `SET n = n + 1 WHERE id = 10`, "[6]"},
		{`DELETE FROM keyed WHERE id = 2`, `SET n = n + 1 WHERE id = 2`, "[]"},
		{`DELETE FROM keyed WHERE id = 3; INSERT INTO keyed VALUES (3, 5)`, `SET n = n + 1 WHERE id = 3`, "[6]"},
		{`UPDATE keyed SET n = 5 WHERE id = 4`, `SET n = n + 1 WHERE id = 4 AND n = 5`, "[6]"},
		{`UPDATE keyed SET n = 5 WHERE id = 5`, `SET n = n - 1 WHERE id = 5`, "[4]"},
		{`UPDATE keyed SET n = 5 WHERE id = 6`, `SET n = n - 6 WHERE id = 6`, sqlstate.CheckViolation},
		{`UPDATE keyed SET n = 5 WHERE id = 7`, `SET n = (SELECT n FROM keyed WHERE id = 7) WHERE id = 8`, "[5]"},
	} {
		runAll(t, w.writer, `BEGIN`, test.change, fmt.Sprintf(`INSERT INTO seen SELECT %d FROM pg_notify('decider', '')`, -1-i))
		trap := w.Arm("commit/decided", clustertest.Pause)
		done := start(w.writer, `COMMIT`)
		require.Equal(t, "router-1", trap.Wait())
		hold()
		rows, _ := holder.Query(t.Context(), `UPDATE keyed `+test.update+` RETURNING n`, pgx.QueryExecModeSimpleProtocol)
		found, err := pgx.CollectRows(rows, pgx.RowTo[int])
		if err != nil {
			require.Equal(t, test.want, sqlstate.Of(err), test.update)
		} else {
			require.Equal(t, test.want, fmt.Sprint(found), test.update)
		}
		runAll(t, holder, `ROLLBACK`)
		w.Resume("router-1")
		require.NoError(t, <-done)

		require.Eventually(t, func() bool { // once the table is hot
			hold()
			defer runAll(t, holder, `ROLLBACK`)
			before := waits()
			runAll(t, holder, `UPDATE keyed SET n = n + 1 WHERE id = 9`)
			return waits() == before
		}, clustertest.Timeout, time.Millisecond, "an update of a quiet row waits for a barrier")
	}
}

// The guest's router stands still after its decision. An order's batch, which has passed its barrier by then, must neither wait for it nor show first.
func TestGuestLeavesAtItsDecisionAndStillShowsFirst(t *testing.T) {
	h := startHotShop(t)
	h.exec(`CREATE TABLE notes (id int PRIMARY KEY, n int); INSERT INTO notes VALUES (1, 0)`)
	clerk, shopper, direct := h.Connect(0), h.Connect(0), pgtest.Connect(t, h.StoreDSN("shared"))
	guests := func() int { return h.metric(`cleave_hot_guests_total\{table="public.stock"\}`) }
	amend := func() (asGuest bool) {
		before := guests()
		runAll(t, clerk, `BEGIN`, `UPDATE notes SET n = n + (SELECT 1)`, `UPDATE stock SET available = available + 1 WHERE id = 1 RETURNING available`)
		return guests() > before
	}
	deferred := func() int { return h.metric(`cleave_hot_deferred_total\{table="public.stock"\}`) }
	// meet is false if a slow machine has let the table cool, or the queue forget its orders.
	meet := func(insert string) bool {
		_, err := buy(t.Context(), shopper, 1, 1, 0) // the queue has now seen the row, so a batch can start while a guest has it
		require.NoError(t, err)
		notes, before := number(t, direct, `SELECT n FROM notes`), deferred()
		runAll(t, shopper, `BEGIN`)
		_, err = shopper.Exec(t.Context(), insert, 1)
		require.NoError(t, err)
		runAll(t, shopper, `UPDATE stock SET available = available - 1 WHERE id = 1`)
		if deferred() == before || !amend() {
			runAll(t, clerk, `ROLLBACK`)
			runAll(t, shopper, `ROLLBACK`)
			return false
		}
		placed := start(shopper, `COMMIT`)
		for began := time.Now(); number(t, direct, `SELECT count(*) FROM pg_prepared_xacts`) == 0 && time.Since(began) < time.Second; {
			time.Sleep(time.Millisecond)
		}
		trap := h.Arm("commit/decided", clustertest.Wait)
		amended := start(clerk, `COMMIT`)
		trap.Wait()
		select {
		case err := <-placed:
			require.NoError(t, err)
		case err := <-amended:
			t.Log("the order was decided so soon after the guest that the trap has caught it instead")
			require.NoError(t, errors.Join(err, trap.Release(placed)))
			return false
		case <-time.After(clustertest.Timeout):
			require.Fail(t, "the order waits for a guest that is decided")
		}
		assert.Equal(t, notes+1, number(t, direct, `SELECT n FROM notes`), insert)
		require.NoError(t, trap.Release(amended))
		return true
	}
	// The first insert is known to lead to the hot row, and goes in the batch. The other runs at once.
	for _, insert := range []string{order, `INSERT INTO orders (product) SELECT $1::int`} {
		for began, met := time.Now(), false; !met; {
			require.Less(t, time.Since(began), clustertest.Timeout, "no amendment was a guest")
			known := amend()
			if runAll(t, clerk, `COMMIT`); known {
				h.stopHeating()
				met = meet(insert)
				h.heat()
			}
		}
	}
}
