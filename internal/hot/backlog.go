package hot

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"cleave/internal/base/sleep"
)

// A flip releases at once all the work that it has held. Most of that is orders, which a few batches could commit. But each holder
// would keep those batches from a hot row, and each join would close the gates and take the processors. So these few let the many go
// first, and then follow one by one.
const (
	longestYield = 150 * time.Millisecond
	followOver   = 200 * time.Millisecond
)

// Backlog counts the deferring transactions that have met a flip, until they end.
type Backlog struct {
	Few int // make no backlog

	mu      sync.Mutex
	count   int
	drained chan struct{} // nil while there are few
	until   time.Time     // nobody yields after that, since their clients may be slow; zero until one has
}

// Add counts a transaction in or out.
func (b *Backlog) Add(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n > 0 {
		b.until = time.Time{}
	}
	switch b.count += n; {
	case b.count > b.Few && b.drained == nil:
		b.drained = make(chan struct{})
	case b.count <= b.Few/2 && b.drained != nil:
		close(b.drained)
		b.drained = nil
	}
}

// Yield lets a backlog go first, if there is one.
func (b *Backlog) Yield(ctx context.Context) {
	b.mu.Lock()
	if b.drained != nil && b.until.IsZero() {
		b.until = time.Now().Add(longestYield)
	}
	drained, until := b.drained, b.until
	b.mu.Unlock()
	if drained == nil || time.Until(until) <= 0 {
		return
	}
	select {
	case <-drained:
	case <-time.After(time.Until(until)):
	case <-ctx.Done():
	}
	sleep.For(ctx, rand.N(followOver)) //nolint:gosec // they need only be spread
}
