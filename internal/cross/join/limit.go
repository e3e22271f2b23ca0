package join

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// top narrows a scan to its first rows, for a query with LIMIT that is ordered by that scan or not at all.
//
// If each of the scan's rows gives a row of the result, that is exact. Otherwise it is a guess: it was right if the
// result is full, and is made again with more rows if not.
type top struct {
	order []string
	ties  bool
	count string // of rows to fetch
	guess *guess
	// A subquery that compares these columns with outer rows needs the first rows for each of their values.
	per []*catalog.Column

	rows   float64 // an estimate
	driver *scan   // whose keys are those values
}

// guess is a query whose tops are guessed.
type guess struct {
	query  *pg.SelectStmt
	wanted string // its LIMIT
}

// page is a select of which only the first rows matter.
type page struct {
	*scope
	filtering
	stmt            *pg.SelectStmt
	columns         []column
	correlated      bool
	wanted, skipped string
	distinct        []*pg.Node // are wanted for each value of these
}

// limit finds the tops of a select, if it has any.
func (c *compiler) limit(p page) {
	if c.measure(&p) {
		c.findTops(p)
	}
}

func (c *compiler) findTops(p page) {
	n := p.stmt
	grouped := n.GroupClause != nil || n.DistinctClause != nil || n.HavingClause != nil
	driver, t := c.ordering(p)
	var drivers []*scan
	if driver != nil {
		drivers = []*scan{driver}
	} else if n.SortClause == nil && !grouped && !c.aggregates(n.TargetList) && !p.isOrdered() {
		driver, drivers = c.preserved(n.FromClause), p.everywhere()
	}
	mayLimit := func(to *scan) bool {
		return to.definition == nil && !to.summary && to.top == nil && (to.within == c.within || c.plainValue(n.LimitCount, "") && c.plainValue(n.LimitOffset, ""))
	}
	t.ties = grouped || len(t.order) < len(n.SortClause)
	if driver != nil && mayLimit(driver) && !grouped && !locksRows(n) && c.isExact(p, driver, &t) {
		t.count, driver.top = p.count("1"), &t
		return
	}
	if p.distinct == nil && c.mayGuess(p) {
		t.count, t.per, t.guess = p.count(c.param(factorParam, "int8")), nil, &guess{n, p.wanted}
		for _, to := range drivers {
			if mayLimit(to) {
				to.top = new(t)
			}
		}
	}
}

// limitArms finds the tops of the selects in a UNION ALL, none of which gives more rows than the whole does.
func (c *compiler) limitArms(union *pg.SelectStmt, columns []column) {
	skipped, plainOffset := c.count(union.LimitOffset)
	wanted, plainCount := c.count(union.LimitCount)
	if union.LimitCount == nil || !plainOffset || !plainCount || union.LimitOption != pg.LimitOption_LIMIT_OPTION_COUNT || hasMany(columns) {
		return
	}
	var order []*pg.Node
	for _, node := range union.SortClause {
		by := proto.CloneOf(node)
		i := int(by.GetSortBy().Node.GetAConst().GetIval().GetIval()) - 1
		if name := bareName(by.GetSortBy().Node); name != "" && !isOpen(columns) {
			i = indexOf(columns, name)
		}
		if i < 0 || i >= len(columns) || columns[i].targets == nil { // which shows that all arms sort it alike
			return
		}
		by.GetSortBy().Node = pg.MakeAConstIntNode(int64(i+1), 0)
		order = append(order, by)
	}
	var visit func(n *pg.SelectStmt)
	visit = func(n *pg.SelectStmt) {
		p, plain := c.pages[n]
		switch {
		case n != union && (n.LimitCount != nil || n.LimitOffset != nil || n.SortClause != nil || n.LockingClause != nil):
		case n.Op == pg.SetOperation_SETOP_UNION && n.All:
			visit(n.Larg)
			visit(n.Rarg)
		case plain && c.within == nil:
			p.stmt = &pg.SelectStmt{ // it shares the parts that are rewritten later
				DistinctClause: n.DistinctClause, TargetList: n.TargetList, FromClause: n.FromClause, WhereClause: n.WhereClause,
				GroupClause: n.GroupClause, GroupDistinct: n.GroupDistinct, HavingClause: n.HavingClause, WithClause: n.WithClause,
				Op: n.Op, SortClause: order, LimitOption: n.LimitOption,
			}
			p.wanted, p.skipped = fmt.Sprintf("(least(%s::numeric + coalesce(%s, 0), 1e15)::int8)", wanted, skipped), "NULL::int8"
			if n.GroupClause == nil && n.WindowClause == nil && n.IntoClause == nil {
				c.findTops(p)
			}
		}
	}
	visit(union)
}

// measure works out which rows of a select matter. It is false if all may.
func (c *compiler) measure(p *page) (ok bool) {
	n := p.stmt
	if p.skipped, ok = c.count(n.LimitOffset); !ok || locksRows(n) && !c.mayLockAhead(n) {
		return false
	}
	switch p.wanted = "1"; {
	case n.LimitCount != nil:
		p.wanted, ok = c.count(n.LimitCount)
		return ok && n.LimitOption == pg.LimitOption_LIMIT_OPTION_COUNT
	case c.tested[n] == pg.SubLinkType_ANY_SUBLINK:
		p.distinct = n.TargetList
		return n.LimitOffset == nil
	}
	return c.tested[n] == pg.SubLinkType_EXISTS_SUBLINK
}

func (p page) count(factor string) string {
	return fmt.Sprintf("(least((%s::numeric + coalesce(%s, 0)) * %s, 1e15)::int8)", p.wanted, p.skipped, factor)
}

