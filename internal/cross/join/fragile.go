package join

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A home's table may be narrowed only to fetch others by its keys. If the statement then read it whole, a subquery would find
// too little for the rows that were left out. Those do not reach the result, but could first fail a condition, as by a count of 0.

// noteFragile notes such a condition in the scans beside it.
func (c *compiler) noteFragile(s *scope, condition *pg.Node) {
	scalar := contains(func(n *pg.SubLink) bool { return n.SubLinkType == pg.SubLinkType_EXPR_SUBLINK }, condition) && condition.GetSubLink() == nil
	derived := !isEquality(condition.GetAExpr()) && slices.ContainsFunc(c.itemsOf(s, condition), func(it *item) bool { return it != nil && (it.scan == nil || s.reach[it]) })
	if !scalar && !derived || !isFallible(condition, "count", "sum", "min", "max") {
		return
	}
	for it := range s.reach {
		if it.scan != nil && !slices.Contains(it.scan.fragile, condition) {
			it.scan.fragile = append(it.scan.fragile, condition)
		}
	}
}

func (s *scan) leavesOthersShort() bool {
	return s.fragile != nil && s.drivers != nil && len(s.keys) > 0
}

// spareUnfetched keeps those conditions from the other rows of a table that is written or locked, which cannot be read as fetched.
func (c *compiler) spareUnfetched(r recheck, source arraySource) {
	for _, s := range r.live {
		keys := slices.DeleteFunc(slices.Clone(s.table.Columns), func(col *catalog.Column) bool { return !s.keys[col] || !s.used[col] || familyOf(col) == "" })
		if !s.leavesOthersShort() || len(keys) == 0 {
			continue
		}
		for _, condition := range conjuncts(*r.where) {
			if !slices.Contains(s.fragile, condition) {
				continue
			}
			gate, err := analyze.ParseExpression(fmt.Sprintf("CASE WHEN (%s) NOT IN (SELECT %[1]s FROM %s) THEN false END", strings.Join(s.references(keys), ", "), s.standIn(source)))
			if c.fail(err); err == nil {
				gate.GetCaseExpr().Defresult = &pg.Node{Node: condition.Node}
				condition.Node = gate.Node
			}
		}
	}
}
