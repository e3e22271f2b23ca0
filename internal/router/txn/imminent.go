package txn

import (
	"slices"

	"cleave/internal/base/contain"
	"cleave/internal/store"
)

// MarkAhead comes before a commit, with the tables that it has updated by key. If one of its groups is about to flip, it starts to make
// the marks that its like will need afterwards, which the first of those would wait for with their rows locked.
func (tx *Tx) MarkAhead(updated []string) {
	v := tx.View
	if len(updated) == 0 || v.Next == nil || !slices.ContainsFunc(tx.entered, func(e entry) bool { return v.Place(e.group).Imminent }) {
		return
	}
	nextOwner := func(table string) *store.Store {
		rel := v.Catalog.Named(table)
		if rel == nil {
			return nil
		}
		return v.Next.Place(rel.Group).Store
	}
	decider, wrote := nextOwner(updated[0]), map[*store.Store][]string{}
	for _, p := range tx.participants {
		for _, table := range p.Wrote {
			if at := nextOwner(table); decider != nil && at != nil && at != decider && at.Last().Valid() {
				wrote[at] = append(wrote[at], table)
			}
		}
	}
	for at, tables := range wrote {
		if !tx.cluster.committer.HasMarked(at, tables, decider) {
			contain.Go(func() { tx.cluster.committer.Mark(tx.cluster.life, at, tables, decider) })
		}
	}
}
