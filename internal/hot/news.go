package hot

import (
	"context"
	"encoding/json"
	"time"

	"cleave/internal/base/rpc"
	"cleave/internal/base/sleep"
)

// Hotness is the cluster's. Each router tells a coordinator what it has found, and hears what all have. Nothing is
// stored: whoever restarts has it all again within newsEvery.

const (
	newsMethod = "heat/1"
	newsEvery  = 100 * time.Millisecond
	staleAfter = 5 * newsEvery
)

// news has an item for each hot table.
type news map[string]newsItem

type newsItem struct {
	For  time.Duration
	Rows [][]byte `json:",omitempty"` // see Heat.Taken; a name need not be valid text
}

// Among many routers, hundreds of transactions would be waiting for a row before four of them met in one router. So at each beat all say
// which rows they are on. A coordinator adds up one beat's reports, and finds a crowd as a single router would.
type sightings struct {
	since time.Duration
	rows  map[string]int
}

// mostTaken bounds such a report. A router that has more sees enough by itself.
const mostTaken = 32

// crowded takes a report's rows of one table.
func (s *sightings) crowded(now time.Duration, rows [][]byte) (found bool) {
	if s.rows == nil || now-s.since >= newsEvery {
		s.since, s.rows = now, map[string]int{}
	}
	for _, row := range rows {
		s.rows[string(row)]++
		found = found || s.rows[string(row)] > crowdAt
	}
	return found
}

// report leaves out what the process has only heard, unless it is to pass that on. Otherwise no table would ever cool.
func (h *Heat) report(heard bool, taken map[string][][]byte) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	n, now := news{}, h.age()
	for name, t := range h.eachTable {
		if t.left(now) <= 0 {
			continue
		}
		item := newsItem{For: t.ownUntil - now}
		if heard {
			item.For = t.left(now)
		}
		n[name] = item
	}
	for name, rows := range taken {
		n[name] = newsItem{n[name].For, rows}
	}
	text, _ := json.Marshal(n) //nolint:errchkjson // nothing in it can fail
	return text
}

func (h *Heat) hear(text []byte) error {
	var n news
	err := json.Unmarshal(text, &n)
	for name, item := range n {
		h.mu.Lock()
		if item.Rows != nil && h.seen.crowded(h.age(), item.Rows) {
			item.For = coolAfter
		}
		if item.For > 0 {
			h.keepHot(h.table(name), h.age(), min(item.For, coolAfter))
		}
		h.mu.Unlock()
	}
	return err
}

// deferredIn is a name that is hot while writes of a table are deferred. They may outlast its heat, or go with another table's.
func deferredIn(table string) string { return "\x00" + table }

// HasDeferredWrites says whether some router is known to have lately deferred an insert or an update of a table.
func (h *Heat) HasDeferredWrites(table string) bool {
	return h.Hot(table) || h.Hot(deferredIn(table))
}

// SpreadsIn is how long news takes to reach every router.
const SpreadsIn = 3 * newsEvery / 2

// DeferredFor returns how long HasDeferredWrites has held for a name that Defer was given, or 0.
func (h *Heat) DeferredFor(name string) time.Duration {
	if t, now := h.known(deferredIn(name)), h.age(); t != nil && t.left(now) > 0 {
		return max(now-time.Duration(t.since.Load()), 0)
	}
	return 0
}

// Defer counts in, until Undefer, a transaction that has deferred a write of a table.
func (h *Heat) Defer(table string) {
	if t := h.table(deferredIn(table)); t.deferring.Add(1) == 1 || t.left(h.age()) < coolAfter/2 { // the first may have yet to kindle it
		h.mu.Lock()
		defer h.mu.Unlock()
		h.kindle(t, h.age())
	}
}

// Undefer undoes Defers.
func (h *Heat) Undefer(tables ...string) {
	for _, table := range tables {
		h.known(deferredIn(table)).deferring.Add(-1)
	}
}

func (h *Heat) renewDeferring() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, t := range h.eachTable {
		if t.deferring.Load() > 0 {
			h.kindle(t, h.age())
		}
	}
}

// Serve has a coordinator gather the routers' news.
func (h *Heat) Serve(server *rpc.Server) {
	server.Handle(newsMethod, func(_ context.Context, request []byte) ([]byte, error) {
		err := h.hear(request)
		return h.report(true, nil), err
	})
}

// Share exchanges a router's news until ctx ends.
func (h *Heat) Share(ctx context.Context, coordinators *rpc.Client) {
	for taken := map[string][][]byte(nil); ctx.Err() == nil; {
		h.renewDeferring()
		if reply, err := coordinators.Call(ctx, rpc.AnyStore, newsMethod, h.report(false, taken)); err == nil {
			_ = h.hear(reply) // the next may be better
		}
		select {
		case <-ctx.Done():
		case <-h.news:
			taken = nil
		case <-sleep.Beat(newsEvery):
			if h.Taken != nil {
				taken = h.Taken(mostTaken)
			}
		}
	}
}
