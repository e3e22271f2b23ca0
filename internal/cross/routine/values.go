package routine

import (
	"regexp"
	"strings"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Values pass between a copy and its calls as text and a type's name. What that would change is refused here.

// inexact matches the types whose text would not read back as the same value in another statement.
var inexact = regexp.MustCompile(`(^|[."])(xml|tsquery|seg|record|refcursor|unknown|any(element|array|nonarray|enum|range|multirange|compatible\w*))"?(\[\])?$`)

// carries fails if a table's values would change on their way through a variable.
func (w *writer) carries(table *catalog.Relation) {
	for _, c := range table.Columns {
		if c.Collation != "" || inexact.MatchString(c.Type) || c.Base != nil && (c.Base.Collation != "" || inexact.MatchString(c.Base.Type)) {
			w.fail("uses %s, whose column %s has a collation, or a type whose text may read back as another value", table, c.Quoted)
		}
	}
	w.carriesType(table.Name)
}

func (w *writer) carriesType(name string) {
	if w.catalog.QuirksOf(name)&(catalog.Unvalidated|catalog.Collated) != 0 {
		w.fail("uses %s, which has a type with a collation, or a domain with a NOT VALID constraint", name)
	}
}

// carriesDeclared is carries for a variable's type, which may be that of a table's rows or of a column.
func (w *writer) carriesDeclared(sqlType string) {
	var schema string
	for _, t := range analyze.Tokens(sqlType) {
		if !t.Name {
			continue
		}
		if table := w.catalog.Lookup(w.path, schema, t.Text); table != nil {
			w.carries(table)
		}
		w.carriesType(t.Text)
		schema = t.Text
	}
}

// quirksOf returns those of a type that is given as SQL.
func quirksOf(c *catalog.Catalog, sqlType string) catalog.Quirks {
	parts := catalog.SplitName(strings.TrimSuffix(sqlType, "[]"))
	if len(parts) == 0 {
		return 0
	}
	return c.QuirksOf(parts[len(parts)-1])
}
