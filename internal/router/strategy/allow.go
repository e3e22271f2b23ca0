package strategy

import (
	"slices"
	"strings"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// The traits that each shortcut allows.
const (
	// harmless traits leave nothing behind, and need nothing of the router.
	harmless = analyze.TriggerDepth | analyze.TimeInWords | analyze.TimeParses | analyze.TimeClock | analyze.TimeOfStatement
	// timed ones need only the transaction's time, which the statement is given before it is sent.
	timed   = analyze.TimeInText | analyze.TimeInDefaults | analyze.TimeStored | analyze.TimeSpells | analyze.TimeInKeyword
	writing = analyze.MayWrite | analyze.Blind | analyze.Notes | analyze.Sequences

	// A statement that goes along with another gets nothing from the router but a connection.
	pipelinedRead  = harmless | analyze.Catches
	pipelinedWrite = harmless | timed | writing

	// These may have to run twice, and wait for no barrier the first time.
	optimistic = harmless | timed | analyze.TimeOwn | analyze.Catches | analyze.Settings | analyze.SystemCatalog | analyze.BackendPID
	ahead      = harmless | timed | writing | analyze.TimeOwn | analyze.Catches | analyze.Settings | analyze.Notifies | analyze.BackendPID
	held       = harmless | timed | analyze.MayWrite | analyze.Notes | analyze.TimeOwn | analyze.Locks

	// A statement that overtakes deferred ones must show all that it could learn of them, or do to them.
	transparent = harmless | timed | writing | analyze.TimeOwn | analyze.TimeCascades | analyze.Locks | analyze.Settings | analyze.Catches |
		analyze.Notifies | analyze.LastValue | analyze.RuleSelects | analyze.BackendPID

	// A statement that is a whole transaction and goes in one pipeline must leave nothing behind, and may have to run twice.
	alone = optimistic | analyze.Named | analyze.LastValue | analyze.Private | analyze.Consults
)

// OnlyReads says whether a statement that is a whole transaction needs no commit. PostgreSQL refuses such a LOCK.
func OnlyReads(p *analyze.Plan) bool {
	return p.Kind == analyze.Lock || len(p.Writes) == 0 && p.Only(alone) && !p.State.Nextval && !p.State.SetsSequences && !p.State.WritesInCast
}

// LeavesNothing says whether a read may run again with no rollback between.
func LeavesNothing(p *analyze.Plan) bool {
	return p.Kind == analyze.Select && p.Only(optimistic) && !p.State.Any()
}

// PlainRead says whether a statement reads one table, and needs nothing from the router but a connection.
func PlainRead(p *analyze.Plan) bool {
	return p != nil && p.Kind == analyze.Select && len(p.Reads) == 1 && len(p.Rereads) == 0 && p.Only(pipelinedRead) && !p.State.Any()
}

// PlainJoin says whether a statement that is a whole transaction reads tables, and needs nothing but their snapshots and a time.
func PlainJoin(p *analyze.Plan) bool {
	return p.Kind == analyze.Select && len(p.Rereads) == 0 && p.Only(pipelinedRead|analyze.TimeInText) && !p.State.Any() && !p.State.AsksServer && !p.State.AsksSetting
}

// RelatesTables says whether a statement may show or store a row of one table along with a row of another.
func RelatesTables(p *analyze.Plan) bool {
	other := func(rel *catalog.Relation) bool { return rel != p.Reads[0] }
	return p.Opaque || len(p.Reads) > 1 || len(p.Reads) == 1 && (slices.ContainsFunc(p.Writes, other) || len(p.Writes) > 0 && len(p.Writes[0].ForeignKeys) > 0)
}

// SameForAll says whether such a read gives equal answers when it runs twice at one moment. No plan shows a view's built-in functions.
func SameForAll(p *analyze.Plan) bool {
	return !p.State.Volatile && !p.State.Calls && len(p.Stored) == 0
}

// PlainWrite says whether a statement writes one table, reads no other, and leaves nothing to the router but new children.
func PlainWrite(p *analyze.Plan) bool {
	if p == nil || p.Kind < analyze.Insert || p.Kind > analyze.Delete || len(p.Writes) != 1 || !p.Only(pipelinedWrite) {
		return false
	}
	table, state := p.Writes[0], p.State
	state.Nextval = false
	return !state.Any() && (p.Blind || ReturnsNothing(p)) && !HasDeferrableTrigger(table) && !slices.ContainsFunc(p.Changes, removesParents) &&
		!slices.ContainsFunc(p.Reads, func(rel *catalog.Relation) bool { return rel != table }) &&
		!slices.ContainsFunc(p.Sequences, func(rel *catalog.Relation) bool { return rel.Group != table.Group })
}

// Transparent says whether a statement's tables tell which of its transaction's deferred statements must run before it.
func Transparent(p *analyze.Plan) bool {
	if p.Kind == analyze.Notify {
		return p.Only(transparent | analyze.Named)
	}
	return p.Kind >= analyze.Select && p.Kind <= analyze.Merge && p.Only(transparent)
}

// ReturnsNothing says whether a statement is a write without rows, to which a row limit makes no difference.
func ReturnsNothing(p *analyze.Plan) bool {
	return p.Kind != analyze.Select && !strings.Contains(strings.ToLower(p.Shape), "returning")
}

func removesParents(change analyze.Change) bool {
	return slices.ContainsFunc(change.Table.ReferencedBy, func(key *catalog.ForeignKey) bool {
		return key.StandIn && (change.Deleted || slices.ContainsFunc(key.ParentColumns, func(c *catalog.Column) bool {
			return c.Generated || slices.Contains(change.Columns, c)
		}))
	})
}

// HasDeferrableTrigger says whether a write of the table can fire a trigger at the commit.
func HasDeferrableTrigger(rel *catalog.Relation) bool {
	return slices.ContainsFunc(rel.Triggers, func(t *catalog.Trigger) bool { return t.Deferrable }) ||
		slices.ContainsFunc(rel.Children, HasDeferrableTrigger)
}

// HasDeferrable is also true of a table with a deferrable key.
func HasDeferrable(rel *catalog.Relation) bool {
	return AnyDeferrable(rel, func(string, bool) bool { return true })
}

// AnyDeferrable tests those triggers and keys, by their names and whether they begin as deferred.
func AnyDeferrable(rel *catalog.Relation, is func(name string, deferred bool) bool) bool {
	isKey := func(key *catalog.ForeignKey) bool { return key.Deferrable && is(key.Name, key.Deferred) }
	return slices.ContainsFunc(rel.Triggers, func(t *catalog.Trigger) bool { return t.Deferrable && is(t.Name, t.Deferred) }) ||
		slices.ContainsFunc(rel.UniqueKeys, func(key *catalog.UniqueKey) bool { return key.Deferrable && is(key.Name, key.Deferred) }) ||
		slices.ContainsFunc(rel.ForeignKeys, isKey) || slices.ContainsFunc(rel.ReferencedBy, isKey) ||
		slices.ContainsFunc(rel.Children, func(child *catalog.Relation) bool { return AnyDeferrable(child, is) })
}

// MayDeferTriggers is also true of a table whose triggers may differ between stores.
func MayDeferTriggers(rel *catalog.Relation) bool {
	return rel.Drift != nil || HasDeferrableTrigger(rel)
}
