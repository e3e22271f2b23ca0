package join

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// top narrows a scan to its first rows, for a query with LIMIT that is ordered by that scan.
//
// If each of the scan's rows gives a row of the result, that is exact. Otherwise it is a guess: it was right if the
// result is full, and is made again with more rows if not.
type top struct {
	order  []string
	ties   bool
	wanted string // the query's LIMIT
	count  string // of rows to fetch
	guess  bool
}

// limit finds the top of a select, if it has one. Filtered is what where returned for it.
func (c *compiler) limit(s *scope, n *pg.SelectStmt, columns []column, filtered []*scan) {
	if n.LimitCount == nil || n.LimitOption != pg.LimitOption_LIMIT_OPTION_COUNT || n.LockingClause != nil {
		return
	}
	grouped := n.GroupClause != nil || n.DistinctClause != nil || n.HavingClause != nil
	driver, t := c.ordering(s, n, columns)
	if n.SortClause == nil && !grouped && !c.aggregates(n.TargetList) {
		driver = c.leftmost(n.FromClause)
	}
	if driver == nil || driver.definition != nil ||
		driver.within != c.within && (!c.plainValue(n.LimitCount, "") || !c.plainValue(n.LimitOffset, "")) {
		return
	}
	t.ties = grouped || len(t.order) < len(n.SortClause)
	t.guess = grouped || driver != c.preserved(n.FromClause) ||
		slices.ContainsFunc(filtered, func(s *scan) bool { return s != driver }) ||
		c.calls(func(f *catalog.Function) bool { return f.ReturnsSet }, slices.Concat(n.TargetList, n.SortClause)...)
	p := c.Statement.Plan
	if t.guess && (n != c.tree.GetSelectStmt() || p.Kind != analyze.Select || p.MayWrite || p.Locks != nil || c.volatile(c.tree)) {
		return
	}
	wanted, okWanted := c.count(n.LimitCount)
	skipped, okSkipped := c.count(n.LimitOffset)
	if !okWanted || !okSkipped {
		return
	}
	factor := "1"
	if t.guess {
		factor = c.param(factorParam, "int8")
	}
	t.wanted = wanted
	t.count = fmt.Sprintf("(least((%s::numeric + coalesce(%s, 0)) * %s, 1e15)::int8)", wanted, skipped, factor)
	driver.top = &t
}

func (c *compiler) count(expr *pg.Node) (string, bool) {
	if expr == nil || expr.GetAConst().GetIsnull() {
		return "NULL::int8", true
	}
	if !c.portable(expr) || find[*pg.ColumnRef](expr) != nil {
		return "", false
	}
	sql, ok := c.export(expr, "", nil)
	return sql + "::int8", ok
}

var (
	directions = map[pg.SortByDir]string{pg.SortByDir_SORTBY_DESC: " DESC"}
	nullOrders = map[pg.SortByNulls]string{
		pg.SortByNulls_SORTBY_NULLS_FIRST: " NULLS FIRST", pg.SortByNulls_SORTBY_NULLS_LAST: " NULLS LAST",
	}
)

// ordering returns the leading sort keys that are columns of one scan.
func (c *compiler) ordering(s *scope, n *pg.SelectStmt, columns []column) (driver *scan, t top) {
	for _, node := range n.SortClause {
		by := node.GetSortBy()
		col := resultColumn(s, by.Node, columns)
		nullable, own := s.reach[col.item]
		if !own || nullable || col.nullable || col.grouped || len(col.targets) != 1 || by.UseOp != nil ||
			driver != nil && driver != col.targets[0].scan {
			break
		}
		driver = col.targets[0].scan
		t.order = append(t.order, "t."+col.targets[0].column.Quoted+directions[by.SortbyDir]+nullOrders[by.SortbyNulls])
	}
	return driver, t
}

// resultColumn resolves an item of ORDER BY, which may give a result column's name or position.
func resultColumn(s *scope, key *pg.Node, columns []column) column {
	name, position := bareName(key), int(key.GetAConst().GetIval().GetIval())
	switch {
	case position > 0 && position <= len(columns) && !hasMany(columns):
		return columns[position-1]
	case name != "" && indexOf(columns, name) >= 0:
		return columns[indexOf(columns, name)]
	case key.GetColumnRef() != nil && (name == "" || !isOpen(columns)):
		return s.resolve(key.GetColumnRef())
	}
	return column{}
}

// leftmost returns the first table of FROM, unless an outer join can make up rows for it.
func (c *compiler) leftmost(from []*pg.Node) *scan {
	if from == nil {
		return nil
	}
	return c.firstScan(from[0], pg.JoinType_JOIN_LEFT, pg.JoinType_JOIN_INNER)
}

// preserved returns the table of which FROM keeps every row.
func (c *compiler) preserved(from []*pg.Node) *scan {
	if len(from) != 1 {
		return nil
	}
	return c.firstScan(from[0], pg.JoinType_JOIN_LEFT)
}

func (c *compiler) firstScan(n *pg.Node, through ...pg.JoinType) *scan {
	for slices.Contains(through, n.GetJoinExpr().GetJointype()) {
		n = n.GetJoinExpr().Larg
	}
	if i := slices.IndexFunc(c.scans, func(s *scan) bool { return s.node == n }); i >= 0 {
		return c.scans[i]
	}
	return nil
}

// clause returns the ORDER BY and LIMIT of the fetch.
func (t *top) clause() string {
	switch {
	case t == nil:
		return ""
	case t.order == nil:
		return " LIMIT " + t.count
	case t.ties:
		return " ORDER BY " + strings.Join(t.order, ", ") + " FETCH FIRST " + t.count + " ROWS WITH TIES"
	}
	return " ORDER BY " + strings.Join(t.order, ", ") + " LIMIT " + t.count
}
