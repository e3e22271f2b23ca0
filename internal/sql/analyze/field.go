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
func (a *analysis) fieldCall(s scope, row, name string, value *pg.Node) {
	for _, f := range a.catalog.Functions(s.path, "", name) {
		switch {
		case f.Builtin && value.GetColumnRef() == nil && value != nil:
			a.function(s, f)
			a.argument(s, name, value)
			a.stateInCall(s, name, value)
		case a.isField(s, f, row, value):
			a.function(s, f)
		}
	}
}

func (a *analysis) isField(s scope, f *catalog.Function, row string, value *pg.Node) bool {
	return !f.Builtin && f.Arguments != "" && (value != nil || a.takesRow(s, f) && !a.hasColumn(s, row, f.Name))
}

// CalledUnseen returns the application's functions that a statement's own text may call as a field, or by a cast.
func (c *Cache) CalledUnseen(tree *pg.Node, p *Plan) (all []*catalog.Function) {
	a, s := newAnalysis(c, p.Path), scope{path: p.Path, within: tree}
	field := func(row, name string, value *pg.Node) {
		for _, f := range c.catalog.Functions(p.Path, "", name) {
			if a.isField(s, f, row, value) {
				all = append(all, f)
			}
		}
	}
	var targets []string
	Walk(tree, func(m message) bool {
		switch n := m.(type) {
		case *pg.ColumnRef:
			if row, name := SplitName(n.Fields); len(n.Fields) > 1 {
				field(row, name, nil)
			}
		case *pg.A_Indirection:
			for _, step := range n.Indirection {
				field("", step.GetString_().GetSval(), n.Arg)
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

// hasColumn says whether everything that the statement knows by the name row surely has a column, which then comes before any function.
func (a *analysis) hasColumn(s scope, row, column string) bool {
	items, having := 0, 0
	count := func(counter *int, is bool) {
		if is {
			*counter++
		}
	}
	Walk(s.within, func(m message) bool {
		switch n := m.(type) {
		case *pg.Alias: // of any kind of item
			count(&items, n.Aliasname == row)
		case *pg.FuncCall: // which may name its item in FROM
			_, name := SplitName(n.Funcname)
			count(&items, name == row)
		case *pg.RangeVar:
			count(&items, n.Alias == nil && n.Relname == row)
			count(&having, cmp.Or(n.Alias.GetAliasname(), n.Relname) == row && listsOr(n.Alias.GetColnames(), column, a.relationHas(s, n, column)))
		case *pg.RangeSubselect:
			count(&having, n.Alias.GetAliasname() == row && listsOr(n.Alias.GetColnames(), column, returns(n.Subquery, column)))
		case *pg.InsertStmt:
			count(&items, row == "excluded")
			count(&having, row == "excluded" && a.relationHas(s, n.Relation, column))
		}
		return true
	})
	if items == 0 {
		return s.records && (row == "new" || row == "old") // PL/pgSQL takes no field of its records for a call
	}
	return having == items
}

// listsOr says whether an item has a column, given its list of names for the first ones, and whether it had that column before.
func listsOr(names []*pg.Node, column string, had bool) bool {
	return had && names == nil || slices.ContainsFunc(names, func(n *pg.Node) bool { return n.GetString_().GetSval() == column })
}

// relationHas says whether whatever table, view or WITH query a name may mean has a column.
func (a *analysis) relationHas(s scope, n *pg.RangeVar, column string) bool {
	known := false
	for _, with := range Find[*pg.CommonTableExpr](s.within) {
		if n.Schemaname == "" && with.Ctename == n.Relname {
			if known = true; !listsOr(with.Aliascolnames, column, returns(with.Ctequery, column)) {
				return false
			}
		}
	}
	if table := a.catalog.Lookup(s.path, n.Schemaname, n.Relname); table != nil {
		return table.Column(column) != nil
	}
	return known
}

// returns says whether a statement names one of its results so.
func returns(tree *pg.Node, column string) bool {
	return slices.ContainsFunc(Results(tree), func(n *pg.Node) bool {
		_, name := SplitName(n.GetResTarget().GetVal().GetColumnRef().GetFields())
		return cmp.Or(n.GetResTarget().GetName(), name) == column
	})
}
