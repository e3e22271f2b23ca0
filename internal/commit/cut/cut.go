// Package cut lets a reader take snapshots on several stores that together show one moment.
//
// Every commit that can change a table that cuts read passes a gate: a single-store commit the gate of its store, a
// cross-store commit that of its decider. A cut closes those gates, and a barrier then waits for the transactions
// already decided. From then until the first gate opens the tables stand still, so snapshots taken at any time
// between agree. A gate opens by itself if this process stalls, so the snapshots count only once every gate has been
// found still closed after them.
//
// If a decider is out of reach, the cut keeps its participants out of the stores that it reads, to the same effect.
package cut

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/combine"
	"cleave/internal/base/contain"
	"cleave/internal/base/rpc"
	"cleave/internal/commit/barrier"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

const (
	// A gate stays closed for shortestLimit at most. Readers that have been too slow for it get up to longestLimit.
	// If their router is lost, every commit waits that long, perhaps just after a flip's own stall.
	shortestLimit = 250 * time.Millisecond
	longestLimit  = 500 * time.Millisecond
	// patience is how long a reader goes on trying.
	patience = 10 * time.Second
)

var (
	errLate   = errors.New("the snapshots took too long")
	errSilent = errors.New("a store does not answer")
)

var cutSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "cleave_cut_seconds", Help: "How long cuts held commits back, by whether they were confirmed.",
	Buckets: prometheus.ExponentialBuckets(0.0005, 2, 12),
}, []string{"confirmed"})

// Cutter takes the cuts of one process. Readers of the same stores share them.
type Cutter struct {
	stores  *store.Set
	barrier *barrier.Barrier
	marker  *xact.Marker

	moments, lasting chan struct{} // each has room for mostMoments
	pacer            pacer
	coordinators     atomic.Pointer[rpc.Client] // nil unless they may take its Moments
	sharesAll        atomic.Bool
	lent             lent

	mu     sync.Mutex
	lanes  map[string]*combine.Lane[Moment] // by the stores read
	queues map[string][]*reader             // likewise; a key is present while a goroutine serves it
}

// A reader is one try of one call of Do.
type reader struct {
	tables  []xact.Table
	limit   time.Duration
	patient bool
	brake   bool          // procedures have spoilt an earlier try
	frozen  chan struct{} // closed when it may take its snapshots
	taken   chan struct{} // closed when it has, or has left
	verdict chan error
}

// New returns a Cutter that works until stores is closed.
func New(stores *store.Set, b *barrier.Barrier) *Cutter {
	return &Cutter{
		stores: stores, barrier: b, marker: xact.NewMarker(stores),
		moments: make(chan struct{}, mostMoments), lasting: make(chan struct{}, mostMoments),
		pacer: pacer{stores: map[int]history{}},
		lanes: map[string]*combine.Lane[Moment]{}, queues: map[string][]*reader{},
	}
}

// Do calls snapshot at a time after the call when the tables stand still and show whole transactions only.
//
// Commits wait meanwhile, so snapshot should have its connections and table locks already, and do no more than take
// snapshots. It runs on the caller's goroutine. If the cut cannot be confirmed it is called again, and must then
// discard what it took before. It asks for that with xact.ErrUngated. Do returns its other errors as they are, and 40001 if no cut can be had.
func (c *Cutter) Do(ctx context.Context, tables []xact.Table, snapshot func(context.Context) error) error {
	return c.DoPaced(ctx, tables, false, snapshot)
}

// DoPaced is Do with a choice. A patient reader holds nothing, and waits longer beside cross-store commits so that those wait less.
func (c *Cutter) DoPaced(ctx context.Context, tables []xact.Table, patient bool, snapshot func(context.Context) error) error {
	until := time.Now().Add(patience)
	return c.do(ctx, tables, patient, func(ctx context.Context) error { return c.awaitDecided(ctx, tables, until) }, snapshot)
}

// do calls prepare before each try.
func (c *Cutter) do(ctx context.Context, tables []xact.Table, patient bool, prepare, snapshot func(context.Context) error) error {
	deadline := time.NewTimer(patience)
	defer deadline.Stop()
	failure := errSilent
	for limit, brake := shortestLimit, false; ; {
		r := &reader{tables, limit, patient, brake, make(chan struct{}), make(chan struct{}), make(chan error, 1)}
		if unready := prepare(ctx); unready == nil {
			c.enqueue(r)
		} else if errors.Is(unready, ErrDisbanded) {
			return unready
		} else {
			time.AfterFunc(time.Millisecond, func() { r.verdict <- unready })
		}
		var err error
		select {
		case <-r.frozen:
			err = snapshot(ctx)
			close(r.taken)
			if err != nil && !errors.Is(err, xact.ErrUngated) && !errors.Is(err, errLate) {
				return err
			}
			failure = cmp.Or(err, <-r.verdict)
		case failure = <-r.verdict:
		case <-ctx.Done():
			close(r.taken)
			return context.Cause(ctx)
		case <-deadline.C:
			close(r.taken)
			return noCut(failure)
		}
		if failure == nil {
			return nil
		}
		if errors.Is(failure, xact.ErrUngated) {
			brake = true
		} else if !errors.Is(failure, errMarksChanged) {
			limit = min(2*limit, longestLimit)
		}
	}
}

