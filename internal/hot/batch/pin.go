package batch

import (
	"sync"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/hot/queue"
	"cleave/internal/pg/wire"
	"cleave/internal/store/pool"
)

// Only its store can tell which rows a trigger or a function will lock. So for such a statement with a lock_timeout, the rows that open
// orders believe to have locked are pinned: really locked, on their behalf. The store then raises the error, if it is due.

// pin answers a roamer once those rows are locked.
func (s *Service) pin(c *call, a queue.Answer) {
	var locking sync.WaitGroup
	for insp, rows := range s.byInspector(a.Awaited, a.Traces) {
		keep := func(conn *pool.Conn) { s.start(func() { s.keepPin(a.ID, conn) }) }
		locking.Go(func() { s.guard(func() { insp.report(rows, keep) }) })
	}
	s.start(func() {
		locking.Wait()
		close(c.done)
	})
}

func (s *Service) keepPin(id queue.ID, conn *pool.Conn) {
	defer conn.Release()
	for ctx := s.Stores.Context(); sleep.For(ctx, postponeBy) && s.consult(ctx, func(now time.Time) bool { return s.queue.Pins(now, id) }); {
		if _, err := conn.Exec(ctx, wire.Query{SQL: "SELECT"}); err != nil { // or the store would end it for standing idle
			break
		}
	}
	rollBack(conn)
}
