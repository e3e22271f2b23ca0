package router_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// A store sends a batch's results only after its commit, so a crash in between keeps the commit and loses the results.
func TestBatchThatCommitsAndLosesItsResultsSaysSo(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "inventory"}, Nodes: 3})
	runAll(t, c.Connect(0), `CREATE TABLE orders (product int)`, `CREATE TABLE stock (id int PRIMARY KEY, available int)`, `INSERT INTO stock VALUES (0, 1e9)`)
	c.Run("group", "create", "inventory", "--owner", "stock", "--tables", "stock")
	c.Run("move", "inventory", "--to", "inventory")
	c.Run("flip", "inventory")
	c.Run("finish", "inventory", "--yes")

	var sold, rowless, unknown atomic.Int64
	var buyers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer buyers.Wait()
	defer stop()
	for range 16 {
		conn := c.Connect(0)
		buyers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				switch err := buyInOnePipeline(t.Context(), conn); {
				case err == nil:
					sold.Add(1)
				case errors.Is(err, pgx.ErrNoRows):
					rowless.Add(1)
				case sqlstate.Of(err) == sqlstate.OutcomeUnknown:
					unknown.Add(1)
				}
			}
		})
	}
	eventually := func(ok func() bool) { require.Eventually(t, ok, clustertest.Timeout, 10*time.Millisecond) }
	eventually(func() bool {
		return c.Metric("router-1", `cleave_hot_deferred_total\{table="public.stock"\}`) > 100
	})
	primary, direct := c.Primary("inventory"), pgtest.Connect(t, c.StoreDSN("inventory"))
	for _, n := range c.Config.Stores[1].Nodes {
		if n.Name != primary.Name {
			c.Pause(n.Name)
		}
	}
	awaitBackend(t, direct, `wait_event = 'SyncRep' AND query = 'COMMIT' AND usename = 'app' AND query_start < now() - interval '0.2 s'`)
	c.Pause(primary.Name) // or the backend could hear of another's death, and send its results with its farewell
	c.Kill(primary.Name)
	for _, n := range c.Config.Stores[1].Nodes {
		c.Kill(n.Name) // so that the election needs every node, and the furthest log wins
	}
	c.Heal()
	goal := sold.Load() + 100
	eventually(func() bool { return sold.Load() > goal })
	stop()
	buyers.Wait()
	require.Zero(t, rowless.Load(), "updates that changed a row and returned none")
	require.Positive(t, unknown.Load())
	require.EqualValues(t, sold.Load()+unknown.Load(), number(t, c.Connect(0), `SELECT count(*) FROM orders`))
}

func buyInOnePipeline(ctx context.Context, conn *pgx.Conn) error {
	var pipeline pgx.Batch
	pipeline.Queue(`INSERT INTO orders VALUES ($1)`, 0)
	pipeline.Queue(take+` RETURNING available`, 1, 0).QueryRow(func(row pgx.Row) error { return row.Scan(new(int)) })
	return conn.SendBatch(ctx, &pipeline).Close()
}

// An insert is found to be a duplicate, and is run for PostgreSQL's own error. It succeeds, as its rival has been deleted meanwhile.
// Taking its answer back must leave that of the update before it whole, which was filled in later than it was queued.
func TestStatementThatFailsToFailLeavesEarlierAnswersWhole(t *testing.T) {
	h := startHotShop(t)
	conn, rival, direct := h.Connect(0), pgtest.Connect(t, h.StoreDSN("shared")), pgtest.Connect(t, h.StoreDSN("shared"))
	for id := -1; ; id-- {
		require.Greater(t, id, -10, "the insert was never rehearsed")
		h.exec(fmt.Sprintf(`INSERT INTO orders VALUES (%d, 1)`, id))
		runAll(t, rival, `BEGIN`, `SET LOCAL session_replication_role = replica`, fmt.Sprint(`DELETE FROM orders WHERE id = `, id))
		var pipeline pgx.Batch
		available := 0
		pipeline.Queue(`BEGIN`)
		pipeline.Queue(take+` RETURNING available`, 1, 1).QueryRow(func(row pgx.Row) error { return row.Scan(&available) })
		pipeline.Queue(`INSERT INTO orders VALUES ($1, $2)`, id, 1)
		pipeline.Queue(`COMMIT`)
		done := make(chan error, 1)
		go func() { done <- conn.SendBatch(t.Context(), &pipeline).Close() }()
		awaitBackend(t, direct, `wait_event = 'transactionid' AND query LIKE 'INSERT INTO orders VALUES%'`)
		runAll(t, rival, `COMMIT`)
		err := <-done
		if err != nil { // or else it ran at once, as it may
			require.Equal(t, sqlstate.Retry, sqlstate.Of(err), err)
			require.Equal(t, 100+id, available)
			return
		}
	}
}
