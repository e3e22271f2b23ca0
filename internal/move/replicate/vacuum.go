package replicate

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
)

// vacuumChunks is how many whole chunks are copied before each VACUUM.
const vacuumChunks = 2

// vacuumBehind freezes a table's pages as they are copied, while they are still in memory and no checkpoint has passed them. Otherwise
// the first scan would write and log each page again for its hint bits, and autovacuum twice more. VACUUM skips the pages that it has
// done. An old snapshot in the target keeps it from doing any, so it rests for as long as it ran.
func (s *session) vacuumBehind(t *table) (noteCopied func(bytes int64), end func()) {
	if s.target.Index == 0 {
		return func(int64) {}, s.keepIndexed(t)
	}
	var fresh atomic.Int64
	due, ended := make(chan struct{}, 1), make(chan struct{})
	var vacuuming sync.WaitGroup
	vacuuming.Go(func() {
		for range due {
			began := time.Now()
			fresh.Store(0)
			s.vacuum(s.latest(t))
			select {
			case <-time.After(time.Since(began)):
			case <-ended:
			}
		}
	})
	noteCopied = func(bytes int64) {
		if fresh.Add(bytes) >= vacuumChunks*s.options.chunkBytes && !t.View {
			select {
			case due <- struct{}{}:
			default:
			}
		}
	}
	return noteCopied, func() { close(due); close(ended); vacuuming.Wait() }
}

// keepIndexed takes the place of that in the first store, whose catalogs clients read. VACUUM and ANALYZE note there that a table has no index
// while all of them are suspended. Only autovacuum is then left to do so, and this undoes it.
func (s *session) keepIndexed(t *table) (end func()) {
	ctx, stop := context.WithCancel(s.ctx)
	var marking sync.WaitGroup
	marking.Go(func() {
		for sleep.For(ctx, time.Second) {
			_ = s.check(s.markIndexed(t))
		}
	})
	return func() { stop(); marking.Wait() }
}

// vacuum changes no row, so it needs no term, and may fail. It runs none of the table's code.
func (s *session) vacuum(t *table) {
	err := s.to.pool.AcquireFunc(s.ctx, func(c *pgxpool.Conn) error {
		return s.yieldingOr(s.throttle.isPaused, s.to, c.Conn(), 0, func() error {
			return exec(s.ctx, c.Conn(), `VACUUM (FREEZE, INDEX_CLEANUP off, TRUNCATE off) `+t.Name)
		})
	})
	if s.check(err) != nil {
		slog.Debug("the copy's pages were not frozen", "table", t.Name, "error", err)
	}
}
