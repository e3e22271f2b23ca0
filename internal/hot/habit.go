package hot

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	habitPeriod  = 1024 // transactions, after two of which a large basket is forgotten
	probeEvery   = 16   // of the transactions that are kept from tickets, one gets one, in case its kind has changed
	mostWasted   = 0.25
	pioneerWait  = 400 * time.Millisecond
	rushWait     = time.Second            // in its place, on a router whose every step is slow and cold
	doublesEvery = 300 * time.Millisecond // the number of those that have given up after that
)

// Habit is what the transactions that run one statement go on to do. It only guides guesses.
type Habit struct {
	Name string // the same in every router

	precedes atomic.Pointer[[]string] // the tables whose rows they update next; nil until one has got that far, or ended
	doubts   atomic.Int32             // see ComesBetween
	underWay atomic.Int32
	waiting  atomic.Uint32 // in Await
	Visits
	Spread Spread

	mu    sync.Mutex
	after [2]Sequel // the most of this period, and of the last
	count int
	known chan struct{} // made for the first transaction that needs a Sequel, and closed once there is one

	tickets, shunned int
	kept             bool    // one has come to its commit with a ticket
	wasted           float64 // the recent share of tickets whose transactions went on to lock their rows
}

// Sequel is what a transaction does after its first update. It outlasts catalogs, so it has only qualified names.
type Sequel struct {
	Draws    map[string]int // by sequence, its inserts that draw from that
	Live     map[string]int // by sequence, its statements that really run and draw from that
	Writes   []string       // tables
	Ticketed bool           // it still has its ticket
}

// Precedes notes that a transaction has gone on to update a table by key. An empty name says that it has ended.
func (h *Habit) Precedes(table string) {
	for {
		was := h.precedes.Load()
		if was != nil && (table == "" || slices.Contains(*was, table)) {
			return
		}
		tables := []string{}
		if was != nil {
			tables = *was
		}
		if tables = slices.Clip(tables); table != "" {
			tables = append(tables, table)
		}
		if h.precedes.CompareAndSwap(was, &tables) {
			if table != "" {
				h.doubts.Store(max(h.doubts.Load(), probeEvery))
			}
			return
		}
	}
}

// Followed notes whether the statement, run after a transaction's first update, was followed by an update of a hot table.
func (h *Habit) Followed(was bool) {
	if was {
		h.doubts.Store(habitPeriod)
	} else if h.doubts.Load() > 0 {
		h.doubts.Add(-1)
	}
}

// ComesBetween is HasLed for a statement that follows an update. Transactions in which it comes ahead of their first say little of that, and
// any are forgotten once enough others have done otherwise.
func (h *Habit) ComesBetween(heat *Heat, await func() bool) (does, known bool) {
	does, known = h.HasLed(heat, await)
	return does && h.doubts.Load() > 0, known
}

// Leads says whether the statement is likely to be followed by an update of a hot table. When a sale opens on a cold
// router, hundreds of orders have begun before the first gets that far. Each would commit by itself, so a rush counts too.
func (h *Habit) Leads(heat *Heat, crowd int) bool {
	tables := h.precedes.Load()
	return tables != nil && slices.ContainsFunc(*tables, heat.Hot) || h.Rushed(crowd) && (tables == nil || len(*tables) > 0)
}

// HasLed says whether transactions have updated a hot table after the statement, if that is known. If none has ended yet, it calls await.
func (h *Habit) HasLed(heat *Heat, await func() bool) (led, known bool) {
	if h.precedes.Load() == nil {
		await()
	}
	tables := h.precedes.Load()
	return tables != nil && slices.ContainsFunc(*tables, heat.Hot), tables != nil
}

// Rushed says whether a crowd of the transactions are under way.
func (h *Habit) Rushed(crowd int) bool { return int(h.underWay.Load()) >= crowd }

// Opens says whether a few of the transactions are under way, and none has yet shown what they do.
func (h *Habit) Opens() bool { return h.precedes.Load() == nil && h.Rushed(openingAt) }

