package analyze

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// joint is what may stand between two strings that are put together.
const joint = `('+(::\w+)?\s*(\|\|)?\s*'+)?`

var (
	quotedWriter   = regexp.MustCompile(`(?i)\bx` + joint + `m` + joint + `(i` + joint + `n|a` + joint + `x)\b|\bxm[ia]?('+\s*\|\||%s)|\bx%s.*'m(in|ax)'`)
	listsColumns   = regexp.MustCompile(`(?is)\battname\b.*\bpg_attribute\b`)
	picksColumns   = regexp.MustCompile(`(?i)\battnum\b|\batt(name|typid)\s*(=|in\b)`)
	quotedZeroTest = regexp.MustCompile(`(?i)\bxmax(::\w+)*\s*[=<>!]+\s*'*0\b`)
)

// QuotesXmin says whether a text that may become dynamic SQL speaks of xmin, or of xmax other than for a comparison with 0.
func QuotesXmin(text string) bool {
	return quotedWriter.MatchString(text) && quotedWriter.MatchString(quotedZeroTest.ReplaceAllString(text, ""))
}

// piecesXmin says whether a function's dynamic SQL may get that name from its strings, or from a list of all of a table's columns.
func (b *body) piecesXmin() bool {
	return slices.ContainsFunc(b.strings, QuotesXmin) || QuotesXmin(strings.Join(b.strings, "||")+"||") ||
		listsColumns.MatchString(b.source) && !picksColumns.MatchString(b.source)
}

// TablesNamedIn returns the tables whose names are words of some texts.
func TablesNamedIn(c *catalog.Catalog, texts ...string) []*catalog.Relation {
	if texts == nil {
		return nil
	}
	names := words.FindAllString(strings.ToLower(strings.Join(texts, " ")), -1)
	return slices.DeleteFunc(slices.Clone(c.Relations), func(r *catalog.Relation) bool {
		return r.System || !r.HasRows() || !slices.Contains(names, strings.ToLower(r.Name))
	})
}

// noteWriter is given each part of an expression after the whole.
func (a *analysis) noteWriter(s scope, m message) {
	if e, ok := m.(*pg.A_Expr); ok && !s.own && zeroTested(e).GetColumnRef() != nil {
		a.xmin.zeroTested = append(a.xmin.zeroTested, zeroTested(e).GetColumnRef())
	}
	l, name := &a.plan.State, fieldName(m)
	column, _ := m.(*pg.ColumnRef)
	l.RowVersion = l.RowVersion || s.own && name == "xmin"
	l.HidesXmin = l.HidesXmin || !s.own && (name == "xmin" || name == "xmax" && !slices.Contains(a.xmin.zeroTested, column))
}

// zeroTested returns what an expression compares with 0, if anything. So an upsert tells from xmax what it did.
func zeroTested(e *pg.A_Expr) *pg.Node {
	for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
		if c := uncast(sides[1]).GetAConst(); c.GetIval() != nil && c.GetIval().Ival == 0 || c.GetSval().GetSval() == "0" {
			return uncast(sides[0])
		}
	}
	return nil
}

// noteXmin works out whose xmin a statement may give away, and whether it tells its client the transaction's id.
func (a *analysis) noteXmin(tree *pg.Node) {
	l, p := &a.plan.State, a.plan
	l.ShowsID = l.UsesOwnID() && (p.Kind == Select || a.xmin.idInQuery && (len(Results(tree)) > 0 || tree.GetCallStmt() != nil))
	l.PassesText = a.xmin.passesText && a.xmin.takesText
	l.ComputesSQL = p.Opaque && (l.ComputesSQL || a.cache.MayLeadToXmin(a.xmin.dynamic) || a.cache.mayRunText(a.xmin.dynamic))
	if l.ComputesSQL && (p.Commits || p.Hold || p.Kind == DDL) { // a check of what it has scanned would come too late
		l.HidesXmin, a.xmin.quoted = true, a.xmin.dynamic
	}
	var tables []*catalog.Relation
	switch view := tree.GetViewStmt().GetView(); {
	case p.Kind == DDL && p.Inner != Select && view.GetRelpersistence() != "t" && view.GetSchemaname() != "pg_temp": // its uses will be seen
	case l.HidesXmin:
		tables = slices.Concat(p.Reads, p.Writes, TablesNamedIn(a.catalog, a.xmin.quoted...))
	case p.Kind == DDL:
		tables = a.ownersOfXmin(tree)
		l.HidesXmin = tables != nil
	case a.xmin.inQuery:
		tables = a.ownersOfXmin(tree)
	}
	for _, table := range tables {
		if table != nil && !table.System && table.HasRows() {
			add(&l.Xmin, table)
		}
	}
	if p.Kind == Select || p.Kind == CopyOut {
		for _, table := range p.Reads {
			l.IDsOf = append(l.IDsOf, a.cache.idSources()[table]...)
		}
	}
}

