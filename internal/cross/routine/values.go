package routine

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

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

// noteDomains notes whether a query may give a record of no named type a domain's value, which PostgreSQL reports as one of its base type.
func (w *writer) noteDomains(tree *pg.Node) {
	var domains []string
	for _, n := range analyze.Find[*pg.RangeVar](tree) {
		table := w.catalog.Lookup(w.path, n.Schemaname, n.Relname)
		if _, transition := w.transitionOf(n); transition {
			table = w.trigger.Table
		}
		for i := 0; table != nil && i < len(table.Columns); i++ {
			if table.Columns[i].Domain {
				domains = append(domains, table.Columns[i].Name, "")
			}
		}
	}
	for _, target := range analyze.Find[*pg.ResTarget](tree) {
		for _, ref := range analyze.Find[*pg.ColumnRef](target) {
			w.losesDomain = w.losesDomain || slices.Contains(domains, ref.Fields[len(ref.Fields)-1].GetString_().GetSval()) // "" for a star
		}
	}
}

// noteTargets notes whether the variables that have just been read, from a token on, include a field of such a record.
func (w *writer) noteTargets(from int) {
	for i := from; i < w.at; i++ {
		w.setsField = w.setsField || w.scope[w.tokens[i].Text].record && w.joined(i+1, 1) == "."
	}
}

// keepsDomains fails if the function could tell such a field from one of its domain.
func (w *writer) keepsDomains() {
	tells := func(t analyze.Token) bool {
		overloads := w.catalog.Functions(w.path, "", t.Text)
		return t.Text == "pg_typeof" || len(overloads) > 1 && slices.ContainsFunc(overloads, func(f *catalog.Function) bool { return !f.Builtin })
	}
	if w.losesDomain && (w.setsField || slices.ContainsFunc(w.tokens, tells)) {
		w.fail("reads a domain's column into a variable of type record, and may depend on a field's type. Give the variable a named type")
	}
}
