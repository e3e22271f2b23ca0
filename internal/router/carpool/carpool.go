// Package carpool lets the point reads of different sessions go to a store in one pipeline.
//
// A few reads at a time travel by themselves. Whoever finds no room waits with its connection, as the driver, and takes along those that
// come meanwhile. A patient read also waits until the last pipeline has been gone for maxWait.
// A read has no effect but its answer. So if anything fails or is slow, nobody gets an answer, and each runs by itself.
package carpool

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

const (
	width    = 4                    // pipelines that are under way before reads gather
	maxSeats = 32                   // a car that is full leaves at once
	maxWait  = 2 * time.Millisecond // and so does one that has waited this long

	// Limit is the longest that one read can hold up the others.
	Limit = 25 * time.Millisecond
	// MaxAnswer is how many bytes a read may answer, on average.
	MaxAnswer = 8 << 10
)

var (
	readsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_shared_reads_total", Help: "Point reads that shared a pipeline with other sessions', by outcome: answered, or repeated alone.",
	}, []string{"outcome"})
	answered, repeated = readsTotal.WithLabelValues("answered"), readsTotal.WithLabelValues("repeated")

	limitQuery = wire.Query{SQL: "SELECT pg_catalog.set_config('statement_timeout', '" + strconv.FormatInt(Limit.Milliseconds(), 10) + "', true)"}
)

// Class is equal for the reads that would be given the same connection, in the same state.
type Class struct {
	Primary        *store.Primary
	User, Settings string
	Role           uint32
	View, Schema   uint64
	Catalog        int64
}

// Read is one session's.
type Read struct {
	Guards    []wire.Query // go ahead of it, unless they have gone ahead of another
	Listing   *wire.Query  // goes ahead of them all, and is the same for all that have one
	Probe     *wire.Query  // goes just ahead of it, if there is one
	Query     *wire.Query
	Describe  bool
	Shareable bool // an equal one could be given its answer
	Patient   bool
}

// isTwin says whether one run can answer both.
func (r Read) isTwin(other Read) bool {
	return r.Shareable && r.Query.Same(other.Query) && r.Describe == other.Describe && (r.Probe == nil) == (other.Probe == nil) && (r.Probe == nil || r.Probe.Same(other.Probe))
}

// Answer is what a store has said to a Read.
type Answer struct {
	Messages       []byte // its description and rows
	Tag            string
	Probe, Listing wire.Result
}

// Lane is the way to one store.
type Lane struct {
	mu      sync.Mutex
	places  [width]time.Time // when each was taken; one that is kept past Limit is free again
	left    time.Time        // when the latest was
	waiting atomic.Pointer[Car]
}

// Place is a pipeline's room in a lane. One that could not wait has none.
type Place time.Time

// Car is one pipeline.
type Car struct {
	Defaults *pool.Defaults // of its connection

	lane  *Lane
	class Class
	reads []Read
	leave chan struct{} // closed when it may
	place Place
	eager bool // one of its reads is not patient

	settle  sync.Once
	done    chan struct{}
	answers []Answer // nil if there are none
}

// Waiting returns the car that has yet to leave, or nil.
func (l *Lane) Waiting() *Car { return l.waiting.Load() }

// Ride returns the answer to a read, or nil if the read must go another way.
func (c *Car) Ride(class Class, r Read) (_ *Answer, seated bool) {
	l := c.lane
	l.mu.Lock()
	if l.Waiting() != c || class != c.class {
		l.mu.Unlock()
		return nil, false
	}
	seat := len(c.reads)
	c.reads, c.eager = append(c.reads, r), c.eager || !r.Patient
	if len(c.reads) == maxSeats || c.eager && slices.Contains(l.places[:], time.Time{}) {
		l.dispatch(c)
	}
	l.mu.Unlock()
	return c.await(seat), true
}

func (c *Car) await(seat int) *Answer {
	if <-c.done; c.answers == nil {
		return nil
	}
	return &c.answers[seat]
}

// Enter waits for a place, which the caller gives back with Leave. It returns a car if others have joined the read meanwhile.
func (l *Lane) Enter(class Class, r Read, conn *pool.Conn) (Place, *Car) {
	l.mu.Lock()
	wait := maxWait - time.Since(l.left)
	eager := !r.Patient || wait <= 0 || l.Waiting() != nil
	if eager {
		if place := l.take(); place != (Place{}) || l.Waiting() != nil {
			l.mu.Unlock()
			return place, nil
		}
		wait = maxWait
	}
	c := &Car{
		Defaults: conn.Defaults, lane: l, class: class, reads: append(make([]Read, 0, maxSeats/4), r),
		leave: make(chan struct{}), done: make(chan struct{}), eager: eager,
	}
	l.waiting.Store(c)
	l.mu.Unlock()
	timer := time.AfterFunc(wait, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.dispatch(c)
	})
	<-c.leave
	if timer.Stop(); len(c.reads) == 1 {
		return c.place, nil
	}
	return c.place, c
}

// Leave follows a pipeline's end.
func (l *Lane) Leave(p Place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.places[:], time.Time(p)); i >= 0 {
		l.places[i] = time.Time{}
		if c := l.Waiting(); c != nil && c.eager {
			l.dispatch(c)
		}
	}
}

// The callers of these two hold the lock.

func (l *Lane) take() Place {
	now := time.Now()
	for i, taken := range l.places {
		if taken.IsZero() || now.Sub(taken) > Limit {
			l.places[i], l.left = now, now
			return Place(now)
		}
	}
	return Place{}
}

// dispatch lets a car leave, if it is the one that waits.
func (l *Lane) dispatch(c *Car) {
	if c != nil && l.waiting.CompareAndSwap(c, nil) {
		c.place = l.take()
		close(c.leave)
	}
}

// Drive queues the car's reads, and has send close the pipeline and receive it. It returns the answer to the caller's own, or nil.
func (c *Car) Drive(conn *pool.Conn, send func(wire.Sink) error) *Answer {
	defer c.arrive(nil)
	conn.QueueSilent(&limitQuery)
	got := queue(conn, c.reads)
	defer time.AfterFunc(Limit, func() { c.arrive(nil) }).Stop() // only now, since the queries were the riders' until they were queued
	c.arrive(got.receive(c.reads, send))
	return c.await(0)
}

// arrive lets the riders go. Only the first call counts.
func (c *Car) arrive(answers []Answer) {
	c.settle.Do(func() {
		c.answers = answers
		close(c.done)
		answered.Add(float64(len(answers)))
		repeated.Add(float64(len(c.reads) - len(answers)))
	})
}
