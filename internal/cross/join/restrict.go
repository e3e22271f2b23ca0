package join

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// where reads a condition and narrows the scans by it.
func (c *compiler) where(s *scope, condition *pg.Node, r reach) filtering {
	parts := conjuncts(condition)
	for _, part := range parts {
		if !c.scalarTest(s, part.GetAExpr(), r) && !c.subqueryTest(s, part, r) && !c.exclusionTest(s, part) {
			c.expression(s, part)
		}
	}
	return c.narrow(s, parts, r)
}

// filtering is what has become of the ANDed parts of a condition.
type filtering struct {
	parts    []*pg.Node
	filtered [][]*scan // by part: the scans whose fetches test all of it
	required map[*item]bool
}

// beside returns the parts that a scan's fetch does not test.
func (f filtering) beside(s *scan) (parts []*pg.Node) {
	for i, part := range f.parts {
		if !slices.Contains(f.filtered[i], s) {
			parts = append(parts, part)
		}
	}
	return parts
}

// narrow applies conditions that have been read.
func (c *compiler) narrow(s *scope, parts []*pg.Node, r reach) filtering {
	f := filtering{parts: parts, required: c.required(s, parts, r)}
	for _, part := range parts {
		var filtered []*scan
		switch items := c.itemsOf(s, part); {
		case c.portable(part) && len(items) == 0:
			filtered = c.constant(part, r)
		case c.portable(part) && len(items) == 1:
			if c.filter(s, part, r, f.required) {
				filtered = []*scan{items[0].scan}
			}
		default:
			for _, it := range items {
				if weaker := c.implied(s, part, it); weaker != nil {
					c.filter(s, weaker, r, f.required)
				}
			}
			c.relate(s, part, r)
		}
		c.noteFragile(s, part)
		f.filtered = append(f.filtered, filtered)
	}
	return f
}

// itemsOf returns the items whose columns a condition uses outside its subqueries, with nil for any that is unknown.
func (c *compiler) itemsOf(s *scope, condition *pg.Node) (items []*item) {
	for _, ref := range ownRefs(condition) {
		if it := s.resolve(ref).item; !slices.Contains(items, it) {
			items = append(items, it)
		}
	}
	return items
}

// implied returns a condition on one item that follows from a condition on several, or nil.
func (c *compiler) implied(s *scope, condition *pg.Node, it *item) *pg.Node {
	if c.portable(condition) && every(c.itemsOf(s, condition), func(other *item) bool { return other == it }) {
		return condition
	}
	b := condition.GetBoolExpr()
	if b == nil || b.Boolop == pg.BoolExprType_NOT_EXPR {
		return nil
	}
	var args []*pg.Node
	for _, arg := range b.Args {
		if weaker := c.implied(s, arg, it); weaker != nil {
			args = append(args, weaker)
		}
	}
	if b.Boolop == pg.BoolExprType_AND_EXPR {
		return and(args...)
	} else if len(args) < len(b.Args) {
		return nil
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_OR_EXPR, args, 0)
}

func isEquality(e *pg.A_Expr) bool {
	return e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && slices.Equal(stringsOf(e.Name), []string{"="})
}

// scalarTest reads a condition if it compares something with a subquery's one value, or with any in its array.
func (c *compiler) scalarTest(s *scope, e *pg.A_Expr, r reach) bool {
	isScalar := func(n *pg.Node) bool { return n.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK }
	op := strings.Join(stringsOf(e.GetName()), ".")
	tested, sub, form := e.GetLexpr(), e.GetRexpr(), "%[1]s "+op+" %[2]s"
	if !isScalar(sub) {
		tested, sub, form = sub, tested, "%[2]s "+op+" %[1]s"
	}
	inArray := e.GetKind() == pg.A_Expr_Kind_AEXPR_OP_ANY && e.Rexpr.GetSubLink().GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK
	if inArray {
		tested, sub, form = e.Lexpr, e.Rexpr, "%[1]s "+op+" %[2]s"
	}
	if !inArray && (e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !isScalar(sub)) || tested == nil || !slices.Contains([]string{"=", "<", "<=", ">", ">="}, op) {
		return false
	}
	c.expression(s, tested)
	columns, to := c.subLink(s, sub.GetSubLink(), nil), c.operand(s, tested)
	if _, reached := r[to.item]; reached && len(columns) == 1 && (!inArray || columns[0].isKey()) {
		c.narrowBy(to, operandOf(columns[0]), form, op == "=")
	}
	return true
}

