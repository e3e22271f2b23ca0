package join

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
)

// mayLockAhead says whether a select that locks rows may do so before its statement runs. The test of its guess does that, so
// the statement then finds as many rows again, whatever it has to skip. The statement must be one that reads the select to its end.
func (c *compiler) mayLockAhead(n *pg.SelectStmt) bool {
	if n.LimitCount == nil || c.tree.GetSelectStmt() == n {
		return n.LimitCount != nil
	}
	ctes := find[*pg.CommonTableExpr](c.tree)
	writes := []*pg.Node{c.tree}
	for _, cte := range ctes {
		if c.Statement.Kind == analyze.Select {
			writes = append(writes, cte.Ctequery)
		}
	}
	return slices.ContainsFunc(writes, func(write *pg.Node) bool { return write.GetSelectStmt() == nil && drains(write, n, ctes) })
}

// drains says whether a part of a statement joins the rows of a select, or compares a column with them.
func drains(part *pg.Node, n *pg.SelectStmt, ctes []*pg.CommonTableExpr) bool {
	var parts []*pg.Node
	var where *pg.Node
	switch p := analyze.Unwrap(part).(type) {
	case *pg.UpdateStmt:
		parts, where = p.FromClause, p.WhereClause
	case *pg.DeleteStmt:
		parts, where = p.UsingClause, p.WhereClause
	case *pg.SelectStmt:
		if p == n || p.LimitCount != nil {
			return p == n
		}
		parts, where = p.FromClause, p.WhereClause
	case *pg.JoinExpr:
		parts, where = []*pg.Node{p.Larg, p.Rarg}, p.Quals
	case *pg.RangeSubselect:
		parts = []*pg.Node{p.Subquery}
	case *pg.A_Expr:
		parts = []*pg.Node{p.Lexpr, p.Rexpr}
	case *pg.SubLink:
		if p.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK {
			parts = []*pg.Node{p.Subselect}
		}
	case *pg.RangeVar:
		if i := slices.IndexFunc(ctes, func(cte *pg.CommonTableExpr) bool { return p.Schemaname == "" && cte.Ctename == p.Relname }); i >= 0 {
			parts, ctes = []*pg.Node{ctes[i].Ctequery}, slices.Delete(slices.Clone(ctes), i, i+1)
		}
	}
	conditions := conjuncts(where)
	return every(conditions, namesColumn) &&
		slices.ContainsFunc(slices.Concat(parts, conditions), func(inner *pg.Node) bool { return inner != nil && drains(inner, n, ctes) })
}

// namesColumn is false for a condition that PostgreSQL may test once, before it reads any row.
func namesColumn(condition *pg.Node) bool { return find[*pg.ColumnRef](condition) != nil }
