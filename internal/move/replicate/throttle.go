package replicate

import (
	"context"
	"math"
	"sync"
	"time"
)

// throttle admits chunks of bulk work.
type throttle struct {
	mu        sync.Mutex
	changed   chan struct{} // closed and replaced by each change
	paused    bool
	limit     int     // rows a second, or 0
	share     float64 // how many chunks may run at once; below 1, the part of the time that one may
	running   int
	notBefore time.Time
}

func newThrottle() *throttle {
	return &throttle{changed: make(chan struct{}), share: 1}
}

func (t *throttle) update(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f()
	close(t.changed)
	t.changed = make(chan struct{})
}

func (t *throttle) setPaused(paused bool)  { t.update(func() { t.paused = paused }) }
func (t *throttle) setShare(share float64) { t.update(func() { t.share = share }) }
func (t *throttle) setLimit(limit int) {
	t.update(func() { t.limit, t.notBefore = limit, time.Time{} })
}

func (t *throttle) isPaused() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.paused
}

func (t *throttle) rowLimit() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.limit
}

func (t *throttle) idle() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.running == 0
}

// await returns once ready, which runs under the lock, says so.
func (t *throttle) await(ctx context.Context, ready func() bool) error {
	for ctx.Err() == nil {
		t.mu.Lock()
		ok, changed, rest := ready(), t.changed, time.Until(t.notBefore)
		t.mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(max(rest, batchEvery)):
		}
	}
	return ctx.Err()
}

func (t *throttle) awaitResume(ctx context.Context) error {
	return t.await(ctx, func() bool { return !t.paused })
}

// admit waits until a chunk may start. The caller reports its end, and its rows, to done.
func (t *throttle) admit(ctx context.Context) (done func(rows int64), err error) {
	err = t.await(ctx, func() bool {
		most := int(math.Ceil(t.share))
		if t.limit > 0 && t.notBefore.IsZero() {
			most = 1 // until one chunk has shown what a chunk costs
		}
		ok := !t.paused && t.running < most && !time.Now().Before(t.notBefore)
		if ok {
			t.running++
		}
		return ok
	})
	began := time.Now()
	return func(rows int64) {
		t.update(func() {
			t.running--
			if t.limit > 0 {
				t.notBefore = later(t.notBefore, began).Add(time.Duration(rows) * time.Second / time.Duration(t.limit))
			}
			if 0 < t.share && t.share < 1 && rows > 0 {
				t.notBefore = later(t.notBefore, began.Add(time.Duration(float64(time.Since(began))/t.share)))
			}
		})
	}, err
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
