package xact

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// Marks and masks go by tables' names, and the renaming of a schema or of a partitioned table does not wait for every writer.
// So before it commits, it marks the store with the new names, waits until every lease shows them, and then waits for the
// participants that are prepared by then. Any other looks at those marks after its PREPARE, and must have taken the new names too.

// renaming is marked as watched: by itself, and followed by a table's old name, a space and its new one.
const renaming = "~"

// AnnounceRenames takes the new names of a store's tables by their old ones. It returns what the renaming transaction must run there
// before it commits.
func (m *Marker) AnnounceRenames(ctx context.Context, at *store.Store, names map[string]string) ([]wire.Query, error) {
	marks, old := []string{renaming}, []string{}
	for was, is := range names {
		marks, old = append(marks, renaming+was+" "+is), append(old, was)
	}
	g, err := at.AwaitBriefly(ctx)
	if err == nil {
		err = m.Ensure(ctx, at, marks, WatchedMark, g.State.DecisionEpoch)
	}
	if err != nil {
		return nil, err
	}
	if err := at.OutwaitLeases(ctx); err != nil { // coordinators commit batches, and no store knows what their leases show
		return nil, err
	}
	var prepared []GID
	err = at.Retry(ctx, func(g *store.Grant) (err error) {
		prepared, err = Prepared(ctx, g.Pool)
		return err
	})
	var waits []wire.Query
	renamed := MaskOf(old)
	for _, p := range prepared {
		if p.Wrote&renamed != 0 {
			waits = append(waits, wire.Query{SQL: fmt.Sprintf(`SELECT pg_catalog.pg_advisory_xact_lock_shared(%d)`, p.Serial), Once: true})
		}
	}
	return waits, err
}

// withNewNames adds the names that the tables have lately been given, or are about to be.
func withNewNames(state *store.State, tables []string) []string {
	if state.Marks[renaming] == nil || slices.Contains(tables, store.AllTables) {
		return tables
	}
	tables = slices.Clip(tables)
	for i := 0; i < len(tables); i++ {
		prefix := renaming + tables[i] + " "
		for mark := range state.Marks {
			if name, ok := strings.CutPrefix(mark, prefix); ok && !slices.Contains(tables, name) {
				tables = append(tables, name)
			}
		}
	}
	return tables
}

// confirmNames follows a PREPARE.
func (p *participant) confirmNames(ctx context.Context) error {
	g, err := p.Store.AwaitBriefly(ctx)
	if err == nil && len(withNewNames(g.State, p.Wrote)) > len(p.Wrote) {
		return sqlstate.Errorf(sqlstate.Retry, "a table was renamed while the transaction was committing")
	}
	return err
}