// ownersOfXmin takes a column with no table's name before it for that of every table.
func (a *analysis) ownersOfXmin(tree *pg.Node) (tables []*catalog.Relation) {
	var qualifiers []string
	for _, n := range writerColumns(tree) {
		qualifier, _ := SplitName(n.GetColumnRef().GetFields())
		qualifiers = append(qualifiers, qualifier)
	}
	for _, from := range Find[*pg.RangeVar](tree) {
		if slices.Contains(qualifiers, "") || slices.Contains(qualifiers, cmp.Or(from.Alias.GetAliasname(), from.Relname)) ||
			slices.Contains(qualifiers, "old") || slices.Contains(qualifiers, "new") {
			tables = append(tables, a.catalog.Lookup(a.plan.Path, from.Schemaname, from.Relname))
		}
	}
	return tables
}

// writerColumns returns a statement's uses of xmin, and those of xmax but for a comparison with 0.
func writerColumns(tree *pg.Node) []*pg.Node {
	var harmless []*pg.Node
	for _, e := range Find[*pg.A_Expr](tree) {
		harmless = append(harmless, zeroTested(e))
	}
	return slices.DeleteFunc(Find[*pg.Node](tree), func(n *pg.Node) bool {
		name := writerName(n)
		return name == "" || name == "xmax" && slices.Contains(harmless, n)
	})
}

// writerName returns xmin or xmax if a node is that column.
func writerName(n *pg.Node) string {
	if name := cmp.Or(fieldName(n.GetColumnRef()), fieldName(n.GetAIndirection()), fieldName(n.GetFuncCall())); name == "xmin" || name == "xmax" {
		return name
	}
	return ""
}

// HoldsIDs says whether a default or a trigger stores its writers' ids in one of a table's own columns.
func HoldsIDs(table *catalog.Relation) bool {
	return slices.ContainsFunc(table.Columns, func(c *catalog.Column) bool { return mayHoldID(table, c) })
}

// findIDSources gives, for a table such as an audit's, the others whose triggers may store their writers' ids there.
func (c *Cache) findIDSources() map[*catalog.Relation][]*catalog.Relation {
	sources := map[*catalog.Relation][]*catalog.Relation{}
	asked := slices.ContainsFunc(c.catalog.AllFunctions(), func(f *catalog.Function) bool { return !f.Builtin && givesID(f) }) ||
		slices.ContainsFunc(c.catalog.Relations, HoldsIDs)
	for _, table := range c.catalog.Relations {
		if !asked || table.Triggers == nil {
			continue
		}
		a := newAnalysis(c, []string{"pg_catalog", table.Schema, "public"})
		a.write(scope{path: a.plan.Path}, table, catalog.Insert|catalog.Update|catalog.Delete, nil)
		for _, written := range a.plan.Writes {
			if written != table.Root && a.plan.State.UsesOwnID() {
				sources[written] = append(sources[written], table.Root)
			}
		}
	}
	return sources
}

// WrapXmin passes each xmin and xmax in a statement through a function, and reports whether there were any.
func WrapXmin(tree *pg.Node, schema, function string) (changed bool) {
	columns := writerColumns(tree)
	NameResults(tree, writerName)
	Replace(tree, func(n *pg.Node) *pg.Node {
		if !slices.Contains(columns, n) {
			return nil
		}
		changed = true
		return pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(schema), pg.MakeStrNode(function)}, []*pg.Node{{Node: n.Node}}, -1)
	})
	return changed
}
