package combine

import (
	"sync"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/stack"
)

// A Round does one job for all who joined it before it began.
type Round[Job any] struct {
	Job  Job // joiners write it under the lane's lock, then the round owns it, and once Done is closed all may read it
	Err  error
	Done chan struct{}
}

// Pace is the least time between the starts of two rounds.
type Pace struct {
	Unhurried time.Duration
	Hurried   time.Duration // when someone is blocked on the second
}

// A Lane runs rounds of one kind, each on a goroutine of its own. So unlike a Queue's callers, its joiners can do
// other work meanwhile, or stop waiting.
type Lane[Job any] struct {
	Width int                      // how many rounds may be under way at once
	Run   func(*Job) (Pace, error) // the pace is that of the rounds to come

	mu       sync.Mutex
	next     *Round[Job]
	hurried  bool
	starting bool // a goroutine is on its way to next
	running  int
	began    time.Time
	pace     Pace
	timer    *time.Timer
}

// Join adds to the job of a round that has not begun, and does not block.
func (l *Lane[Job]) Join(add func(*Job)) *Round[Job] {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == nil {
		l.next, l.hurried = &Round[Job]{Done: make(chan struct{})}, false
		l.advance()
	}
	add(&l.next.Job)
	return l.next
}

// Hurry says that someone is now blocked on the round.
func (l *Lane[Job]) Hurry(r *Round[Job]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == r && !l.hurried {
		l.hurried = true
		l.advance()
	}
}

// advance begins the next round, or arranges to. The caller holds the lock.
func (l *Lane[Job]) advance() {
	if l.next == nil || l.starting || l.running == l.Width {
		return
	}
	if l.timer != nil {
		l.timer.Stop()
	}
	gap := l.pace.Unhurried
	if l.hurried {
		gap = l.pace.Hurried
	}
	if early := gap - time.Since(l.began); early > 0 {
		l.timer = time.AfterFunc(early, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.advance()
		})
		return
	}
	l.starting, l.began = true, time.Now()
	l.running++
	go l.serve()
}

func (l *Lane[Job]) serve() {
	stack.Grow()
	l.mu.Lock()
	r := l.next
	l.next, l.starting = nil, false
	l.mu.Unlock()

	var p Pace
	r.Err = contain.Call(func() (err error) { p, err = l.Run(&r.Job); return err })
	close(r.Done)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.pace = p
	l.running--
	l.advance()
}