// isExact says whether each row of a scan gives a row of the result, or does so wherever another with the same values in
// some columns does. It notes those columns in the top.
func (c *compiler) isExact(p page, driver *scan, t *top) bool {
	n, rest := p.stmt, slices.Concat(p.beside(driver), p.distinct)
	if driver != c.preserved(n.FromClause) || find[*pg.SubLink](rest...) != nil || c.volatile(rest...) ||
		c.calls(func(f *catalog.Function) bool { return f.ReturnsSet }, slices.Concat(n.TargetList, n.SortClause)...) {
		return false
	}
	if len(rest) > 0 && (n.FromClause[0] != driver.node || driver.within != nil || !p.correlated && p.distinct == nil) {
		return false
	}
	for _, ref := range find[*pg.ColumnRef](rest...) {
		switch col := p.resolve(ref); {
		case col.item == nil || col.item.scan == driver && familyOf(col.source.column) == "":
			return false
		case col.item.scan == driver:
			t.per = append(t.per, col.source.column)
		}
	}
	return true
}

// mayGuess says whether a select can be evaluated by itself beforehand, with the result that it will then have.
func (c *compiler) mayGuess(p page) bool {
	query := &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: p.stmt}}
	writes := contains(func(cte *pg.CommonTableExpr) bool { return cte.Ctequery.GetSelectStmt() == nil }, query)
	return !p.correlated && c.within == nil && c.tree.GetCopyStmt() == nil && p.stmt.IntoClause == nil && !writes &&
		!c.volatile(query) && !contains(func(n *pg.SelectStmt) bool { return n != p.stmt && locksRows(n) }, query)
}

// dropUnplacedTops leaves a locked table's top only where each of its rows can be told from those beyond it.
func (c *compiler) dropUnplacedTops() {
	for _, s := range c.scans {
		if s.live && (s.identity() == nil || s.table.Kind != catalog.Table) {
			s.top = nil
		}
	}
}

// isOrdered says whether a subquery gives the rows an order.
func (p page) isOrdered() bool {
	return slices.ContainsFunc(p.reach.items(), func(it *item) bool { return isSorted(it.columns) })
}

// everywhere returns the scans that every row of the result has a row of.
func (p page) everywhere() (scans []*scan) {
	for _, it := range p.reach.items() {
		for _, col := range it.columns {
			if s := p.sole(col); s != nil && !slices.Contains(scans, s) {
				scans = append(scans, s)
			}
		}
	}
	return scans
}

// sole returns the scan that a column's values are from, if every row of the result has a row of it.
func (p page) sole(col column) *scan {
	if nullable, own := p.reach[col.item]; !own || nullable && !p.required[col.item] || col.nullable || col.grouped || len(col.targets) != 1 {
		return nil
	}
	return col.targets[0].scan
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

// ordering returns the leading sort keys that are of one scan.
func (c *compiler) ordering(p page) (driver *scan, t top) {
	for _, node := range p.stmt.SortClause {
		by := node.GetSortBy()
		of, key := c.sortKey(p, by.Node)
		if of == nil || by.UseOp != nil || driver != nil && driver != of {
			break
		}
		driver, t.order = of, append(t.order, key+directions[by.SortbyDir]+nullOrders[by.SortbyNulls])
	}
	return driver, t
}

// sortKey returns an item of ORDER BY as an expression of one scan's row.
func (c *compiler) sortKey(p page, key *pg.Node) (of *scan, sql string) {
	if key.GetColumnRef() != nil || key.GetAConst() != nil {
		col := resultColumn(p.scope, key, p.columns)
		if of = p.sole(col); of == nil {
			return nil, ""
		}
		return of, "t." + col.targets[0].column.Quoted
	}
	refs := find[*pg.ColumnRef](key)
	if refs == nil || !c.portable(key) || p.stmt.GroupClause != nil || p.stmt.DistinctClause != nil {
		return nil, ""
	}
	of = p.sole(p.resolve(refs[0]))
	if of == nil || of.within != c.within || !every(refs, func(ref *pg.ColumnRef) bool { return p.sole(p.resolve(ref)) == of }) {
		return nil, ""
	}
	sql, ok := c.export(key, "t", func(ref *pg.ColumnRef) *catalog.Column { return p.resolve(ref).targets[0].column })
	if !ok {
		return nil, ""
	}
	return of, sql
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

// preserved returns the table of which FROM keeps every row.
func (c *compiler) preserved(from []*pg.Node) *scan {
	if len(from) != 1 {
		return nil
	}
	n := from[0]
	for n.GetJoinExpr().GetJointype() == pg.JoinType_JOIN_LEFT {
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

// writeEnough writes the test of the guessed tops: each query's result is full, or its scans have no more rows.
func (c *compiler) writeEnough(p *plan, source arraySource, slots *[]slot) {
	var guesses []*guess
	whole := map[*guess][]string{}
	for _, s := range c.scans {
		if t := s.top; t != nil && t.guess != nil {
			if whole[t.guess] == nil {
				guesses = append(guesses, t.guess)
			}
			whole[t.guess] = append(whole[t.guess], source(slot{scan: s.index}, "int8")+" < "+t.count)
		}
	}
	var tests []string
	for _, g := range guesses {
		query, err := analyze.Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: g.query}})
		c.fail(err)
		tests = append(tests, fmt.Sprintf("CASE WHEN %s THEN true ELSE (SELECT count(*) FROM (SELECT FROM (%s) r LIMIT %s) r) >= %[3]s END",
			strings.Join(whole[g], " AND "), query, g.wanted))
	}
	if tests != nil {
		p.enough = new(c.statement("SELECT "+strings.Join(tests, " AND "), *slots...))
		p.enough.types = c.paramOIDs
	}
}
