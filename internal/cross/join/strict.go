package join

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// An outer join makes up rows of NULLs for one side. If a condition above it rejects those, it is an inner join, and its
// own condition narrows the other side too. That may in turn reject the NULLs of a join below.

// outerJoin narrows each side once the rows that it makes up for the other are known not to matter.
type outerJoin struct {
	narrow func(reach)
	busy   bool // a FULL JOIN's own condition says nothing of the rows that it makes up
}

// await notes that the join makes up rows for one side.
func (j *outerJoin) await(side, other reach) {
	done := false
	reduce := func() {
		if !done && !j.busy {
			done, j.busy = true, true
			j.narrow(other)
			j.busy = false
		}
	}
	for it := range side {
		it.onRequired = append(it.onRequired, reduce)
		for _, inner := range it.targetScans() {
			inner.item.onRequired = append(inner.item.onRequired, reduce)
		}
	}
}

func (it *item) require() {
	for _, reduce := range it.onRequired {
		reduce()
	}
}

// targetScans returns the scans that conditions on the item's columns can narrow.
func (it *item) targetScans() (scans []*scan) {
	for _, col := range it.columns {
		for _, target := range col.targets {
			if !slices.Contains(scans, target.scan) {
				scans = append(scans, target.scan)
			}
		}
	}
	return scans
}

// required returns the items whose made-up rows fail one of these conditions, and reduces the joins that make them up.
func (c *compiler) required(s *scope, conditions []*pg.Node, r reach) map[*item]bool {
	found := map[*item]bool{}
	rejects := func(null func(column) bool) bool {
		return slices.ContainsFunc(conditions, func(part *pg.Node) bool { return c.rejectsNull(part, s.where(null)) })
	}
	for _, it := range r.items() {
		if !rejects(func(col column) bool { return col.item == it }) {
			continue
		}
		found[it] = true
		it.require()
		for _, inner := range it.targetScans() {
			if rejects(func(col column) bool {
				return col.item == it && slices.ContainsFunc(col.targets, func(o origin) bool { return o.scan == inner })
			}) {
				inner.item.require()
			}
		}
	}
	return found
}

// nulls tells which columns are taken to be NULL.
type nulls func(*pg.ColumnRef) bool

func allNull(*pg.ColumnRef) bool { return true }

func (s *scope) where(null func(column) bool) nulls {
	return func(ref *pg.ColumnRef) bool { return null(s.resolve(ref)) }
}

var (
	strictOperators = []string{"+", "-", "*", "/", "%", "->", "->>", "#>>"}
	comparisons     = []string{"=", "<>", "<", "<=", ">", ">=", "~", "~*", "@>", "<@", "&&"}
)

// passesNull says whether an expression is NULL when some columns are.
func (c *compiler) passesNull(expr *pg.Node, null nulls) bool {
	passes := func(n *pg.Node) bool { return c.passesNull(n, null) }
	switch n := analyze.Unwrap(expr).(type) {
	case *pg.ColumnRef:
		return null(n)
	case *pg.TypeCast:
		return c.isStrict(catalog.Conversions) && passes(n.Arg)
	case *pg.CollateClause:
		return passes(n.Arg)
	case *pg.A_Expr:
		_, op := analyze.SplitName(n.Name)
		return n.Kind == pg.A_Expr_Kind_AEXPR_OP && (slices.Contains(strictOperators, op) || slices.Contains(comparisons, op)) &&
			c.isOrdinary(n) && (passes(n.Lexpr) || passes(n.Rexpr))
	case *pg.FuncCall:
		return !c.calls(takesNulls, expr) && slices.ContainsFunc(n.Args, passes)
	}
	return false
}

// takesNulls says whether a function may run with a NULL argument. A strict one does if that goes into its variadic array.
func takesNulls(f *catalog.Function) bool { return !f.Strict || f.Variadic }

func (c *compiler) isStrict(op string) bool {
	return !slices.ContainsFunc(c.catalog.Operators(op), takesNulls)
}

// isOrdinary says whether an operator is NULL for a NULL operand. Under transform_null_equals, = NULL means IS NULL.
func (c *compiler) isOrdinary(e *pg.A_Expr) bool {
	_, op := analyze.SplitName(e.Name)
	if e.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN {
		return c.isStrict("<=") && c.isStrict(">=")
	}
	return c.isStrict(op) && !e.Lexpr.GetAConst().GetIsnull() && !e.Rexpr.GetAConst().GetIsnull()
}

// rejectsNull says whether a condition fails when some columns are NULL.
func (c *compiler) rejectsNull(condition *pg.Node, null nulls) bool {
	passes := func(n *pg.Node) bool { return c.passesNull(n, null) }
	rejects := func(n *pg.Node) bool { return c.rejectsNull(n, null) }
	if truth, known := c.truthOf(condition); known {
		return !truth
	}
	switch n := analyze.Unwrap(condition).(type) {
	case *pg.NullTest:
		return n.Nulltesttype == pg.NullTestType_IS_NOT_NULL && passes(n.Arg)
	case *pg.BooleanTest:
		return n.Booltesttype == pg.BoolTestType_IS_TRUE && rejects(n.Arg) || n.Booltesttype == pg.BoolTestType_IS_FALSE && passes(n.Arg)
	case *pg.SubLink:
		return n.SubLinkType == pg.SubLinkType_ANY_SUBLINK && n.OperName == nil && c.isStrict("=") && passes(firstOf(n.Testexpr))
	case *pg.BoolExpr:
		switch n.Boolop {
		case pg.BoolExprType_AND_EXPR:
			return slices.ContainsFunc(n.Args, rejects)
		case pg.BoolExprType_OR_EXPR:
			return every(n.Args, rejects)
		}
		test := n.Args[0].GetNullTest()
		return passes(n.Args[0]) || test.GetNulltesttype() == pg.NullTestType_IS_NULL && passes(test.Arg)
	case *pg.A_Expr:
		return c.isOrdinary(n) && comparisonRejects(n, passes) || passes(condition)
	}
	return passes(condition)
}

func comparisonRejects(n *pg.A_Expr, null func(*pg.Node) bool) bool {
	_, op := analyze.SplitName(n.Name)
	left := n.Lexpr
	if op != "<>" && (n.Rexpr.GetRowExpr() != nil || n.Kind == pg.A_Expr_Kind_AEXPR_IN && every(n.Rexpr.GetList().GetItems(), isRow)) {
		left = firstOf(left) // rows are compared column by column only if both are spelt out
	}
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_OP:
		return slices.Contains(comparisons, op) && null(left)
	case pg.A_Expr_Kind_AEXPR_OP_ANY:
		return slices.Contains(comparisons, op) && (null(n.Lexpr) || null(n.Rexpr))
	case pg.A_Expr_Kind_AEXPR_IN:
		return null(left) || every(n.Rexpr.GetList().GetItems(), null)
	case pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE:
		return null(n.Lexpr)
	case pg.A_Expr_Kind_AEXPR_BETWEEN:
		return null(n.Lexpr) || slices.ContainsFunc(n.Rexpr.GetList().GetItems(), null)
	}
	return false
}

func isRow(n *pg.Node) bool { return n.GetRowExpr() != nil }

// firstOf returns the first column of a row, and any other expression as it is.
func firstOf(expr *pg.Node) *pg.Node {
	if args := expr.GetRowExpr().GetArgs(); args != nil {
		return args[0]
	}
	return expr
}
