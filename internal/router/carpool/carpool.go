// Package carpool lets the point reads of different sessions go to a store in one pipeline.
//
// A few reads at a time travel by themselves. Whoever finds no room waits with its connection, as the driver, and takes along those that
// come meanwhile. A read has no effect but its answer. So if anything fails or is slow, nobody gets an answer, and each runs by itself.
package carpool

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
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
	Guards   []wire.Query // go ahead of it, unless they have gone ahead of another
	Probe    *wire.Query  // goes just ahead of it, if there is one
	Query    *wire.Query
	Describe bool
}

// Answer is what a store has said to a Read.
type Answer struct {
	Messages []byte // its description and rows
	Tag      string
	Probe    wire.Result
}

// Lane is the way to one store.
type Lane struct {
	mu      sync.Mutex
	places  [width]time.Time // when each was taken; one that is kept past Limit is free again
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
	if c.reads = append(c.reads, r); len(c.reads) == maxSeats {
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
	if place := l.take(); place != (Place{}) || l.Waiting() != nil {
		l.mu.Unlock()
		return place, nil
	}
	c := &Car{
		Defaults: conn.Defaults, lane: l, class: class, reads: append(make([]Read, 0, maxSeats/4), r),
		leave: make(chan struct{}), done: make(chan struct{}),
	}
	l.waiting.Store(c)
	l.mu.Unlock()
	timer := time.AfterFunc(maxWait, func() {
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
		l.dispatch(l.Waiting())
	}
}

// The callers of these two hold the lock.

func (l *Lane) take() Place {
	now := time.Now()
	for i, taken := range l.places {
		if taken.IsZero() || now.Sub(taken) > Limit {
			l.places[i] = now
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
func (c *Car) Drive(conn *pool.Conn, send func(wire.Sink) ([]wire.Result, error)) *Answer {
	defer c.arrive(nil)
	conn.QueueSilent(&limitQuery)
	var guards []wire.Query
	for _, r := range c.reads {
		for _, guard := range r.Guards {
			if !slices.ContainsFunc(guards, guard.Equal) {
				guards = append(guards, guard)
				conn.QueueSilent(&guard)
			}
		}
		if r.Probe != nil {
			conn.Queue(r.Probe)
		}
		conn.QueueRelay(r.Query, wire.Portal{Describe: r.Describe, Tagged: true})
	}
	defer time.AfterFunc(Limit, func() { c.arrive(nil) }).Stop() // only now, since the queries were the riders' until they were queued
	got := replies{text: make(wire.Buffer, 0, 128*len(c.reads)), ends: make([]int, 0, len(c.reads))}
	if results, err := send(&got); err == nil && !got.spoilt {
		c.arrive(got.answers(c.reads, results))
	}
	c.arrive(nil)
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

// replies is a wire.Sink.
type replies struct {
	text   wire.Buffer
	ends   []int // of each read's share
	spoilt bool
}

func (r *replies) Notice(*pgconn.Notice) { r.spoilt = true }

func (r *replies) Message(kind byte, body []byte) error {
	switch r.spoilt = r.spoilt || len(r.text)+len(body) > maxSeats*MaxAnswer; {
	case kind == 'C':
		r.ends = append(r.ends, len(r.text))
	case !r.spoilt:
		r.text.Message(kind, body)
	}
	return nil
}

func (r *replies) answers(reads []Read, results []wire.Result) []Answer {
	answers, start := make([]Answer, len(reads)), 0
	for i, read := range reads {
		if read.Probe != nil {
			answers[i].Probe, results = results[0], results[1:]
		}
		answers[i].Messages, answers[i].Tag = r.text[start:r.ends[i]], results[0].Tag
		start, results = r.ends[i], results[1:]
	}
	return answers
}
