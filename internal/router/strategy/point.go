package strategy

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// PointRead says whether a plain read looks one row up by a unique key, and calls no function.
func PointRead(st analyze.Statement, c *catalog.Catalog) bool {
	if !PlainRead(st.Plan) || st.Reads[0].RowSecurity {
		return false
	}
	tree, err := st.Tree()
	query := tree.GetSelectStmt()
	if err != nil || len(query.GetFromClause()) != 1 || query.WithClause != nil || analyze.Find[*pg.FuncCall](tree) != nil || analyze.Find[*pg.SubLink](tree) != nil {
		return false
	}
	return tableOf(query.FromClause[0].GetRangeVar(), st, c) == st.Reads[0] && givesKey(query.WhereClause, st.Reads[0], pg.A_Expr_Kind_AEXPR_OP)
}

func tableOf(name *pg.RangeVar, st analyze.Statement, c *catalog.Catalog) *catalog.Relation {
	return c.Lookup(st.Path, name.GetSchemaname(), name.GetRelname())
}

// givesKey says whether conditions of some kinds give values to all the columns of a unique key.
func givesKey(where *pg.Node, table *catalog.Relation, kinds ...pg.A_Expr_Kind) bool {
	var given []string
	for _, term := range analyze.Operands(pg.BoolExprType_AND_EXPR, where) {
		if e := term.GetAExpr(); slices.Contains(kinds, e.GetKind()) {
			given = append(given, givenColumn(e))
		}
	}
	return slices.ContainsFunc(table.UniqueKeys, func(key *catalog.UniqueKey) bool {
		return key.Plain && !slices.ContainsFunc(key.Columns, func(c *catalog.Column) bool { return !slices.Contains(given, c.Name) })
	})
}

// givenColumn names the column to which a condition gives values, if any.
func givenColumn(e *pg.A_Expr) string {
	columns := analyze.Find[*pg.ColumnRef](e)
	_, operator := analyze.SplitName(e.GetName())
	if operator != "=" || len(columns) != 1 || e.Lexpr.GetColumnRef() == nil && e.Rexpr.GetColumnRef() == nil {
		return ""
	}
	_, name := analyze.SplitName(columns[0].Fields)
	return name
}
