package mover

import (
	"context"
	"log/slog"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// A store notes each DDL statement in cleave.witnessed. A note commits with its definitions, so one that has none left will never be needed.
const dropNotesSQL = `DELETE FROM cleave.witnessed WHERE ctid = ANY (ARRAY(
	SELECT ctid FROM cleave.witnessed w WHERE NOT EXISTS (SELECT FROM cleave.definitions d WHERE d.writer = coalesce(w.writer, w.xmin))
	FOR UPDATE SKIP LOCKED))`

// dropNotesEvery counts schema changes.
const dropNotesEvery = 100

// sweepWitnessed keeps that table from growing for ever.
func sweepWitnessed(ctx context.Context, stores *store.Set) {
	swept := map[*store.Store]int64{} // the catalog's version then
	for sleep.For(ctx, sweepEvery) {
		for _, s := range stores.All() {
			if g := s.Up(); g != nil && g.State.Seeded && g.State.Catalog >= swept[s]+dropNotesEvery {
				brief, cancel := context.WithTimeout(ctx, abortPatience)
				if _, err := g.Pool.Exec(brief, dropNotesSQL); err != nil {
					slog.Debug("the notes of old DDL will be dropped later", "store", s.Name, "error", err)
				} else {
					swept[s] = g.State.Catalog
				}
				cancel()
			}
		}
	}
}
