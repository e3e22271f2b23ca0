package hot

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"cleave/internal/store"
)

const (
	turnWidth = 2 // one holds the row, and one waits for it in the store
	turnLimit = 250 * time.Millisecond
)

// Turnstile queues in the router, by row, the transactions that run a deferred update outside a batch.
//
// PostgreSQL serves hundreds of waiters for a row far more slowly than a few, and not in order. Such a crowd, left by
// one hitch in a sale, keeps the batches from their rows and so never clears. A turn guards nothing, and ends by
// itself, so a transaction that is part of a deadlock still gets to wait where that can be seen.
type Turnstile struct {
	mu   sync.Mutex
	rows map[string]*line
}

type line struct {
	turns  *semaphore.Weighted
	people int
}

// Pass waits for a turn at the row, or until ctx ends or long has passed. The caller calls leave when its transaction ends.
func (t *Turnstile) Pass(ctx context.Context, row string) (leave func()) {
	l := t.count(row, 1)
	ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	if l.turns.Acquire(ctx, 1) != nil {
		t.count(row, -1)
		return func() {}
	}
	end := sync.OnceFunc(func() {
		l.turns.Release(1)
		t.count(row, -1)
	})
	timer := time.AfterFunc(turnLimit, end)
	return func() {
		timer.Stop()
		end()
	}
}

func (t *Turnstile) count(row string, change int) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rows == nil {
		t.rows = map[string]*line{}
	}
	l := t.rows[row]
	if l == nil {
		l = &line{turns: semaphore.NewWeighted(turnWidth)}
		t.rows[row] = l
	}
	if l.people += change; l.people == 0 {
		delete(t.rows, row)
	}
	return l
}
