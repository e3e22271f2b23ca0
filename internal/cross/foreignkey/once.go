package foreignkey

import (
	"slices"

	"cleave/internal/cross/foreignkey/keyorder"
	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/catalog"
)

// PostgreSQL takes all that a statement and its keys do to a table for one statement: its statement triggers fire once, and a transition
// table has all the rows. Each of a router's actions is a statement of its own. So only one of those may reach such a trigger.

// seesStatement returns a trigger that can tell whether a table's rows are deleted, or else updated, by one statement or by several.
func seesStatement(table *catalog.Relation, deleted bool) *catalog.Trigger {
	event := catalog.Update
	if deleted {
		event = catalog.Delete
	}
	maySet := func(c *catalog.Column) bool {
		return c.Generated || slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool { return slices.Contains(key.ChildColumns, c) })
	}
	sees := func(t *catalog.Trigger) bool {
		return t.Events&event != 0 && (!t.Row || t.Transitions) && (deleted || len(t.Columns) == 0 || slices.ContainsFunc(t.Columns, maySet))
	}
	if i := slices.IndexFunc(table.Triggers, sees); i >= 0 {
		return table.Triggers[i]
	}
	return nil
}

// operation is a delete from a table, or an update.
type operation struct {
	table   *catalog.Relation
	deleted bool
}

func operationsOf(events []keyorder.Event) (all []operation) {
	for _, e := range events {
		if e.Acts() {
			all = append(all, operation{e.Key.Child, e.Cause == keyorder.ParentDeleted && e.Action() == catalog.Cascade})
		}
	}
	return all
}

// refuseIfSplit fails if a trigger can tell that one of a key's operations is also among those of another statement.
func refuseIfSplit(key *catalog.ForeignKey, own, others []operation) error {
	for _, op := range own {
		if t := seesStatement(op.table, op.deleted); t != nil && slices.Contains(others, op) {
			return refusal(unsupported.KeyOrder, "Change the children first, or put the key's tables in one group.",
				"trigger %q of %s fires for a whole statement, and foreign key %q between stores would change its rows in another", t.Name, op.table, key.Name)
		}
	}
	return nil
}

// SplitTrigger returns such a trigger that a delete from a table would reach in several statements, and its table.
func SplitTrigger(from *catalog.Relation, crosses func(*catalog.ForeignKey) bool) (*catalog.Trigger, *catalog.Relation) {
	type reach struct {
		operation
		by *catalog.ForeignKey // whose statement it is in; nil for the client's
	}
	all := []reach{{operation: operation{from, true}}}
	for i := 0; i < len(all); i++ { // it grows
		r := all[i]
		if t := seesStatement(r.table, r.deleted); t != nil && slices.ContainsFunc(all[:i], func(other reach) bool { return other.operation == r.operation }) {
			return t, r.table
		}
		for _, key := range r.table.ReferencedBy {
			next := reach{operation{key.Child, key.OnDelete == catalog.Cascade}, r.by}
			if crosses(key) {
				next.by = key
			}
			if r.deleted && changesChildren(key.OnDelete) && !slices.Contains(all, next) {
				all = append(all, next)
			}
		}
	}
	return nil, nil
}
