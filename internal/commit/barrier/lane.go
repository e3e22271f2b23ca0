package barrier

import (
	"context"
	"errors"
	"sync"
	"time"
)

// roundsAtOnce lets a round begin while earlier ones are still on the network.
const roundsAtOnce = 5

var errDown = errors.New("a store has no primary")

// A round does one job for all who joined it before it began.
type round[Job any] struct {
	job  Job // joiners write it under the lane's lock, then the round owns it, and once done all may read it
	done chan struct{}
	err  error
}

// wait gives up with errDown once either channel is closed.
func (r *round[Job]) wait(ctx context.Context, down, alsoDown <-chan struct{}) error {
	select {
	case <-r.done:
		return r.err
	case <-down:
	case <-alsoDown:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	select {
	case <-r.done:
		return r.err
	default:
		return errDown
	}
}

// pace is the least time between the starts of two rounds.
type pace struct {
	unhurried time.Duration
	hurried   time.Duration // when someone is blocked on the second
}

// A lane runs rounds of one kind. Whoever joins gets a round that has not begun.
type lane[Job any] struct {
	run func(*Job) (pace, error)

	mu      sync.Mutex
	next    *round[Job]
	hurried bool
	running int
	began   time.Time
	pace    pace
	timer   *time.Timer
}

func (l *lane[Job]) join(add func(*Job)) *round[Job] {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.next
	if r != nil {
		add(&r.job)
		return r
	}
	r = &round[Job]{done: make(chan struct{})}
	add(&r.job)
	l.next, l.hurried = r, false
	l.advance()
	return r
}

// hurry says that someone is now blocked on the round.
func (l *lane[Job]) hurry(r *round[Job]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == r && !l.hurried {
		l.hurried = true
		l.advance()
	}
}

// advance begins the next round, or arranges to. The caller holds the lock.
func (l *lane[Job]) advance() {
	if l.next == nil || l.running == roundsAtOnce {
		return
	}
	if l.timer != nil {
		l.timer.Stop()
	}
	gap := l.pace.unhurried
	if l.hurried {
		gap = l.pace.hurried
	}
	if early := gap - time.Since(l.began); early > 0 {
		l.timer = time.AfterFunc(early, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.advance()
		})
		return
	}
	go l.serve(l.next)
	l.next, l.began = nil, time.Now()
	l.running++
}

func (l *lane[Job]) serve(r *round[Job]) {
	var p pace
	p, r.err = l.run(&r.job)
	close(r.done)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pace = p
	l.running--
	l.advance()
}
