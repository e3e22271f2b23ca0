package pool

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"cleave/internal/base/timing"
)

// A queue that has stood for longer than any flip or failover, and has grown long, is an overload. Waiting then only
// makes every answer late, so the excess is refused quickly until a slot is found free again.
const (
	maxWait      = 10 * time.Second
	overloadWait = 500 * time.Millisecond
	sheddingWait = 25 * time.Millisecond
)

var errBusy = errors.New("no slot came free")

// slots limits how many connections are lent at a time, and serves waiters in order.
type slots struct {
	taken    chan struct{}
	sheds    bool         // its waiters hold nothing yet, so refusing them wastes nothing
	queuedAt atomic.Int64 // since when every caller has had to wait; 0 if the last did not
	shedding atomic.Bool
}

var processStart = time.Now()

func (s *slots) take(ctx context.Context) error {
	select {
	case s.taken <- struct{}{}:
		if s.queuedAt.Load() != 0 {
			s.queuedAt.Store(0)
			s.shedding.Store(false)
		}
		return nil
	default:
	}
	arrived := time.Since(processStart)
	s.queuedAt.CompareAndSwap(0, int64(arrived))
	limit := maxWait
	if s.shedding.Load() {
		limit = sheddingWait
	}
	timeout := time.NewTimer(limit)
	defer timeout.Stop()
	select {
	case s.taken <- struct{}{}:
		since, now := time.Duration(s.queuedAt.Load()), time.Since(processStart)
		if s.sheds && since != 0 && now-since > timing.OverloadAfter+overloadWait && now-arrived > overloadWait {
			s.shedding.Store(true)
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-timeout.C:
		return errBusy
	}
}

func (s *slots) give() { <-s.taken }
