package analyze

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// noteXmin works out whose xmin a statement may give away, and whether it tells its client the transaction's id.
func (a *analysis) noteXmin(tree *pg.Node) {
	l, p := &a.plan.State, a.plan
	l.ShowsID = l.UsesOwnID() && (p.Kind == Select || a.xmin.idInQuery && (len(Results(tree)) > 0 || tree.GetCallStmt() != nil))
	var tables []*catalog.Relation
	if l.HidesXmin {
		tables = slices.Concat(p.Reads, p.Writes)
	} else if l.RowVersion {
		tables = a.ownersOfXmin(tree)
	}
	for _, table := range tables {
		if table != nil && !table.System && table.HasRows() {
			add(&l.Xmin, table)
		}
	}
	l.ListsXmin = l.Xmin != nil && (l.HidesXmin || !showsOneVersion(tree, l.Xmin[0]))
}

// ownersOfXmin takes a column with no table's name before it for that of every table.
func (a *analysis) ownersOfXmin(tree *pg.Node) (tables []*catalog.Relation) {
	var qualifiers []string
	for _, n := range Find[*pg.Node](tree) {
		if ref := n.GetColumnRef(); isXmin(n) {
			qualifier, _ := SplitName(ref.GetFields())
			qualifiers = append(qualifiers, qualifier)
		}
	}
	for _, from := range Find[*pg.RangeVar](tree) {
		if slices.Contains(qualifiers, "") || slices.Contains(qualifiers, cmp.Or(from.Alias.GetAliasname(), from.Relname)) ||
			slices.Contains(qualifiers, "old") || slices.Contains(qualifiers, "new") {
			tables = append(tables, a.catalog.Lookup(a.plan.Path, from.Schemaname, from.Relname))
		}
	}
	return tables
}

func isXmin(n *pg.Node) bool {
	return fieldName(n.GetColumnRef()) == "xmin" || fieldName(n.GetAIndirection()) == "xmin"
}

// showsOneVersion says whether a statement uses a single table, and inserts there or picks a row by a unique key.
func showsOneVersion(tree *pg.Node, table *catalog.Relation) bool {
	if len(Find[*pg.RangeVar](tree)) > 1 {
		return false
	}
	var given []string
	where := cmp.Or(tree.GetSelectStmt().GetWhereClause(), tree.GetUpdateStmt().GetWhereClause(), tree.GetDeleteStmt().GetWhereClause())
	for _, term := range Operands(pg.BoolExprType_AND_EXPR, where) {
		e := term.GetAExpr()
		if _, operator := SplitName(e.GetName()); e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || operator != "=" {
			continue
		}
		for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
			if value := uncast(sides[1]); value.GetAConst() != nil || value.GetParamRef() != nil {
				given = append(given, fieldName(sides[0].GetColumnRef()))
			}
		}
	}
	return tree.GetInsertStmt() != nil || slices.ContainsFunc(table.UniqueKeys, func(key *catalog.UniqueKey) bool {
		return key.Plain && !slices.ContainsFunc(key.Columns, func(c *catalog.Column) bool { return !slices.Contains(given, c.Name) })
	})
}

// WrapXmin passes each xmin in a statement through a function, and reports whether there were any.
func WrapXmin(tree *pg.Node, schema, function string) (changed bool) {
	NameResults(tree, func(n *pg.Node) string { return map[bool]string{true: "xmin"}[isXmin(n)] })
	Replace(tree, func(n *pg.Node) *pg.Node {
		if !isXmin(n) {
			return nil
		}
		changed = true
		return pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(schema), pg.MakeStrNode(function)}, []*pg.Node{{Node: n.Node}}, -1)
	})
	return changed
}
