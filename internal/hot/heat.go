package hot

import (
	"sync"
	"time"
)

// A table is hot for coolAfter once a router's transactions have met on its rows hotAt times within a second, or once
// crowdAt of them that write other stores too are on their way to it.
const (
	hotAt     = 8
	crowdAt   = 16
	coolAfter = 5 * time.Second
)

// Heat counts the transactions of one router that are updating each counter row.
type Heat struct {
	mu     sync.Mutex
	rows   map[string]int
	tables map[string]*tableHeat
	met    tally
}

type tableHeat struct {
	meetings  int
	countFrom time.Time
	hotUntil  time.Time
}

// NewHeat returns a Heat in which nothing is hot.
func NewHeat() *Heat { return &Heat{rows: map[string]int{}, tables: map[string]*tableHeat{}} }

// Claim counts a transaction in on a row until Release. It returns how many others are there, and whether the table is hot.
func (h *Heat) Claim(table, row string) (others int, hot bool) {
	now := time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	others, t := h.count(table, row)
	if others > 0 {
		h.met.count(row, now)
		if now.Sub(t.countFrom) > time.Second {
			t.meetings, t.countFrom = 0, now
		}
		if t.meetings++; t.meetings >= hotAt {
			t.hotUntil = now.Add(coolAfter)
		}
	}
	return others, now.Before(t.hotUntil)
}

// Approach counts in, until Release of the table's name, a transaction that writes another store ahead of the table.
// These gain from a batch even if they never meet, and in a rush they pile up long before they do.
func (h *Heat) Approach(table string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if others, t := h.count(table, table); others >= crowdAt {
		t.hotUntil = time.Now().Add(coolAfter)
	}
}

func (h *Heat) count(table, row string) (others int, t *tableHeat) {
	others = h.rows[row]
	h.rows[row] = others + 1
	if h.tables[table] == nil {
		h.tables[table] = &tableHeat{}
	}
	return others, h.tables[table]
}

// Release undoes a Claim.
func (h *Heat) Release(row string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.rows[row]--; h.rows[row] == 0 {
		delete(h.rows, row)
	}
}

// Hot says whether a table is hot.
func (h *Heat) Hot(table string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.tables[table]
	return t != nil && time.Now().Before(t.hotUntil)
}

// Rows returns how often transactions met on each row in the last whole second.
func (h *Heat) Rows() map[string]int {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.met.advance(time.Now())
	return h.met.last
}

// RowsPage is where a router serves its Rows, as JSON. Keys are the application's data, so the page is private.
const RowsPage = "/hot-rows"

// tally counts meetings by row, a second at a time.
type tally struct {
	second        time.Time
	current, last map[string]int // last is never written
}

// tallyLimit bounds the rows counted in a second. A hot row is among the first.
const tallyLimit = 1000

func (t *tally) advance(now time.Time) {
	age := now.Sub(t.second)
	if age < time.Second {
		return
	}
	if t.last, t.second = t.current, t.second.Add(time.Second); age >= 2*time.Second {
		t.last, t.second = nil, now
	}
	t.current = map[string]int{}
}

func (t *tally) count(row string, now time.Time) {
	if t.advance(now); len(t.current) < tallyLimit || t.current[row] > 0 {
		t.current[row]++
	}
}

// Paid records whether deferring the statement lasted until the commit. One whose transactions mostly go on to read
// gains nothing, and rests for a while.
func (t *Template) Paid(lasted bool) {
	const patience = 32
	if lasted && t.debt.Load() > 0 {
		t.debt.Add(-1)
	}
	switch {
	case lasted && t.waste.Load() > 0:
		t.waste.Add(-1)
	case !lasted && t.waste.Add(1) >= patience:
		t.waste.Store(patience / 2)
		t.restUntil.Store(int64(time.Since(processStart) + coolAfter))
	}
}

// Resting says whether deferring the statement has lately been in vain.
func (t *Template) Resting() bool { return int64(time.Since(processStart)) < t.restUntil.Load() }

// Failed notes an error of a deferred statement. It doubts one that keeps failing, more than once in a hundred times.
// A rare error must not take a whole sale off the batches, without which it does not fit.
func (t *Template) Failed() {
	const cost, allowed = 100, 4
	if t.debt.Add(cost) > allowed*cost {
		t.debt.Store(allowed * cost)
		t.Doubt()
	}
}

// Doubt notes that the statement has raised an error, which is costly to find out in a batch.
func (t *Template) Doubt() { t.doubtUntil.Store(int64(time.Since(processStart) + coolAfter)) }

// Doubted says whether the statement is worth a probe even when the client can wait for its real result.
func (t *Template) Doubted() bool { return int64(time.Since(processStart)) < t.doubtUntil.Load() }

var processStart = time.Now()
