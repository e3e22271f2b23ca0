package txn

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"cleave/internal/store"
)

// Trace is where one statement's time has gone. Waits overlap: a cut has its stores' answers, and so has a commit.
type Trace struct {
	mu      sync.Mutex
	stores  map[string]time.Duration
	waits   map[string]time.Duration
	fetched uint64
}

// NewTrace returns an empty one.
func NewTrace() *Trace {
	return &Trace{stores: map[string]time.Duration{}, waits: map[string]time.Duration{}}
}

// Waited counts the time since a moment.
func (t *Trace) Waited(reason string, since time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waits[reason] += time.Since(since)
}

func (t *Trace) asked(at *store.Store, since time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stores[at.Name] += time.Since(since)
}

// NoteFetched counts the rows that a join has brought from another store.
func (tx *Tx) NoteFetched(rows uint64) {
	if t := tx.Trace.Load(); t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.fetched += rows
	}
}

// LogValue implements slog.LogValuer.
func (t *Trace) LogValue() slog.Value {
	t.mu.Lock()
	defer t.mu.Unlock()
	group := func(name string, times map[string]time.Duration, least time.Duration) slog.Attr {
		var attrs []slog.Attr
		for _, key := range slices.Sorted(maps.Keys(times)) {
			if times[key] >= least {
				attrs = append(attrs, slog.Duration(key, times[key].Round(time.Millisecond)))
			}
		}
		return slog.GroupAttrs(name, attrs...)
	}
	return slog.GroupValue(group("store", t.stores, 0), slog.Uint64("fetched_rows", t.fetched), group("wait", t.waits, time.Millisecond))
}
