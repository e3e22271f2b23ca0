package routine

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Values pass between a copy and its calls as text and a type's name. Only the types that come through unchanged may.

// unfit says why a type's values may not, if so. It is given as SQL. The catalog has the list.
func unfit(c *catalog.Catalog, sqlType string) error {
	switch quirks := quirksOf(c, sqlType); {
	case quirks&catalog.Unlisted != 0:
		return fmt.Errorf("passes a value of type %s, whose text is not known to read back the same", sqlType)
	case quirks&catalog.Recast != 0:
		return fmt.Errorf("passes a value of type %s, which has a cast of its own from varchar", sqlType)
	}
	return nil
}

func (w *writer) passes(sqlType string) {
	if err := unfit(w.catalog, sqlType); err != nil {
		w.fail("%v", err)
	}
}

// carries fails if a variable would not keep the collation of a table's values.
func (w *writer) carries(table *catalog.Relation) {
	for _, c := range table.Columns {
		if c.Collation != "" || c.Base != nil && c.Base.Collation != "" {
			w.fail("uses %s, whose column %s has a collation", table, c.Quoted)
		}
	}
	w.carriesType(table.Name)
}

// passesRows is for a trigger's table. Its rows pass whole, but a column that the function never looks at cannot show a change.
func (w *writer) passesRows(table *catalog.Relation, tokens []analyze.Token) {
	is := func(i int, text string) bool { return 0 <= i && i < len(tokens) && tokens[i].Text == text }
	w.wholeRows = w.trigger.Before || w.trigger.Transitions
	for i, t := range tokens {
		switch {
		case !t.Name || t.Text != "old" && t.Text != "new":
		case is(i+1, ".") && i+2 < len(tokens) && tokens[i+2].Name:
			w.fields = append(w.fields, tokens[i+2].Text)
		case !is(i-1, "return") || !is(i+1, ";"):
			w.wholeRows = true
		}
	}
	if w.carries(table); w.wholeRows || quirksOf(w.catalog, table.Qualified)&catalog.Recast != 0 {
		w.passes(table.Qualified)
	}
	for _, c := range table.Columns {
		if slices.Contains(w.fields, c.Name) {
			w.passes(c.Type)
		}
	}
}

// A row's text has no system column. So a variable has one only if it is a record, and all that fills it selects that by name.

func (w *writer) noteSystemColumns(tree *pg.Node) {
	for _, ref := range analyze.Find[*pg.ColumnRef](tree) {
		row, name := analyze.SplitName(ref.Fields)
		if v, known := w.scope[row]; known && !v.label && slices.Contains([]string{"ctid", "tableoid", "xmin", "xmax", "cmin", "cmax"}, name) {
			w.systemColumns = append(w.systemColumns, systemColumn{row, v.sample, name})
		}
	}
}

type systemColumn struct{ variable, sample, name string }

// filling is a statement's results that go to a record. An assignment has none.
type filling struct {
	sample  string
	results []*pg.Node
}

func (w *writer) refuseSystemColumns() {
	for _, c := range w.systemColumns {
		selects := func(target *pg.Node) bool {
			return cmp.Or(target.GetResTarget().Name, resultName(target.GetResTarget().Val)) == c.name
		}
		fillings := slices.DeleteFunc(slices.Clone(w.fillings), func(f filling) bool { return f.sample != c.sample })
		if len(fillings) == 0 || slices.ContainsFunc(fillings, func(f filling) bool { return !slices.ContainsFunc(f.results, selects) }) {
			w.fail("uses the system column %s.%s", c.variable, c.name)
		}
	}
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

var modifier = regexp.MustCompile(`\([^"]*\)([^"]*)$`)

// nameOf returns the parts of a type's name, or its items' if it is an array. It is given as SQL.
func nameOf(sqlType string) []string {
	if sqlType = strings.TrimSuffix(sqlType, "[]"); strings.Contains(sqlType, "(") {
		sqlType = modifier.ReplaceAllString(sqlType, "$1")
	}
	return catalog.SplitName(sqlType)
}

func quirksOf(c *catalog.Catalog, sqlType string) catalog.Quirks {
	parts := nameOf(sqlType)
	if len(parts) == 0 {
		return 0
	}
	name := parts[len(parts)-1]
	if !strings.HasSuffix(sqlType, "[]") {
		return c.QuirksOf(name)
	}
	return c.QuirksOf(name) | (c.QuirksOf("_"+name)|c.QuirksOf(name+"[]"))&catalog.Recast // a cast can be the array's own
}

// schemaOf returns "" for a built-in type.
func schemaOf(sqlType string) string {
	if parts := nameOf(sqlType); len(parts) == 2 && parts[0] != "pg_catalog" {
		return parts[0]
	}
	return ""
}
