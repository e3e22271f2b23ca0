package hot

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/sleep"
)

// Where a row's holders fall behind, an application's connections end up in that row's queue one after another. A flip cannot wait for so
// long a queue, and soon the queue refuses some. The row is just as busy with a short one. So new checkouts wait their turn at their first
// statement, before they have entered any group. All of them share that wait, which is therefore far shorter than the one that it replaces.
const (
	// A holder is to queue for no longer than a flip can wait, or else than the queue lets it.
	queueBeforeFlip, queueOtherwise = 120 * time.Millisecond, 600 * time.Millisecond
	// After these, more want the row than a wait can hold back.
	entryBeforeFlip, entryOtherwise = time.Second, 400 * time.Millisecond

	entryGap = time.Millisecond      // an entrant takes a few of these to reach its row's queue
	pacedFor = 50 * time.Millisecond // after the queue was last too long

	tellingWait = 50 * time.Millisecond // a shorter one says little of the queue's speed
	speedLife   = 500 * time.Millisecond
)

// Entrance keeps a router's share of the holders' queue short.
type Entrance struct {
	mu       sync.Mutex
	waiting  int           // for their first hot row
	each     time.Duration // how long one of those has lately delayed the next
	measured time.Time

	outside atomic.Int32
	turn    chan struct{}
	full    time.Time // belongs to whoever has the turn
}

// NewEntrance returns an open one.
func NewEntrance() *Entrance { return &Entrance{turn: make(chan struct{}, 1)} }

// Queue counts a holder in until it calls done, which says whether it has got its row.
func (e *Entrance) Queue() (done func(served bool)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.waiting++
	place, since := e.waiting, time.Now()
	return func(served bool) {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.waiting--
		if waited := time.Since(since); served && waited > tellingWait && place > 2 {
			if each := waited / time.Duration(place); time.Since(e.measured) > speedLife {
				e.each = each
			} else {
				e.each += (each - e.each) / 8
			}
			e.measured = time.Now()
		}
	}
}

// exceeds is false of a queue that stands still, as behind one slow client.
func (e *Entrance) exceeds(limit time.Duration) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.waiting > 2 && time.Duration(e.waiting)*e.each > limit && time.Since(e.measured) < speedLife
}

// Enter waits, in order of arrival, while a holder would queue for too long.
func (e *Entrance) Enter(ctx context.Context, beforeFlip bool) {
	limit, longest := queueOtherwise, entryOtherwise
	if beforeFlip {
		limit, longest = queueBeforeFlip, entryBeforeFlip
	}
	if e.outside.Load() == 0 && !e.exceeds(limit) {
		return
	}
	e.outside.Add(1)
	defer e.outside.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	select {
	case e.turn <- struct{}{}:
		defer func() { <-e.turn }()
	case <-ctx.Done():
		return
	}
	for e.exceeds(limit) && sleep.For(ctx, entryGap) {
		e.full = time.Now()
	}
	if time.Since(e.full) < pacedFor {
		sleep.For(ctx, entryGap)
	}
}
