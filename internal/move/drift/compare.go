package drift

import (
	"fmt"
	"maps"
	"slices"

	"cleave/internal/sql/catalog"
)

// compare returns how the first store's relations differ in another store. Of those that it does not own, only the columns matter.
func compare(first, other *catalog.Catalog, rewritten []string, retyped map[uint32]string, owns func(group int) bool) (found []catalog.Drift) {
	for _, ours := range first.Relations {
		if ours.Kind == catalog.Sequence {
			continue
		}
		d, theirs := catalog.Drift{OID: ours.OID}, other.Lookup(nil, ours.Schema, ours.Name)
		if theirs == nil {
			theirs = &catalog.Relation{}
		}
		d.RowType = !slices.EqualFunc(ours.Columns, theirs.Columns, func(a, b *catalog.Column) bool { return a.Name == b.Name && typeOf(a) == typeOf(b) })
		if uses(ours, owns) {
			d.Columns = changedColumns(ours, theirs)
			d.Order = !slices.Equal(columnsAlsoIn(ours, theirs), columnsAlsoIn(theirs, ours))
			d.Rows = slices.Contains(rewritten, ours.Qualified) || !slices.Equal(sourcesOf(ours), sourcesOf(theirs)) ||
				slices.ContainsFunc(keysOf(ours), func(key string) bool { return !slices.Contains(keysOf(theirs), key) })
			d.Code = !slices.Equal(codeOf(ours), codeOf(theirs))
		}
		for _, c := range ours.Columns { // in whichever store, since rows are carried to it as its own types
			if retyped[c.TypeOID] != "" {
				d.Columns, d.RowType = append(d.Columns, c.Name), true
			}
		}
		if d.RowType || d.Columns != nil || d.Rows || d.Code {
			found = append(found, d)
		}
	}
	return found
}

// uses says whether a store owns a table, or one that a view reads.
func uses(r *catalog.Relation, owns func(group int) bool) bool {
	if r.Kind != catalog.View {
		return owns(r.Group)
	}
	return slices.ContainsFunc(r.Query.Reads, func(base *catalog.Relation) bool { return base.Kind != catalog.View && owns(base.Group) })
}

func typeOf(c *catalog.Column) string { return c.Type + " " + c.Collation }

func changedColumns(ours, theirs *catalog.Relation) []string {
	changed := map[string]bool{}
	for _, c := range slices.Concat(ours.Columns, theirs.Columns) {
		a, b := ours.Column(c.Name), theirs.Column(c.Name)
		if a == nil || b == nil || typeOf(a) != typeOf(b) || a.NotNull && !b.NotNull {
			changed[c.Name] = true
		}
	}
	return slices.Sorted(maps.Keys(changed))
}

func columnsAlsoIn(r, other *catalog.Relation) (names []string) {
	for _, c := range r.Columns {
		if other.Column(c.Name) != nil {
			names = append(names, c.Name)
		}
	}
	return names
}

// keysOf describes the unique keys by which routers find rows.
func keysOf(r *catalog.Relation) (keys []string) {
	for _, key := range r.UniqueKeys {
		if key.Plain {
			var columns []string
			for _, c := range key.Columns {
				columns = append(columns, c.Quoted+" "+typeOf(c))
			}
			keys = append(keys, fmt.Sprint(key.Primary, key.Deferrable, columns))
		}
	}
	return keys
}

// sourcesOf describes what a read of a relation reaches.
func sourcesOf(r *catalog.Relation) []string {
	facts := []string{fmt.Sprint(r.Kind, r.RowSecurity, r.SecurityInvoker, r.SecurityBarrier), namesIn(r, r.Query), namesIn(r, r.Policies)}
	for i := 0; i < len(r.Children) && r.Kind == catalog.Table; i++ {
		facts = append(facts, r.Children[i].Qualified)
	}
	slices.Sort(facts)
	return facts
}

// codeOf describes what a write runs besides.
func codeOf(r *catalog.Relation) []string {
	facts := []string{fmt.Sprint(r.RuleEvents, r.RuleSelects, namesIn(r, r.Rules))}
	note := func(d catalog.Dependencies) {
		if names := namesIn(r, d); names != "[]" {
			facts = append(facts, names)
		}
	}
	for _, c := range r.Columns {
		if c.Default != nil {
			note(*c.Default)
		}
	}
	for _, check := range r.Checks {
		note(check.Uses)
	}
	for _, t := range r.Triggers {
		facts = append(facts, fmt.Sprint(t.Events, len(t.Columns), t.Row, t.Before, t.Deferrable, namesIn(r, catalog.Dependencies{Functions: []*catalog.Function{t.Function}})))
		note(t.When)
	}
	for _, key := range slices.Concat(r.ForeignKeys, r.ReferencedBy) {
		facts = append(facts, fmt.Sprint(key.Child, key.Parent, key.OnDelete, key.OnUpdate, key.Deferrable, key.Deferred))
	}
	slices.Sort(facts)
	return facts
}

// namesIn leaves out what differs between stores by design: PostgreSQL's functions, those of cleave's that stand in for them, and
// the relation itself, which a view's query names only before version 16.
func namesIn(of *catalog.Relation, d catalog.Dependencies) string {
	var names []string
	for _, r := range slices.Concat(d.Reads, d.Locks, d.Writes, d.Sequences) {
		if r != of {
			names = append(names, r.Qualified)
		}
	}
	for _, f := range d.Functions {
		if f != nil && !f.Builtin && f.Schema != "cleave" {
			names = append(names, f.Schema+"."+f.Name+"()")
		}
	}
	slices.Sort(names)
	return fmt.Sprint(slices.Compact(names))
}