// subqueryTest reads a condition if it is EXISTS or IN.
func (c *compiler) subqueryTest(s *scope, condition *pg.Node, r reach) bool {
	sub := condition.GetSubLink()
	if sub.GetSubLinkType() != pg.SubLinkType_EXISTS_SUBLINK && sub.GetSubLinkType() != pg.SubLinkType_ANY_SUBLINK {
		return false
	}
	c.expression(s, sub.Testexpr)
	inner := newItem("", c.subLink(s, sub, r))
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

// exclusionTest reads a condition if it is NOT IN. Of the subquery's rows only those matter that are equal to a tested value or
// NULL, unless a tested value is itself NULL.
func (c *compiler) exclusionTest(s *scope, condition *pg.Node) bool {
	not := condition.GetBoolExpr()
	if not.GetBoolop() != pg.BoolExprType_NOT_EXPR {
		return false
	}
	sub := not.Args[0].GetSubLink()
	if sub.GetSubLinkType() != pg.SubLinkType_ANY_SUBLINK || sub.OperName != nil || sub.Testexpr.GetColumnRef() == nil {
		return false
	}
	c.expression(s, sub.Testexpr)
	first, tested := len(c.scans), s.resolve(sub.Testexpr.GetColumnRef())
	columns := c.subLink(s, sub, nil)
	for _, inner := range c.scans[first:] {
		inner.repeated = inner.links != nil
	}
	nullable, own := s.reach[tested.item]
	if !own || nullable || tested.item.scan == nil || c.within != nil || len(columns) != 1 || columns[0].nullable || columns[0].grouped {
		return true
	}
	for _, to := range columns[0].targets {
		if key := tested.source.column; to.scan.within == nil && c.exactlyEqual(key, to.column) {
			to.scan.addLink(link{
				from: tested.item.scan, keys: []*catalog.Column{key}, condition: "t." + to.column.Quoted + " = k." + key.Quoted, orNull: to.column,
			})
		}
	}
	return true
}

// constant makes a condition without columns a filter of all that it can discard: if it fails, no row of those matters.
func (c *compiler) constant(condition *pg.Node, r reach) (filtered []*scan) {
	sql, ok := c.export(condition, "", nil)
	if !ok {
		return nil
	}
	truth, known := c.truthOf(condition)
	for _, it := range r.items() {
		for _, s := range slices.Concat(it.scans, it.targetScans()) {
			if slices.Contains(filtered, s) || !known && s.within != c.within {
				continue
			}
			if filtered = append(filtered, s); !known {
				s.filters = append(s.filters, sql)
			} else if !truth {
				s.filters, s.void = append(s.filters, "false"), true
			}
		}
	}
	return filtered
}

// truthOf evaluates what query builders write for a condition that always or never holds.
func (c *compiler) truthOf(condition *pg.Node) (truth, known bool) {
	if b := condition.GetAConst().GetBoolval(); b != nil {
		return b.Boolval, true
	}
	e := condition.GetAExpr()
	left, right := e.GetLexpr().GetAConst().GetIval(), e.GetRexpr().GetAConst().GetIval()
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || left == nil || right == nil || !c.plainOperator(e.Name, []string{"=", "<>"}) {
		return false, false
	}
	return (left.Ival == right.Ival) == isEquality(e), true
}

// filter makes a portable condition on one item a filter of its scans. It says whether the item is itself a scan, whose
// rows in the statement then all meet the condition.
func (c *compiler) filter(s *scope, condition *pg.Node, r reach, required map[*item]bool) bool {
	var columns []column
	for _, ref := range find[*pg.ColumnRef](condition) {
		columns = append(columns, s.resolve(ref))
	}
	if columns == nil {
		return false
	}
	it := columns[0].item
	nullable, reached := r[it]
	if !reached || !c.passesTo(columns, condition, nullable && !required[it]) {
		return false
	}
	for i, target := range columns[0].targets {
		sql, ok := c.export(condition, "t", func(ref *pg.ColumnRef) *catalog.Column { return s.resolve(ref).targets[i].column })
		if !ok || !every(columns, func(col column) bool { return c.mayFilter(col.targets[i], condition) }) {
			return false
		}
		target.scan.filters = append(target.scan.filters, sql)
		c.noteValue(target, condition)
	}
	if it.scan != nil && !nullable {
		it.scan.settled = append(it.scan.settled, condition)
	}
	return it.scan != nil
}

// passesTo says whether a condition on some columns of one item may be tested on their targets in its place.
func (c *compiler) passesTo(columns []column, condition *pg.Node, nullable bool) bool {
	for _, col := range columns {
		if !slices.EqualFunc(col.targets, columns[0].targets, func(a, b origin) bool { return a.scan == b.scan }) ||
			col.grouped && !every(col.targets, func(o origin) bool { return c.filterKeepsGroups(o.column, condition) }) {
			return false
		}
		nullable = nullable || col.nullable || col.grouped
	}
	return !nullable || c.rejectsNull(condition, allNull)
}
