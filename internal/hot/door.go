package hot

import (
	"context"
	"sync/atomic"
	"time"

	"cleave/internal/base/timing"
)

const (
	calmFor   = time.Second
	minLimit  = 16
	limitStep = 0.1

	// In a rush, this many enter within this long.
	rushCount  = 8
	rushWithin = 50 * time.Millisecond
)

// Door limits how many transactions a router defers at a time, once the batches have had a backlog for long. More
// would only slow them all down, so the rest wait outside. The limit settles where the batches are just full, and goes when nobody meets it.
type Door struct {
	Occupied atomic.Bool // someone is inside

	waiters
	inside       int
	limit        float64 // 0 for none
	backlogSince time.Time
	refusedAt    time.Time
	notedAt      time.Time
	entered      [rushCount]time.Time // the latest first
	flood        flood
}

// Await counts a transaction in until Leave, in order of arrival. An urgent one does not wait.
func (d *Door) Await(ctx context.Context, urgent bool) error { return d.await(ctx, d, urgent) }

func (d *Door) hasRoom() bool {
	if d.limit > 0 && float64(d.inside) >= d.limit && time.Since(d.notedAt) <= calmFor {
		d.refusedAt = time.Now()
		return false
	}
	return d.flood.admits(d.inside, time.Now())
}

func (d *Door) admit() {
	d.inside++
	d.Occupied.Store(true)
	copy(d.entered[1:], d.entered[:])
	d.entered[0] = time.Now()
}

// Crowded says whether more than a crowd are inside, and came in a rush. A trickle piles up too in any stall.
func (d *Door) Crowded(crowd int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.inside > crowd && d.entered[0].Sub(d.entered[min(crowd, rushCount-1)]) < rushWithin
}

// Inside returns how many have entered and not left.
func (d *Door) Inside() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.inside
}

// Leave undoes Await.
func (d *Door) Leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inside--
	d.Occupied.Store(d.inside > 0)
	d.flood.leave(time.Now())
	d.serve(d)
}

// Waiting counts those inside whose client is waiting for an answer, up or down.
func (d *Door) Waiting(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flood.waiting += n
}

// Note takes whether a commit has had to queue for want of room in the batches.
func (d *Door) Note(backlog bool) {
	now := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.notedAt) > calmFor { // the backlog of an earlier rush, or a wait for something else
		d.limit, d.backlogSince = 0, time.Time{}
	}
	switch d.notedAt = now; {
	case !backlog && d.limit > 0 && now.Sub(d.refusedAt) < calmFor:
		d.limit += limitStep
	case !backlog:
		d.limit, d.backlogSince = 0, time.Time{}
	case d.limit > 0:
		d.limit = max(d.limit-limitStep, minLimit)
	case d.backlogSince.IsZero():
		d.backlogSince = now
	case now.Sub(d.backlogSince) > timing.OverloadAfter:
		d.limit, d.refusedAt = float64(max(d.inside, minLimit)), now
	}
}
