package join

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// link says that a scan's row, t, matters only if some row of another scan, k, meets a condition with it.
type link struct {
	from      origin
	to        *catalog.Column
	condition string
	exact     bool // the condition is the equality of a unique index
}

// operand is an expression of one column, which is NULL if the column is.
type operand struct {
	column
	expr *pg.Node
}

func operandOf(c column) operand { return operand{c, columnRef("c")} }

// where reads a condition and narrows the scans by it. It returns, for each of its ANDed parts, the scan that the
// part has become a filter of, or nil.
func (c *compiler) where(s *scope, condition *pg.Node, r reach) (filtered []*scan) {
	for _, part := range conjuncts(condition) {
		var target *scan
		if !c.subqueryTest(s, part, r) {
			c.expression(s, part)
			target = c.filter(s, part, r)
			if e := part.GetAExpr(); isEquality(e) {
				c.equate(c.operand(s, e.Lexpr), c.operand(s, e.Rexpr), r)
			}
		}
		filtered = append(filtered, target)
	}
	return filtered
}

func isEquality(e *pg.A_Expr) bool {
	return e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && slices.Equal(stringsOf(e.Name), []string{"="})
}

// subqueryTest reads a condition if it is EXISTS, IN, or equality with a subquery.
func (c *compiler) subqueryTest(s *scope, condition *pg.Node, r reach) bool {
	if e := condition.GetAExpr(); isEquality(e) && e.Rexpr.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
		c.expression(s, e.Lexpr)
		if columns := c.query(s, e.Rexpr.GetSubLink().Subselect, nil); len(columns) == 1 {
			c.equate(c.operand(s, e.Lexpr), operandOf(columns[0]), r)
		}
		return true
	}
	sub := condition.GetSubLink()
	if sub.GetSubLinkType() != pg.SubLinkType_EXISTS_SUBLINK && sub.GetSubLinkType() != pg.SubLinkType_ANY_SUBLINK {
		return false
	}
	c.expression(s, sub.Testexpr)
	inner := newItem("", c.query(s, sub.Subselect, r))
	tested := []*pg.Node{sub.Testexpr}
	if row := sub.Testexpr.GetRowExpr(); row != nil {
		tested = row.Args
	}
	equality := sub.Testexpr != nil && (sub.OperName == nil || slices.Equal(stringsOf(sub.OperName), []string{"="}))
	if equality && len(tested) == len(inner.columns) && !hasMany(inner.columns) {
		for i, expr := range tested {
			c.equate(c.operand(s, expr), operandOf(inner.columns[i]), r.with(reach{inner: true}, true))
		}
	}
	return true
}

// filter makes a condition on one table a filter of its scans. It returns the scan if there is just the one.
func (c *compiler) filter(s *scope, condition *pg.Node, r reach) *scan {
	refs := find[*pg.ColumnRef](condition)
	if refs == nil || !c.portable(condition) {
		return nil
	}
	first := s.resolve(refs[0])
	nullable, reached := r[first.item]
	if !reached {
		return nil
	}
	direct := first.item.scan != nil
	for _, ref := range refs[1:] {
		col := s.resolve(ref)
		if col.item != first.item || !direct && !slices.Equal(col.targets, first.targets) {
			return nil
		}
	}
	if (nullable || !direct) && !c.rejectsNull(s, condition) {
		return nil
	}
	for _, target := range first.targets {
		if !c.mayFilter(target, condition) {
			return nil
		}
		sql, ok := c.export(condition, "t", func(ref *pg.ColumnRef) *catalog.Column {
			if direct {
				return s.resolve(ref).source.column
			}
			return target.column
		})
		if !ok {
			return nil
		}
		target.scan.filters = append(target.scan.filters, sql)
		c.noteValue(target, condition)
	}
	if direct && !nullable {
		first.item.scan.settled = append(first.item.scan.settled, condition)
	}
	return first.item.scan
}

// equate links the scans on the two sides of an equality, in each direction that may discard rows.
func (c *compiler) equate(left, right operand, r reach) {
	for _, reversed := range []bool{false, true} {
		to, source := left, right
		if reversed {
			to, source = right, left
		}
		if _, reached := r[to.item]; !reached || source.source == nil {
			continue
		}
		for _, target := range to.targets {
			t, okT := c.export(to.expr, "t", func(*pg.ColumnRef) *catalog.Column { return target.column })
			k, okK := c.export(source.expr, "k", func(*pg.ColumnRef) *catalog.Column { return source.source.column })
			if reversed {
				t, k = k, t
			}
			if okT && okK && target.scan != source.source.scan && c.mayLink(source, target, to.expr) {
				exact := c.exactlyEqual(source.source.column, target.column, source.expr, to.expr)
				target.scan.links = append(target.scan.links, link{*source.source, target.column, t + " = " + k, exact})
			}
		}
	}
}

// operand returns the zero operand if expr is none.
func (c *compiler) operand(s *scope, expr *pg.Node) operand {
	refs := find[*pg.ColumnRef](expr)
	if len(refs) != 1 || !c.portable(expr) || !c.passesNull(expr) {
		return operand{}
	}
	col := s.resolve(refs[0])
	if col.grouped && expr.GetColumnRef() == nil {
		col.targets = nil // the expression might tell equal values apart
	}
	return operand{col, expr}
}

var (
	strictOperators = []string{"+", "-", "*", "/", "%", "->", "->>", "#>>"}
	comparisons     = []string{"=", "<>", "<", "<=", ">", ">=", "~", "~*", "@>", "<@", "&&"}
)

// passesNull says whether an expression is NULL when the columns in it are.
func (c *compiler) passesNull(expr *pg.Node) bool {
	switch n := analyze.Unwrap(expr).(type) {
	case *pg.ColumnRef:
		return true
	case *pg.TypeCast:
		return c.passesNull(n.Arg)
	case *pg.A_Expr:
		_, op := analyze.SplitName(n.Name)
		return n.Kind == pg.A_Expr_Kind_AEXPR_OP && slices.Contains(strictOperators, op) &&
			(c.passesNull(n.Lexpr) || c.passesNull(n.Rexpr))
	case *pg.FuncCall:
		return !c.calls(func(f *catalog.Function) bool { return !f.Strict }, expr) &&
			slices.ContainsFunc(n.Args, c.passesNull)
	}
	return false
}

// rejectsNull says whether a condition fails when the columns in it are NULL.
func (c *compiler) rejectsNull(s *scope, condition *pg.Node) bool {
	strict := func(expr *pg.Node) bool { return c.operand(s, expr).targets != nil }
	switch n := analyze.Unwrap(condition).(type) {
	case *pg.ColumnRef:
		return true
	case *pg.NullTest:
		return n.Nulltesttype == pg.NullTestType_IS_NOT_NULL && strict(n.Arg)
	case *pg.BoolExpr:
		accepts := func(arg *pg.Node) bool { return !c.rejectsNull(s, arg) }
		return n.Boolop != pg.BoolExprType_NOT_EXPR && !slices.ContainsFunc(n.Args, accepts)
	case *pg.A_Expr:
		switch _, op := analyze.SplitName(n.Name); n.Kind {
		case pg.A_Expr_Kind_AEXPR_OP:
			return slices.Contains(comparisons, op) && (strict(n.Lexpr) || strict(n.Rexpr))
		case pg.A_Expr_Kind_AEXPR_OP_ANY:
			return slices.Contains(comparisons, op) && strict(n.Lexpr)
		case pg.A_Expr_Kind_AEXPR_IN, pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE, pg.A_Expr_Kind_AEXPR_BETWEEN:
			return strict(n.Lexpr)
		}
	}
	return false
}
