// Package combine lets concurrent callers share one run of some work, as a group commit does.
package combine

import (
	"sync"
	"time"
)

// CrowdGap is the least time between a crowd's trips of one kind to a store. To wake a backend costs as much as a dozen orders' work there.
const CrowdGap = 2 * time.Millisecond

// GapIf returns CrowdGap for a caller that is patient, and otherwise none.
func GapIf(patient bool) time.Duration {
	if patient {
		return CrowdGap
	}
	return 0
}

// Queue gathers items while earlier runs are under way. It starts no goroutine: whoever finds room runs all that have
// gathered, and then hands its place to the next in line.
type Queue[T any] struct {
	Width int // how many runs may be under way at once

	mu      sync.Mutex
	running int
	waiting []T
	done    []chan signal // of the waiting
	handed  bool          // the first of the waiting has been handed one
	began   time.Time     // the last run
	due     time.Time     // the next, if any are waiting
	timer   *time.Timer
}

type signal int

const (
	lead signal = iota // it hands over a place
	finished
	failed
)

// Do returns once item has been in a run that began after the call. That is a call of this run or of another caller's.
// If that call panics, so do all who shared it, since their items may be half done.
func (q *Queue[T]) Do(item T, run func([]T)) { q.DoPaced(item, 0, run) }

// DoPaced is Do for a caller that waits for company until gap has passed since the last run began.
func (q *Queue[T]) DoPaced(item T, gap time.Duration, run func([]T)) {
	me := make(chan signal, 1)
	q.mu.Lock()
	if due := q.began.Add(gap); len(q.waiting) == 0 || due.Before(q.due) {
		q.due = due
	}
	q.waiting, q.done = append(q.waiting, item), append(q.done, me)
	q.handOn()
	q.mu.Unlock()
	switch <-me {
	case finished:
		return
	case failed:
		panic("combine: a shared run has panicked")
	}

	q.mu.Lock()
	items, others := q.waiting, q.done[1:]
	q.waiting, q.done, q.handed, q.began = nil, nil, false, time.Now()
	q.mu.Unlock()
	outcome := failed
	defer func() {
		q.mu.Lock()
		q.running--
		q.handOn()
		q.mu.Unlock()
		for _, other := range others {
			other <- outcome
		}
	}()
	run(items)
	outcome = finished
}

func (q *Queue[T]) handOn() {
	if len(q.waiting) == 0 || q.running >= q.Width || q.handed {
		return
	}
	switch early := time.Until(q.due); {
	case early <= 0:
		q.running++
		q.handed = true
		q.done[0] <- lead
	case q.timer != nil:
		q.timer.Reset(early)
	default:
		q.timer = time.AfterFunc(early, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.handOn()
		})
	}
}

// Idle says whether nothing is running or waiting.
func (q *Queue[T]) Idle() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.running == 0
}
