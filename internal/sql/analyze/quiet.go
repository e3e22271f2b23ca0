package analyze

import (
	"slices"

	"cleave/internal/sql/catalog"
)

// NotifiesBeside says whether a statement that notifies may do so in a table's store. It does not if only a quiet cascade reaches that.
func (p *Plan) NotifiesBeside(table *catalog.Relation) bool { return !slices.Contains(p.quiet, table) }

func (a *analysis) findQuietCascades() {
	p := a.plan
	for i := 0; p.Notifies && i < len(p.Actions); i++ {
		table := p.Actions[i].Table
		written := p.MayInsert(table) || slices.ContainsFunc(p.Changes, func(c Change) bool { return c.Table.Root == table })
		notifies := slices.ContainsFunc(table.Triggers, func(t *catalog.Trigger) bool {
			does := a.cache.Routine(t.Function, p.Path)
			return does.Notifies || does.Opaque
		})
		if !written && !notifies && !table.HasRules && table.Children == nil {
			add(&p.quiet, table)
		}
	}
}
