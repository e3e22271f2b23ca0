package join

import (
	"fmt"
	"regexp"
	"slices"

	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/catalog"
)

// The extension moddatetime stores microseconds whatever its column's precision, and PostgreSQL passes them on to any column
// that is declared alike. Such times exist only in the first store: see 26_time_moddatetime.sql.

var coarseTime = regexp.MustCompile(`^timestamp\([0-5]\) with(out)? time zone$`)

func hasPrecision(c *catalog.Column) bool { return coarseTime.MatchString(c.Type) }

// isStamped says whether moddatetime stores more than a column's precision in it, in the table or one of its children.
func isStamped(table *catalog.Relation, c *catalog.Column) bool {
	stamps := func(t *catalog.Trigger) bool {
		return t.Function.Extension == "moddatetime" && t.Arguments == c.Name+","
	}
	return hasPrecision(c) && (slices.ContainsFunc(table.Triggers, stamps) ||
		slices.ContainsFunc(table.Children, func(child *catalog.Relation) bool { return isStamped(child, c) }))
}

func (c *compiler) hasUnroundedTimes() bool {
	return c.catalog.FunctionsNamed("moddatetime") != nil && slices.ContainsFunc(c.catalog.Relations, func(table *catalog.Relation) bool {
		return slices.ContainsFunc(table.Columns, func(col *catalog.Column) bool { return isStamped(table, col) })
	})
}

// unrounded gives an element its column's precision without applying it, as only a list of a function's columns does.
func unrounded(c *catalog.Column, element string) string {
	return fmt.Sprintf("(SELECT at FROM pg_catalog.unnest(ARRAY[ROW(%s::pg_catalog.%s)]) exact (at %s))", element, carriers[c.TypeOID].name, c.Type)
}

// refuseUnroundedWrite keeps such times out of other stores' columns that are declared alike, where the next copy would round them.
func (c *compiler) refuseUnroundedWrite(s *scan) {
	if !s.unrounded || s.live || c.tree.GetDeleteStmt() != nil {
		return
	}
	for _, col := range s.carried() {
		couldKeep := func(target *catalog.Relation) bool {
			return target.Group != s.real().Group && slices.ContainsFunc(target.Columns, func(other *catalog.Column) bool { return base(other).Type == col.Type })
		}
		if isStamped(s.real(), col) && slices.ContainsFunc(c.Statement.Writes, couldKeep) {
			c.fail(refusal(unsupported.TimeInDDL, "Give the column no precision.",
				"a write that spans stores cannot read column %s of %s, which has a precision and is stamped by moddatetime", col.Quoted, s.real()))
		}
	}
}
