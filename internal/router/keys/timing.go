package keys

import (
	"slices"

	"cleave/internal/pg/unsupported"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A function's SET CONSTRAINTS holds only in its own store, and no store can be asked whether it ran. So its transaction
// may not write a table in another, if that would have made a difference there.

// hiddenTiming is such a command.
type hiddenTiming struct {
	at                  *store.Store
	name                string
	deferred, immediate bool
}

// MayConcernTiming is false for a statement that FollowTiming has no use for.
func MayConcernTiming(p *analyze.Plan) bool {
	return p.Kind != analyze.DDL && (p.HiddenTiming || p.Opaque || slices.ContainsFunc(p.Writes, strategy.HasDeferrable))
}

// FollowTiming comes before a statement.
func (k *Checker) FollowTiming(r *state.Request) error {
	if !state.RunsQuery(r) {
		return nil
	}
	tables, timings := r.Writes, slices.Concat(r.State.Timings, state.Passed(r, analyze.QuotedTimings))
	if r.Opaque || timings != nil {
		home, err := k.MainHome(r)
		if err != nil {
			return err
		}
		for _, t := range timings {
			if h := (hiddenTiming{home, t.Name, t.Deferred, t.Immediate}); !slices.Contains(k.hidden, h) {
				k.hidden = append(k.hidden, h)
			}
			k.Enforcer().MayHaveSet(t)
			writesLater := slices.ContainsFunc(k.timed, strategy.HasDeferrableTrigger)
			if err := k.refuseTiming(hiddenTiming{home, t.Name, t.Deferred && writesLater, t.Immediate}, k.timed); err != nil {
				return err
			}
		}
		if r.Opaque {
			tables = slices.DeleteFunc(slices.Clone(k.Tx.View.Catalog.Relations), func(rel *catalog.Relation) bool { return k.Tx.View.Place(rel.Group).Store != home })
		}
	}
	for _, table := range tables {
		if strategy.HasDeferrable(table) && !slices.Contains(k.timed, table) {
			k.timed = append(k.timed, table)
		}
	}
	for _, h := range k.hidden {
		if err := k.refuseTiming(h, tables); err != nil {
			return err
		}
	}
	return nil
}

func (k *Checker) refuseTiming(h hiddenTiming, tables []*catalog.Relation) error {
	differs := func(name string, deferred bool) bool {
		return (h.name == "" || h.name == name) && (h.immediate && deferred || h.deferred && !deferred || k.retimed && (h.immediate || h.deferred))
	}
	for _, table := range tables {
		if at := k.Tx.View.Place(table.Group).Store; at != h.at && strategy.AnyDeferrable(table, differs) {
			e := unsupported.SetConstraints.Errorf("SET CONSTRAINTS inside a function in store %s cannot reach %s, which is in another", h.at.Name, table)
			e.Hint = "Send SET CONSTRAINTS as a statement of its own."
			return e
		}
	}
	return nil
}

// Retimed says whether the transaction may have run SET CONSTRAINTS.
func (k *Checker) Retimed() bool { return k.retimed || len(k.hidden) > 0 }
