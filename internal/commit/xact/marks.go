package xact

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

// Table is a table in one store.
type Table struct {
	Store *store.Store
	Name  string // qualified, or store.AllTables
}

// These stand where a crossed mark has its decider. None can be a store's name.
const (
	JoinedMark  = ""  // cuts read the table
	WatchedMark = "+" // statements read the table together with a crossed one
	QueuedMark  = "=" // ids are drawn in the order of a queue for its rows, which all who lock those must ask
)

// NoTable is marked for a participant that has changed no table's rows, so that a barrier on the whole store waits for its
// locks or large objects. No table has this name.
const NoTable = "-"

// Schema is marked, together with store.AllTables, for a participant that has run DDL. Every statement reads it.
const Schema = "#"

// SchemaCrossed says whether a prepared transaction that ran DDL may have been decided.
func SchemaCrossed(state *store.State) bool {
	return slices.ContainsFunc(state.Marks[Schema], isDecider)
}

func isDecider(mark string) bool {
	return mark != JoinedMark && mark != WatchedMark && mark != QueuedMark
}

// Joined says whether a commit that wrote the table must take the gate.
func Joined(state *store.State, table string) bool {
	return marked(state, table, func(decider string) bool { return decider == JoinedMark })
}

// Crossed says whether a prepared transaction that wrote the table may have been decided.
func Crossed(state *store.State, table string) bool {
	return marked(state, table, isDecider)
}

// CrossedByName is Crossed without the marks that are on all tables or on none.
func CrossedByName(state *store.State, table string) bool {
	if table != store.AllTables {
		return table != Schema && slices.ContainsFunc(state.Marks[table], isDecider)
	}
	for name := range state.Marks {
		if name != store.AllTables && name != NoTable && CrossedByName(state, name) {
			return true
		}
	}
	return false
}

// Watched says whether the table has a WatchedMark.
func Watched(state *store.State, table string) bool {
	return marked(state, table, func(decider string) bool { return decider == WatchedMark })
}

// Queued says whether the table has a QueuedMark.
func Queued(state *store.State, table string) bool {
	return marked(state, table, func(decider string) bool { return decider == QueuedMark })
}

// Ordered says whether a commit that wrote the table must first pass a barrier.
func Ordered(state *store.State, table string) bool {
	return marked(state, table, func(decider string) bool { return decider == WatchedMark || isDecider(decider) })
}

// Deciders returns the stores that may decide a prepared transaction that wrote the table, possibly with repeats.
func Deciders(state *store.State, table string) []string {
	var deciders []string
	marked(state, table, func(decider string) bool {
		if isDecider(decider) {
			deciders = append(deciders, decider)
		}
		return false
	})
	return deciders
}

// marked says whether any mark on the table satisfies match.
func marked(state *store.State, table string, match func(decider string) bool) bool {
	if table != store.AllTables {
		return slices.ContainsFunc(state.Marks[table], match) || slices.ContainsFunc(state.Marks[store.AllTables], match)
	}
	for _, deciders := range state.Marks {
		if slices.ContainsFunc(deciders, match) {
			return true
		}
	}
	return false
}

// How many decision epochs a mark lasts after its last use, at most. A mark on all tables, which DDL makes, taxes every read of
// the store, and a QueuedMark every update of its table, so those go sooner.
const (
	markEpochs      = 600
	wholeMarkEpochs = 10
)

// Marker puts marks on tables, and remembers those that every router knows.
//
// A mark covers the decision epochs up to a stated one, and is dropped only when those are over and settled. So what a Marker
// remembers stays true without any word from the store. That a mark shows in a store's state proves nothing, since
// other routers may not have seen it yet.
type Marker struct {
	stores *store.Set
	turns  store.ByStore[chan struct{}] // held while marking it

	mu    sync.RWMutex
	until map[markKey]int64
}

type markKey struct {
	Table
	decider string
}

// NewMarker returns a Marker that knows of no marks.
func NewMarker(stores *store.Set) *Marker {
	m := &Marker{stores: stores, until: map[markKey]int64{}}
	m.turns.Init = func(_ *store.Store, turn *chan struct{}) { *turn = make(chan struct{}, 1) }
	return m
}

// Ensure returns once every router knows marks on the tables that cover the decision epoch. The decision epoch is the decider's or, for
// the other marks, the store's own. A mark in steady use is extended in the background.
func (m *Marker) Ensure(ctx context.Context, s *store.Store, tables []string, decider string, epoch int64) error {
	covered, ageing := m.check(s, tables, decider, epoch)
	turn := *m.turns.Of(s)
	switch {
	case !ageing:
		return nil
	case covered:
		select {
		case turn <- struct{}{}:
			go m.extend(s, slices.Clone(tables), decider, epoch)
		default:
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	go func() { // the caller may hold locks in other stores
		select {
		case <-s.Down():
			cancel()
		case <-ctx.Done():
		}
	}()
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if covered, _ = m.check(s, tables, decider, epoch); covered {
		return nil
	}
	return m.mark(ctx, s, tables, decider, epoch)
}

// Covers says whether Ensure has made marks that cover the decision epoch.
func (m *Marker) Covers(s *store.Store, tables []string, decider string, epoch int64) bool {
	covered, _ := m.check(s, tables, decider, epoch)
	return covered
}

func (m *Marker) check(s *store.Store, tables []string, decider string, epoch int64) (covered, ageing bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, t := range tables {
		left := m.until[markKey{Table{s, t}, decider}] - epoch
		if left < 0 {
			return false, true
		}
		ageing = ageing || left < lifetime(decider, t)/2
	}
	return true, ageing
}

func lifetime(decider string, tables ...string) int64 {
	if decider == QueuedMark || slices.Contains(tables, store.AllTables) || slices.Contains(tables, Schema) {
		return wholeMarkEpochs
	}
	return markEpochs
}

func (m *Marker) extend(s *store.Store, tables []string, decider string, epoch int64) {
	defer func() { <-*m.turns.Of(s) }()
	ctx, cancel := context.WithTimeout(m.stores.Context(), patience)
	defer cancel()
	if err := m.mark(ctx, s, tables, decider, epoch); err != nil {
		slog.Debug("cannot extend marks", "store", s.Name, "error", err)
	}
}

// Mark is one attempt to make marks, and to have every router know them.
func Mark(ctx context.Context, g *store.Grant, tables []string, decider string, until int64) error {
	var version int64
	err := g.Durably(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT cleave.mark($1, $2, $3)`, tables, decider, until).Scan(&version)
	})
	if err != nil {
		return err
	}
	return g.AwaitRouters(ctx, func(l store.RouterLease) bool { return l.Seen >= version })
}

func (m *Marker) mark(ctx context.Context, s *store.Store, tables []string, decider string, epoch int64) error {
	until := epoch + lifetime(decider, tables...)
	err := s.Retry(ctx, func(g *store.Grant) error { return Mark(ctx, g, tables, decider, until) })
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range tables {
		key := markKey{Table{s, t}, decider}
		m.until[key] = max(m.until[key], until)
	}
	return nil
}
