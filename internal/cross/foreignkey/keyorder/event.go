// Package keyorder decides in which order a router serves the foreign keys that one statement sets off, and whether
// PostgreSQL's order could have had another outcome.
//
// PostgreSQL keeps one queue for the statement. The keys of the statement's own rows make the first round, row by row.
// The rows that their actions change join the end of the queue, and make the next round. But a store runs all the rounds of
// its own keys before a router hears of any other. That is harmless unless two keys meet on the same rows.
package keyorder

import (
	"slices"

	"cleave/internal/sql/catalog"
)

// Cause is what sets a key off.
type Cause int

// The causes.
const (
	ParentDeleted Cause = iota
	ParentUpdated
	ChildWritten
)

// Event is one of a key's triggers.
type Event struct {
	Key   *catalog.ForeignKey
	Cause Cause
}

// Action returns what the event does to the children.
func (e Event) Action() catalog.Action {
	switch e.Cause {
	case ParentDeleted:
		return e.Key.OnDelete
	case ParentUpdated:
		return e.Key.OnUpdate
	default:
		return catalog.NoAction
	}
}

func (e Event) is(other Event) bool { return e.Key.OID == other.Key.OID && e.Cause == other.Cause }

func (e Event) deletes() bool { return e.Cause == ParentDeleted && e.Action() == catalog.Cascade }

// Acts says whether the event changes children, or else only checks them.
func (e Event) Acts() bool { return e.Action() != catalog.NoAction && e.Action() != catalog.Restrict }

// sets returns the children's columns that the event updates.
func (e Event) sets() []*catalog.Column {
	switch {
	case !e.Acts() || e.deletes():
		return nil
	case e.Cause == ParentDeleted && len(e.Key.DeleteSets) > 0:
		return e.Key.DeleteSets
	}
	return e.Key.ChildColumns
}

// changes says whether the event can alter or take away these columns of a table's rows.
func (e Event) changes(table *catalog.Relation, columns []*catalog.Column) bool {
	return e.Key.Child.Root.OID == table.Root.OID && (e.deletes() || overlap(e.sets(), columns))
}

func overlap(written, read []*catalog.Column) bool {
	return slices.ContainsFunc(written, func(w *catalog.Column) bool {
		return slices.ContainsFunc(read, func(r *catalog.Column) bool { return r.Name == w.Name || r.Generated })
	})
}

// family returns a table with all of its partitions.
func family(table *catalog.Relation) []*catalog.Relation {
	tables := []*catalog.Relation{table.Root}
	for i := 0; i < len(tables); i++ {
		tables = append(tables, tables[i].Children...)
	}
	return tables
}

// causedBy returns the events of a delete from a table, or of an update of some of its columns.
func causedBy(table *catalog.Relation, deleted bool, columns []*catalog.Column, toNull bool) (events []Event) {
	for _, t := range family(table) {
		for _, key := range t.ReferencedBy {
			if deleted {
				events = append(events, Event{key, ParentDeleted})
			} else if overlap(columns, key.ParentColumns) {
				events = append(events, Event{key, ParentUpdated})
			}
		}
		for _, key := range t.ForeignKeys {
			if overlap(columns, key.ChildColumns) && (!toNull || key.MatchFull) {
				events = append(events, Event{key, ChildWritten})
			}
		}
	}
	return events
}

func (e Event) next() []Event {
	if !e.Acts() {
		return nil
	}
	return causedBy(e.Key.Child, e.deletes(), e.sets(), e.Action() == catalog.SetNull)
}

// mayFail says whether the event itself can find a violation.
func (e Event) mayFail() bool {
	sets := e.sets()
	if !e.Acts() || e.Action() == catalog.SetDefault {
		return true
	}
	toNull := e.Action() == catalog.SetNull
	return slices.ContainsFunc(sets, func(c *catalog.Column) bool { return c.NotNull || c.Domain }) ||
		slices.ContainsFunc(family(e.Key.Child), func(t *catalog.Relation) bool {
			return slices.ContainsFunc(t.Checks, func(c *catalog.Check) bool { return overlap(sets, c.Columns) }) ||
				!toNull && slices.ContainsFunc(t.UniqueKeys, func(u *catalog.UniqueKey) bool { return overlap(sets, u.Columns) })
		})
}

// repairs says whether a can take away a violation that b would find.
func repairs(a, b Event) bool {
	suppliesParent := !b.Acts() && b.Action() != catalog.Restrict && !a.deletes() && a.changes(b.Key.Parent, b.Key.ParentColumns)
	return !a.is(b) && (suppliesParent || a.changes(b.Key.Child, b.Key.ChildColumns)) && b.mayFail()
}

// breaks says whether a can take away the parent that b looks for.
func breaks(a, b Event) bool {
	return b.Cause == ChildWritten && a.changes(b.Key.Parent, b.Key.ParentColumns)
}

// clash says whether two actions can leave different rows, or fire different triggers, depending on which is first.
func clash(a, b Event) bool {
	if !a.Acts() || !b.Acts() || a.is(b) || a.Key.Child.Root.OID != b.Key.Child.Root.OID || a.deletes() && b.deletes() {
		return false
	}
	if overlap(a.sets(), b.Key.ChildColumns) || overlap(b.sets(), a.Key.ChildColumns) {
		return true
	}
	return a.isNoticed() && (b.isNoticed() || b.deletes()) || b.isNoticed() && a.deletes()
}

// isNoticed says whether the event is an update that a trigger, or another key's children, can hear of.
func (e Event) isNoticed() bool {
	sets := e.sets()
	return len(sets) > 0 && slices.ContainsFunc(family(e.Key.Child), func(t *catalog.Relation) bool {
		return slices.ContainsFunc(t.ReferencedBy, func(k *catalog.ForeignKey) bool { return overlap(sets, k.ParentColumns) }) ||
			slices.ContainsFunc(t.Triggers, func(tr *catalog.Trigger) bool { return tr.Row && !tr.Before && tr.Events&catalog.Update != 0 })
	})
}

// spoils says whether a statement can succeed wrongly if a runs before b, and PostgreSQL runs it after.
func spoils(a, b Event) bool { return repairs(a, b) || clash(a, b) || breaks(b, a) }

// Meet says whether the order of two events can matter.
func Meet(a, b Event) bool { return spoils(a, b) || spoils(b, a) }