const openingAt = 2

// Enter counts in, until Leave, a transaction that has run the statement and has yet to update a row or to end.
func (h *Habit) Enter() { h.underWay.Add(1) }

// Leave undoes Enter.
func (h *Habit) Leave() { h.underWay.Add(-1) }

// Learn takes the Sequel of a transaction whose first update was this statement.
func (h *Habit) Learn(s Sequel) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.kept = h.kept || s.Ticketed
	if h.count++; h.count%habitPeriod == 0 {
		h.after = [2]Sequel{{}, h.after[0]}
	}
	if h.after[0].take(s); h.count == 1 && h.known != nil {
		close(h.known)
	}
}

// Await lets one transaction go on to find out what its kind does, and keeps the others waiting a while for that.
// It returns true to one that must still guess. A guess may make it lock a row, so those of a rush give up a few at a time.
func (h *Habit) Await(ctx context.Context, isRush func() bool) (guesses bool) {
	h.mu.Lock()
	known, learnt := h.known, h.count > 0
	if !learnt && known == nil {
		h.known = make(chan struct{})
	}
	h.mu.Unlock()
	if learnt || known == nil {
		return !learnt
	}
	ahead := h.waiting.Add(1) - 1
	defer h.waiting.Add(^uint32(0))
	learns := func(within time.Duration) bool {
		select {
		case <-known:
			return true
		case <-ctx.Done():
		case <-time.After(within):
		}
		return false
	}
	return !learns(pioneerWait) && (!isRush() || !learns(rushWait-pioneerWait+time.Duration(bits.Len32(ahead))*doublesEvery))
}

// Spent notes what has become of a ticket. It is wasted if its transaction has had to lock the row before it was ready to commit.
func (h *Habit) Spent(wasted bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tickets = min(h.tickets+1, probeEvery)
	if h.wasted -= h.wasted / float64(h.tickets); wasted {
		h.wasted += 1 / float64(h.tickets)
	}
}

// ShunsTicket says whether a transaction had better lock its row at once. A wasted ticket makes all later ones fail.
func (h *Habit) ShunsTicket() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.wasted <= mostWasted {
		return false
	}
	h.shunned++
	return h.shunned%probeEvery != 0
}

// MayWasteTicket says whether a transaction's ticket is likely enough to be wasted that no later one should be issued meanwhile.
func (h *Habit) MayWasteTicket(keptElsewhere bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.kept && !keptElsewhere || h.wasted > mostWasted
}

// Expect returns the most that such a transaction has lately done.
func (h *Habit) Expect() Sequel {
	h.mu.Lock()
	defer h.mu.Unlock()
	all := Sequel{Draws: maps.Clone(h.after[0].Draws), Live: maps.Clone(h.after[0].Live), Writes: slices.Clone(h.after[0].Writes)}
	all.take(h.after[1])
	return all
}

// ShortOf returns the sequences that an unfinished transaction has not yet drawn from as often as others have.
func (s *Sequel) ShortOf(others Sequel) (sequences []string) {
	for _, counts := range [][2]map[string]int{{s.Draws, others.Draws}, {s.Live, others.Live}} {
		for sequence, n := range counts[1] {
			if counts[0][sequence] < n && !slices.Contains(sequences, sequence) {
				sequences = append(sequences, sequence)
			}
		}
	}
	return sequences
}

// Write adds a table.
func (s *Sequel) Write(table string) {
	if !slices.Contains(s.Writes, table) {
		s.Writes = append(s.Writes, table)
	}
}

func (s *Sequel) take(other Sequel) {
	for _, table := range other.Writes {
		s.Write(table)
	}
	s.Draws, s.Live = most(s.Draws, other.Draws), most(s.Live, other.Live)
}

func most(counts, others map[string]int) map[string]int {
	for sequence, n := range others {
		if counts == nil {
			counts = map[string]int{}
		}
		counts[sequence] = max(counts[sequence], n)
	}
	return counts
}