func noCut(cause error) error {
	err := sqlstate.Errorf(sqlstate.Retry, "could not get one consistent view of the stores")
	err.Detail, err.Hint = cause.Error(), "Run the transaction again."
	return err
}

func (c *Cutter) keyOf(tables []xact.Table) string {
	var read []byte
	for _, t := range tables {
		read = append(read, make([]byte, max(t.Store.Index+1-len(read), 0))...)
		read[t.Store.Index] = 1
	}
	return string(read)
}

func (c *Cutter) enqueue(r *reader) {
	key := c.keyOf(r.tables)
	c.mu.Lock()
	defer c.mu.Unlock()
	queue, served := c.queues[key]
	c.queues[key] = append(slices.DeleteFunc(queue, (*reader).hasTaken), r)
	if !served {
		go c.serve(key)
	}
}

func (r *reader) hasTaken() bool {
	select {
	case <-r.taken:
		return true
	default:
		return false
	}
}

// serve takes cuts for as long as readers of these stores wait.
func (c *Cutter) serve(key string) {
	for {
		c.rest(key)
		c.mu.Lock()
		readers := slices.DeleteFunc(c.queues[key], (*reader).hasTaken)
		if len(readers) == 0 {
			delete(c.queues, key)
			c.mu.Unlock()
			return
		}
		c.queues[key] = nil
		c.mu.Unlock()
		var inTime []bool
		err := contain.Call(func() (err error) { inTime, err = c.take(readers); return err }) // a gate opens by itself
		for i, r := range readers {
			if err == nil && !inTime[i] {
				r.verdict <- errLate
			} else {
				r.verdict <- err
			}
		}
		if err != nil {
			time.Sleep(time.Millisecond)
		}
	}
}

// rest comes before each of those.
func (c *Cutter) rest(key string) {
	spared := time.Now().Add(c.pacer.restLeft(key, true))
	time.Sleep(c.pacer.restLeft(key, false))
	for time.Now().Before(spared) && c.arePatient(key) {
		time.Sleep(time.Millisecond)
	}
}

func (c *Cutter) arePatient(key string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.queues[key], func(r *reader) bool { return !r.patient })
}

// take takes one cut, and says which readers took their snapshots within it.
func (c *Cutter) take(readers []*reader) (inTime []bool, err error) {
	var tables []xact.Table
	var limit time.Duration
	for _, r := range readers {
		tables, limit = append(tables, r.tables...), max(limit, r.limit)
	}
	planning, cancel := context.WithTimeout(c.stores.Context(), patience/4)
	defer cancel()
	gs, err := c.plan(planning, tables)
	if err != nil {
		return nil, err
	}

	if err := gs.connect(planning); err != nil {
		return nil, err
	}
	if c.pacer.isCold(gs) {
		gs.warm(planning, c.barrier)
	}

	start := time.Now()
	closed, cancel := context.WithTimeout(c.stores.Context(), limit*9/10)
	defer cancel()
	brake := slices.ContainsFunc(readers, func(r *reader) bool { return r.brake })
	if err = gs.freeze(closed, c.barrier, limit, brake, len(gs) > 1 && (c.pacer.forRouters.Load() || c.pacer.isBusy(c.keyOf(tables)))); err == nil {
		inTime = awaitSnapshots(closed, readers)
	}
	opening, cancel := context.WithTimeout(c.stores.Context(), 2*longestLimit)
	defer cancel()
	err = cmp.Or(err, gs.open(opening, c.marker))
	if len(gs) > 0 && !gs[0].closed.IsZero() { // no commit has waited for its turns
		start = gs[0].closed
	}
	c.pacer.rest(gs, time.Since(start), err != nil && !errors.Is(err, errMarksChanged))
	cutSeconds.WithLabelValues(strconv.FormatBool(err == nil)).Observe(time.Since(start).Seconds())
	return inTime, err
}

func awaitSnapshots(ctx context.Context, readers []*reader) (inTime []bool) {
	for _, r := range readers {
		close(r.frozen)
	}
	for _, r := range readers {
		select {
		case <-r.taken:
		case <-ctx.Done():
		}
		inTime = append(inTime, r.hasTaken())
	}
	return inTime
}
