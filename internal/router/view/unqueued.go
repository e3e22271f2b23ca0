package view

import (
	"maps"
	"slices"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

// EnterUnqueued counts in, until leave, a statement that is about to lock rows of a table without asking their queue. If the table
// is marked as having one, it returns nil instead. The store's lease must run. For store.AllTables, any mark counts.
func (t *Tracker) EnterUnqueued(at *store.Store, table string) (leave func()) {
	count := t.count(int(at.Unqueued(table)))
	leave = func() {
		if count.Add(-1) == 0 && xact.Queued(at.Last().State, table) {
			at.Kick()
		}
	}
	if xact.Queued(at.Last().State, table) {
		return nil
	}
	if count.Add(1); xact.Queued(at.Last().State, table) { // as a writer does with its group
		leave()
		return nil
	}
	return leave
}

// unqueued is for a lease. The caller has the mutex.
func (t *Tracker) unqueued(at *store.Store) (held []int32) {
	state := t.states[at.Index]
	if state == nil {
		return nil
	}
	for _, table := range append(slices.Collect(maps.Keys(state.Marks)), store.AllTables) {
		if key := at.Unqueued(table); xact.Queued(state, table) && t.count(int(key)).Load() > 0 {
			held = append(held, key)
		}
	}
	return held
}
