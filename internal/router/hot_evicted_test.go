package router_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
)

func TestAnOrderDoesNotWaitForARowThatHasMoved(t *testing.T) {
	h := startHotShop(t)
	locking, stop := context.WithCancel(t.Context())
	var lockers sync.WaitGroup
	defer lockers.Wait()
	defer stop()
	for range 3 { // they overlap, so the row is never free, and the flip must evict
		conn := h.Connect(0)
		lockers.Go(func() {
			for err := error(nil); err == nil && locking.Err() == nil; {
				_, err = conn.Exec(t.Context(), `BEGIN; SELECT FROM stock WHERE id IN (SELECT 1) FOR SHARE`)
				sleep.For(locking, 1500*time.Millisecond)
				if _, failed := conn.Exec(t.Context(), `COMMIT`); failed != nil {
					return
				}
			}
		})
		time.Sleep(500 * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	conn, bought := h.Connect(0), make(chan error, 1)
	go func() {
		_, err := buy(ctx, conn, 1, 5, 0)
		bought <- err
	}()
	h.awaitWaiter()
	h.Run("reverse", "inventory", "--evict")
	stop()
	want := 95
	if err := <-bought; err != nil {
		require.Equal(t, sqlstate.Retry, sqlstate.Of(err), "%v", err)
		want = 100
	}
	require.Equal(t, want, h.count(`SELECT available FROM stock WHERE id = 1`))
}
