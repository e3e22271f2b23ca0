package analyze

import (
	"slices"

	"cleave/internal/sql/catalog"
)

// NotifiesBeside says whether a statement that notifies may do so in a table's store. It does not if only a quiet cascade reaches that,
// or if only the triggers of other tables notify.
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

func (a *analysis) notifies() {
	a.plan.Notifies = true
	add(&a.notifiers, a.firing)
}

// findQuietTables is for notifications from triggers that are sure to run in their tables' stores, since they use no other table.
func (a *analysis) findQuietTables() {
	p := a.plan
	strays := func(table *catalog.Relation) bool {
		return table == nil || !table.HasRows() || slices.ContainsFunc(table.Triggers, func(t *catalog.Trigger) bool {
			does := a.cache.Routine(t.Function, p.Path)
			return t.Function.Schema != "cleave" && (does.Opaque || len(does.Reads)+len(does.Writes)+len(does.Locks)+len(does.Sequences) > 0)
		})
	}
	if a.notifiers == nil || slices.ContainsFunc(a.notifiers, strays) {
		return
	}
	for _, table := range slices.Concat(p.Writes, p.Locks, p.Reads) {
		if !slices.ContainsFunc(a.notifiers, func(notifier *catalog.Relation) bool { return notifier.Root == table }) {
			add(&p.quiet, table)
		}
	}
}
