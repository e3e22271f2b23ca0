package router_test

import (
	"context"
	"errors"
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
