package xact

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/store"
)

// While a schema change may be prepared in a store, every statement there passes a barrier. An ordinary mark must outlast its decision
// epochs, since any process may be relying on it. So schema changes use one under a name that only their own process knows, which
// stands for Schema and store.AllTables. That process takes it off once they are complete. After any doubt it is left to run out. See journal/barrier-traffic.md.

// schemaLinger spares a run of schema changes a new mark for each.
const schemaLinger = 500 * time.Millisecond

// takeOffSQL leaves a mark that means nothing in its place, since a cut outlasts only the versions that have made one.
const takeOffSQL = `UPDATE cleave.marks SET relation = '!' || relation || decider, decider = '` + WatchedMark + `',
	since = (SELECT cleave.touch()), until = pg_sequence_last_value('cleave.era') + $2 WHERE relation = $1`

// schemaMarks has a process's present one, if any.
type schemaMarks struct {
	mu      sync.Mutex
	present *schemaMark
}

type schemaMark struct {
	name        string
	stores      []*store.Store
	began, open int // commits
	doubted     bool
}

func changesSchema(p Participant) bool { return slices.Contains(p.Wrote, Schema) }

// enterSchemaMark counts a commit in until leave is called, which is told whether all its participants are committed.
func (m *Marker) enterSchemaMark(participants []Participant) (name string, leave func(complete bool)) {
	m.schema.mu.Lock()
	defer m.schema.mu.Unlock()
	if m.schema.present == nil {
		m.schema.present = &schemaMark{name: store.OwnSchemaMark + rand.Text()}
	}
	mark := m.schema.present
	for _, p := range participants {
		if changesSchema(p) && !slices.Contains(mark.stores, p.Store) {
			mark.stores = append(mark.stores, p.Store)
		}
	}
	mark.began, mark.open = mark.began+1, mark.open+1
	return mark.name, func(complete bool) {
		m.schema.mu.Lock()
		defer m.schema.mu.Unlock()
		mark.open, mark.doubted = mark.open-1, mark.doubted || !complete
		began := mark.began
		contain.AfterFunc(schemaLinger, func() { m.endSchemaMark(mark, began) })
	}
}

// endSchemaMark does nothing if more commits have begun under it.
func (m *Marker) endSchemaMark(mark *schemaMark, began int) {
	m.schema.mu.Lock()
	over := m.schema.present == mark && mark.open == 0 && mark.began == began
	if over {
		m.schema.present = nil
	}
	m.schema.mu.Unlock()
	if !over {
		return
	}
	m.forget(mark.name)
	if mark.doubted {
		return
	}
	ctx, cancel := context.WithTimeout(m.stores.Context(), patience)
	defer cancel()
	var all contain.Group
	for _, s := range mark.stores {
		all.Go(func() error {
			_, err := s.Last().Pool.Exec(ctx, takeOffSQL, mark.name, wholeMarkEpochs)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		slog.Debug("cannot take a schema change's mark off", "error", err) // it runs out
	}
}

// withSchemaMark returns the names to mark for a participant that has run DDL.
func withSchemaMark(wrote []string, name string) []string {
	return append(slices.DeleteFunc(slices.Clone(wrote), func(table string) bool { return table == Schema || table == store.AllTables }), name)
}
