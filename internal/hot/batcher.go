package hot

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

const (
	maxBatch = 128
	maxHeld  = 1024 // for a batch of a row's lane, which may wait long for its next turn

	// A part hops each time that it goes to a row's lane.
	seizeAt = 4 // hops, at which that lane commits it, and does not hand it back
	maxHops = 8 // after which it may be left to wait by itself

	// A part that waits by itself holds rows for long, which makes others hop. So they leave one at a time.
	leaveEvery = 40 * time.Millisecond

	// A main lane starts a batch every pace, while fewer than width are under way.
	pace  = 3 * time.Millisecond
	width = 10
)

// Batcher commits parts in batches.
//
// Parts of one origin queue in a main lane. Its batches prepare their other stores side by side, and those that are
// ready share one transaction in the decider, which never waits for a row. When some other transaction holds a
// row, the parts that need it go to a lane of that row's own. That lane waits for its row, holding nothing, and then
// hands them back; or, if clients are queueing for the row, keeps it and commits them. So a client that locks one
// product delays only its orders.
//
// The lanes of a decider take turns at its other rows, so that none mistakes another for a client.
type Batcher struct {
	Door // for the transactions that this router sends

	stores       *store.Set
	pools        *pool.Pools
	committer    *xact.Committer
	participants Participants
	token        string

	mu       sync.Mutex
	lanes    map[laneKey]*lane // those with work
	turns    map[*store.Store]*sync.Mutex
	lastLeft time.Time
}

type laneKey struct {
	origin string
	row    string // empty for the main lane
}

type lane struct {
	laneKey
	queue     []*waiter
	running   int
	changed   sync.Cond
	decisions combine.Queue[*trial]
	crossed   atomic.Bool // another lane has taken its row
}

type waiter struct {
	*Part
	apart     bool // its statements are not merged with others
	hops      int
	backlog   bool   // it found more than a full batch ahead of it in the main lane
	steps     []Step // of its latest trial
	results   []wire.Result
	done      chan error
	abandoned <-chan struct{} // closed once its router has gone
}

// NewBatcher returns a Batcher that works until stores is closed.
func NewBatcher(stores *store.Set, committer *xact.Committer, pools *pool.Pools, participants Participants, token string) *Batcher {
	b := &Batcher{
		stores: stores, pools: pools, committer: committer, participants: participants, token: token,
		lanes: map[laneKey]*lane{}, turns: map[*store.Store]*sync.Mutex{},
	}
	for _, s := range stores.All() {
		b.turns[s] = &sync.Mutex{}
	}
	return b
}

func (b *Batcher) commit(ctx context.Context, p *Part) (reply, error) {
	w := &waiter{Part: p, abandoned: ctx.Done(), done: make(chan error, 1)}
	b.enqueue(w, "")
	err := <-w.done
	return reply{w.backlog, w.results}, err
}

// enqueue puts a part in the lane of a row that is known to be held, or else in the main lane.
func (b *Batcher) enqueue(w *waiter, held string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	key := laneKey{w.Origin, held}
	for i := 0; key.row == "" && i < len(w.Statements); i++ {
		if row := w.Statements[i].Row; row != "" && b.lanes[laneKey{w.Origin, row}] != nil {
			key.row = row
			w.hops++
		}
	}
	l := b.lanes[key]
	if l == nil {
		l = &lane{laneKey: key, changed: sync.Cond{L: &b.mu}, decisions: combine.Queue[*trial]{Width: 1}}
		b.lanes[key] = l
		go b.work(l)
	}
	l.queue, w.backlog = append(l.queue, w), key.row == "" && len(l.queue) > maxBatch
	l.changed.Signal()
}

// divert sends a part to the lane of a row that is held. One that met another kind of lock, such as a schema change's,
// tries the main lane again later.
func (b *Batcher) divert(w *waiter, row string) {
	switch w.hops++; {
	case w.hops > maxHops && b.mayLeave():
		w.done <- ErrAlone
	case row == "":
		time.AfterFunc(briefWait<<min(w.hops, seizeAt), func() { b.enqueue(w, "") })
	default:
		b.enqueue(w, row)
	}
}

func (b *Batcher) mayLeave() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.lastLeft) < leaveEvery {
		return false
	}
	b.lastLeft = time.Now()
	return true
}

// take waits until the lane can start a batch, and returns it. It closes a lane that has nothing left to do.
func (b *Batcher) take(l *lane) []*waiter {
	b.mu.Lock()
	defer b.mu.Unlock()
	for l.running >= width || l.running > 0 && len(l.queue) == 0 {
		l.changed.Wait()
	}
	n := min(len(l.queue), maxBatch)
	if l.row != "" {
		n = min(len(l.queue), maxHeld)
	}
	if n == 0 {
		delete(b.lanes, l.laneKey)
	}
	batch := slices.Clip(l.queue[:n])
	l.queue, l.running = l.queue[n:], l.running+1
	return batch
}

// markHeld faults the steps whose rows have lanes of their own.
func (b *Batcher) markHeld(main *lane, steps []*Step) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := 0; len(b.lanes) > 1 && i < len(steps); i++ {
		if s := steps[i]; s.Row != "" && b.lanes[laneKey{main.origin, s.Row}] != nil {
			s.Fault = errHeld
		}
	}
}

// handBack returns a batch to the front of its lane, which is about to close.
func (b *Batcher) handBack(l *lane, batch []*waiter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.queue = append(batch, l.queue...)
}

// cross tells the lanes of the steps' rows that a wait for those is not for a client.
func (b *Batcher) cross(from *lane, steps []*Step) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := 0; len(b.lanes) > 1 && i < len(steps); i++ {
		if l := b.lanes[laneKey{from.origin, steps[i].Row}]; l != nil && l != from {
			l.crossed.Store(true)
		}
	}
}

func (b *Batcher) ended(l *lane) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.running--
	l.changed.Signal()
}

// close ends a row's lane, and sends its parts back to the main one.
func (b *Batcher) close(l *lane) {
	b.mu.Lock()
	delete(b.lanes, l.laneKey)
	b.mu.Unlock()
	for _, w := range l.queue {
		b.enqueue(w, "")
	}
}

func (b *Batcher) work(l *lane) {
	r, err := b.newRunner(l)
	commit := func(batch []*waiter) {
		defer b.ended(l)
		if err != nil {
			finish(batch, ErrAlone)
		} else {
			r.commit(b.stores.Context(), batch)
		}
	}
	for batch := b.take(l); len(batch) > 0; batch = b.take(l) {
		if l.row == "" {
			go commit(batch)
			time.Sleep(pace)
		} else if commit(batch); !r.waited {
			b.close(l)
			return
		}
	}
}

func (b *Batcher) newRunner(l *lane) (*runner, error) {
	r := &runner{Batcher: b, lane: l}
	err := json.Unmarshal([]byte(l.origin), &r.origin)
	if err == nil {
		r.origin.token = b.token
		r.settings = pool.NewSettings(r.origin.Settings)
		r.decider, err = b.stores.Get(r.origin.Store)
	}
	return r, err
}

// dropAbandoned leaves out the parts whose routers have gone. Those have most likely aborted them, and the decider
// refuses a batch with such a part without naming it.
func dropAbandoned(batch []*waiter) []*waiter {
	return slices.DeleteFunc(batch, func(w *waiter) bool {
		select {
		case <-w.abandoned:
			w.done <- ErrAlone
			return true
		default:
			return false
		}
	})
}

func finish(batch []*waiter, err error) {
	for _, w := range batch {
		w.done <- err
	}
}
