package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
)

// Orders take their tickets from the second coordinator. The first then returns, so their rivals report to that one.
func TestATicketIsPassedByALockThatAnotherQueueWasToldOf(t *testing.T) {
	h := startHotShop(t)
	ctx := t.Context()
	h.exec(`CREATE TABLE bans (id serial, product int); INSERT INTO stock SELECT n, 100 FROM generate_series(3, 4) n`)
	for round, lock := range []string{`SELECT FROM stock WHERE id + 0 = %d FOR UPDATE`, `SELECT FROM stock WHERE id = %d FOR UPDATE`} {
		for i, last := range []string{`COMMIT`, `SELECT available FROM stock WHERE id = 0`} { // in a batch, and as a holder
			product := 1 + 2*round + i
			h.Kill("coordinator-1")
			var order pgx.Tx
			for order == nil || h.locked(product) { // until it is deferred, and has its ticket
				if order != nil {
					require.NoError(t, order.Rollback(ctx))
				}
				h.awaitBatchIn("coordinator-2")
				order = h.begin(fmt.Sprint(`UPDATE stock SET available = available - 1 WHERE id = `, product), `INSERT INTO bans (product) VALUES (0) RETURNING id`)
			}
			h.Heal()
			h.awaitBatchIn("coordinator-1")
			rival := h.begin(fmt.Sprintf(lock, product), `INSERT INTO bans (product) VALUES (1)`)
			require.NoError(t, rival.Commit(ctx))
			_, err := order.Exec(ctx, last)
			require.Equal(t, sqlstate.Retry, sqlstate.Of(err), "%s, and then %s: %v", lock, last, err)
			require.NoError(t, order.Rollback(ctx))
		}
	}
}

func (h hotShop) awaitBatchIn(coordinator string) {
	const batches = `cleave_hot_batch_parts_count`
	before := h.Metric(coordinator, batches)
	require.Eventually(h.t, func() bool { return h.Metric(coordinator, batches) > before }, time.Minute, 20*time.Millisecond)
}
