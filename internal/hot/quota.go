package hot

import (
	"context"
	"sync/atomic"
	"time"
)

// A transaction that waits for a hot row keeps the connections that it has used. A long line would take all of a router's, and other work
// would be refused. So the kinds that wait in that way have a quota, and the rest of them wait at their first statement, with no connection.

// tellingWait is longer than a row takes to change hands.
const tellingWait = 50 * time.Millisecond

// Quota limits how many such transactions are under way, while their lines move.
type Quota struct {
	Most int

	until atomic.Int64 // in Unix nanoseconds
	waiters
	inside int
}

// Served takes a wait that a transaction with a connection has come through, and says whether that was one in a line.
// If the line goes on moving, the next is served within about as long. If not, it may be waiting for someone who is outside.
func (q *Quota) Served(waited time.Duration) bool {
	if waited > tellingWait {
		q.until.Store(max(q.until.Load(), time.Now().Add(min(waited, longestQuota)+calmFor).UnixNano()))
	}
	return waited > tellingWait
}

const longestQuota = 4 * time.Second

// InForce says whether a line has lately moved.
func (q *Quota) InForce() bool {
	until := q.until.Load()
	return until != 0 && time.Now().UnixNano() < until
}

// Await counts a transaction in until Leave, in order of arrival.
func (q *Quota) Await(ctx context.Context) error { return q.await(ctx, q, false) }

// Leave undoes Await.
func (q *Quota) Leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.inside--
	q.serve(q)
}

func (q *Quota) hasRoom() bool { return q.inside < q.Most || !q.InForce() }
func (q *Quota) admit()        { q.inside++ }
