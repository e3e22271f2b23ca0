package queue

import (
	"container/heap"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the world that the simulation runs in: a clock, actors that sleep by it, and a store. The store knows
// nothing of the queue. It judges each commit by what one PostgreSQL could have done.

const (
	sequences = 2
	poll      = 200 * time.Microsecond
)

type world struct {
	rand   *rand.Rand
	now    time.Time
	events events
	serial int
	faults []string // broken promises

	rows  map[string]*storedRow
	drawn [sequences]int
	xids  uint32
	table int // the version of one that is read after updates
}

type event struct {
	at     time.Time
	serial int
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at.Before(e[j].at) || e[i].at.Equal(e[j].at) && e[i].serial < e[j].serial
}
func (e *events) Push(item any) { *e = append(*e, item.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *world) after(d time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, event{w.now.Add(d), w.serial, run})
}

// runUntil is false if there is still something to do at that time.
func (w *world) runUntil(end time.Time) bool {
	for len(w.events) > 0 && w.now.Before(end) {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.run()
	}
	return len(w.events) == 0
}

func (w *world) require(ok bool, format string, args ...any) {
	if !ok {
		w.faults = append(w.faults, fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(percent int) bool { return w.rand.IntN(100) < percent }

// about returns a time between a half and one and a half of d.
func (w *world) about(d time.Duration) time.Duration {
	return d/2 + time.Duration(w.rand.Int64N(int64(d)+1))
}

// actor is a coroutine. Only one runs at a time, so a seed decides everything.
type actor struct {
	*world
	resume, suspend func()
	wants           *storedRow
}

func (w *world) spawn(script func(*actor)) {
	a := &actor{world: w}
	next, _ := iter.Pull(func(yield func(struct{}) bool) {
		a.suspend = func() { yield(struct{}{}) }
		script(a)
	})
	a.resume = func() { next() }
	w.after(0, a.resume)
}

func (a *actor) sleep(d time.Duration) {
	a.after(d, a.resume)
	a.suspend()
}

type storedRow struct {
	version uint32
	changed time.Time
	lockers []*actor       // the first has the lock, and the others wait
	table   int            // the version that its last user has left the table in
	highest [sequences]int // of the ids that were given under it and are visible
}

func (w *world) row(name string) *storedRow {
	if w.rows[name] == nil {
		w.xids++
		w.rows[name] = &storedRow{version: w.xids}
	}
	return w.rows[name]
}

// lock waits its turn for a row, and is false if that takes too long or is a deadlock.
func (a *actor) lock(name string, patience time.Duration) bool {
	r, start := a.row(name), a.now
	if !slices.Contains(r.lockers, a) {
		r.lockers = append(r.lockers, a)
	}
	defer func() { a.wants = nil }()
	for a.wants = r; r.lockers[0] != a; {
		if a.now.Sub(start) >= patience || a.isDeadlocked() {
			r.lockers = without(r.lockers, a)
			return false
		}
		a.sleep(max(poll, a.now.Sub(start)/50))
	}
	return true
}

func (a *actor) isDeadlocked() bool {
	other := a
	for range len(a.rows) {
		if other = other.wants.lockers[0]; other == a || other.wants == nil {
			break
		}
	}
	return other == a
}

func (a *actor) unlock(rows []string) {
	for _, name := range rows {
		a.row(name).lockers = without(a.row(name).lockers, a)
	}
}

func (w *world) nextval(sequence int) int {
	w.drawn[sequence]++
	return w.drawn[sequence]
}

// history is what a client has done and seen, in its own belief.
type history struct {
	name string
	rows []string // that it has updated or locked, in order
	ids  []givenID

	read   []int // the versions in which it has seen the table, under its rows
	writes bool  // it changes the table
	missed bool  // someone who came later has found one of those untrue
}

type givenID struct {
	sequence, value int
	under           int // how many of its rows it had by then
}

func (h *history) give(sequence, value int) {
	h.ids = append(h.ids, givenID{sequence, value, len(h.rows)})
}

// commit makes a history visible. Version is that of its rows, or 0 if it has only locked them.
func (w *world) commit(h *history, version uint32) {
	w.require(!h.missed, "a missed order: %s has committed after it was shown one", h.name)
	if h.writes {
		w.table++
	}
	for i, name := range h.rows {
		r := w.row(name)
		for _, seen := range h.read {
			w.require(seen >= r.table, "a stale read: %s has missed a write under row %s", h.name, name)
		}
		if h.writes {
			r.table = w.table
		}
		for _, id := range h.ids {
			if id.under > i {
				w.require(id.value > r.highest[id.sequence], "ids out of order: %s shows %d after %d on row %s", h.name, id.value, r.highest[id.sequence], name)
				r.highest[id.sequence] = id.value
			}
		}
		if version != 0 {
			r.version, r.changed = version, w.now
		}
	}
}
