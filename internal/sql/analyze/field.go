package analyze

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

const firstUserOID = 16384

// fieldCall follows the functions that row.name or (value).name may call. Value is nil for the first form.
func (a *analysis) fieldCall(s scope, name string, value *pg.Node) {
	for _, f := range a.catalog.Functions(s.path, "", name) {
		switch {
		case f.Builtin && value.GetColumnRef() == nil && value != nil:
			a.function(s, f)
			a.argument(s, name, value)
			a.stateInCall(s, name, value)
		case a.isField(s, f, value):
			a.function(s, f)
		}
	}
}

func (a *analysis) isField(s scope, f *catalog.Function, value *pg.Node) bool {
	return !f.Builtin && f.Arguments != "" && (value != nil || a.takesRow(s, f))
}

// CalledUnseen returns the application's functions that a statement's own text may call as a field, or by a cast.
func (c *Cache) CalledUnseen(tree *pg.Node, p *Plan) (all []*catalog.Function) {
	a, s := newAnalysis(c, p.Path), scope{path: p.Path}
	field := func(name string, value *pg.Node) {
		for _, f := range c.catalog.Functions(p.Path, "", name) {
			if a.isField(s, f, value) {
				all = append(all, f)
			}
		}
	}
	var targets []string
	Walk(tree, func(m message) bool {
		switch n := m.(type) {
		case *pg.ColumnRef:
			if _, name := SplitName(n.Fields); len(n.Fields) > 1 {
				field(name, nil)
			}
		case *pg.A_Indirection:
			for _, step := range n.Indirection {
				field(step.GetString_().GetSval(), n.Arg)
			}
		case *pg.TypeCast:
			_, name := SplitName(n.TypeName.GetNames())
			targets = append(targets, name)
		}
		return true
	})
	for _, f := range c.catalog.Operators(catalog.Conversions) {
		from := firstArgument.FindStringSubmatch(f.Arguments)
		if targets == nil || from == nil || f.Builtin {
			continue
		}
		named := strings.Contains(f.Result, " ") || slices.Contains(targets, cmp.Or(parsedNames[f.Result], typeName(f.Result)))
		if named && (hasOwnType(p.Reads, typeName(from[1])) || slices.Contains(scalarTypes, from[1])) { // one of the two types is the application's
			all = append(all, f)
		}
	}
	return all
}

// parsedNames are the parser's for the built-in types that the catalog spells in one other word.
var parsedNames = map[string]string{"smallint": "int2", "integer": "int4", "bigint": "int8", "real": "float4", "boolean": "bool", "character": "bpchar"}

func typeName(written string) string {
	parts := append([]string{""}, catalog.SplitName(written)...)
	return parts[len(parts)-1]
}

// hasOwnType says whether one of the application's types is that of some table's rows or columns.
func hasOwnType(tables []*catalog.Relation, name string) bool {
	return slices.ContainsFunc(tables, func(r *catalog.Relation) bool {
		return r.Name == name || slices.ContainsFunc(r.Columns, func(c *catalog.Column) bool { return c.TypeOID >= firstUserOID && typeName(c.Type) == name })
	})
}

var (
	firstArgument = regexp.MustCompile(`^(?:(?:IN|INOUT) )?(?:(?:"[^"]*"|\w+) )??((?:"[^"]*"|[\w.])+)(?:$|,| DEFAULT )`)
	scalarTypes   = []string{"integer", "bigint", "smallint", "text", "numeric", "boolean", "uuid", "date", "jsonb", "json"}
)

// takesRow says whether a function could be called on a row that has no column of its name.
func (a *analysis) takesRow(s scope, f *catalog.Function) bool {
	m := firstArgument.FindStringSubmatch(f.Arguments)
	if m == nil || slices.Contains(scalarTypes, m[1]) {
		return false
	}
	parts := append([]string{""}, catalog.SplitName(m[1])...)
	table := a.catalog.Lookup(s.path, parts[len(parts)-2], parts[len(parts)-1])
	return table == nil || table.Column(f.Name) == nil
}
