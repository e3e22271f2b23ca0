package join

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// GROUP BY, DISTINCT and set operations merge values that are equal by their column's type and collation. A test of the merged value may
// narrow the table only if it gives one result for all of them. So either they are identical, or it compares them in that same way.

// equalIsIdentical is false for citext, numeric and their like, and for any collation, which may be nondeterministic.
func equalIsIdentical(col *catalog.Column) bool {
	b := base(col)
	return familyOf(col) != "" || b.Category == "E" ||
		slices.Contains([]uint32{pgtype.BoolOID, pgtype.ByteaOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID}, b.TypeOID)
}

// filterKeepsGroups judges a condition on a column.
func (c *compiler) filterKeepsGroups(col *catalog.Column, condition *pg.Node) bool {
	bare := func(n *pg.Node) bool { return n.GetColumnRef() != nil || find[*pg.ColumnRef](n) == nil }
	switch n := analyze.Unwrap(condition).(type) {
	case *pg.BoolExpr:
		return every(n.Args, func(arg *pg.Node) bool { return c.filterKeepsGroups(col, arg) })
	case *pg.NullTest:
		return bare(n.Arg)
	case *pg.A_Expr:
		value := n.Rexpr
		if n.Lexpr.GetColumnRef() == nil {
			value = n.Lexpr
		}
		return bare(n.Lexpr) && bare(n.Rexpr) && (equalIsIdentical(col) || c.plainOperator(n.Name, plainOperators) &&
			(c.takesTypeOf(col, value) || plainType(base(col)) && find[*pg.CollateClause](value) == nil))
	}
	return bare(condition)
}

// takesTypeOf says whether a value, or each of a list, surely has a column's type and no collation of its own.
func (c *compiler) takesTypeOf(col *catalog.Column, value *pg.Node) bool {
	switch n := analyze.Unwrap(value).(type) {
	case *pg.List:
		return every(n.Items, func(item *pg.Node) bool { return c.takesTypeOf(col, item) })
	case *pg.ParamRef:
		return c.paramTypes[n.Number-1] == base(col).Type
	}
	return value.GetAConst().GetSval() != nil
}

// joinKeepsGroups judges the comparison of a column with another table's values.
func (c *compiler) joinKeepsGroups(col *catalog.Column, with operand, operator string) bool {
	switch b := base(col); {
	case equalIsIdentical(col):
		return true
	case !c.plainOperator([]*pg.Node{pg.MakeStrNode(operator)}, plainOperators) || find[*pg.CollateClause](with.expr) != nil || strings.Contains(with.list, "COLLATE"):
		return false
	case plainType(b):
		return true
	default:
		return with.source != nil && with.expr.GetColumnRef() != nil && base(with.source.column).TypeOID == b.TypeOID
	}
}
