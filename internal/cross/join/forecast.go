package join

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Forecast is what a statement would fetch at the least, whatever its values.
type Forecast struct {
	Fetches []Fetch
	// PlainRows is the most rows that the planner expects to read while the tables are in one store. It is 0 if they are not.
	PlainRows float64
}

// Fetch is the rows of one table.
type Fetch struct {
	Table       *catalog.Relation
	Rows, Bytes float64
	Whole       bool
	AtHome      bool // it is left in place by a read outside a READ COMMITTED transaction
}

const (
	// nearlyAll is the share of a table that counts as the whole.
	nearlyAll = 0.9
	// tupleCost is the least that the planner charges for a row that it reads.
	tupleCost = 0.01
)

// Rehearse returns the error that a statement whose values are unknown would get under a cut, where all its tables are fetched.
func Rehearse(ctx context.Context, r Request) error {
	r.blind, r.Home = true, Anywhere
	c, _, err := read(ctx, &r)
	if err != nil {
		return err
	}
	for _, s := range c.scans {
		if s.shipped = true; s.systemColumn != "" && !s.live {
			c.replace(s, c.asParams(new([]slot)))
		}
	}
	for _, g := range c.groupings {
		c.spellOut(g)
	}
	return c.err
}

// Foresee asks the planners about a statement whose values are unknown, as if its tables were where r.Owner says. Now gives
// their present stores, and r.Stores gets an EXPLAIN for those with no parameters.
func Foresee(ctx context.Context, r Request, now func(*catalog.Relation) int) (f Forecast, _ error) {
	r.blind, r.Home = true, Anywhere
	c, home, err := read(ctx, &r)
	if err != nil {
		return f, err
	}
	c.dropUnplacedTops()
	scans := c.tableScans()
	future := map[*scan]int{}
	for _, s := range scans {
		if s.live {
			s.filters = slices.DeleteFunc(s.filters, onlyExcludes)
		}
		if reads := c.analyze("TABLE " + s.real().Qualified).Reads; reads != nil {
			future[s], s.store = s.store, now(reads[0])
		}
	}
	if err := c.estimate(ctx); err != nil {
		return f, err
	}
	e, tables := c.newEstimator(), make([]planNode, len(c.scans))
	for _, s := range scans {
		var columns []string
		for _, col := range s.table.Columns {
			if s.used[col] {
				columns = append(columns, "t."+col.Quoted)
			}
		}
		e.ask(s, "SELECT "+strings.Join(columns, ", ")+s.from(), func(root planNode) { tables[s.index] = root })
	}
	if sql, ok := c.plainQuery(); ok && every(scans, func(s *scan) bool { return s.store == scans[0].store }) && len(scans) > 0 {
		e.ask(&scan{store: scans[0].store}, sql, func(root planNode) { f.PlainRows = root.Cost / tupleCost })
	}
	if err := e.wait(ctx); err != nil {
		return f, err
	}
	for _, s := range scans {
		// A filter with a value may leave any number of rows, unless the column has next to no other values.
		valued := slices.ContainsFunc(s.filters, func(filter string) bool { return strings.Contains(filter, "(SELECT ") })
		if s.store = future[s]; valued && s.rows < nearlyAll*tables[s.index].Rows {
			s.rows = 1
		}
	}
	c.schedule(home)
	for _, s := range scans {
		const overhead = 8 // see elements
		width := overhead + tables[s.index].Width + lengthWord*float64(len(s.used))
		f.Fetches = append(f.Fetches, Fetch{
			Table: s.real(), Rows: s.rows, Bytes: s.rows * width, Whole: !s.summary && s.rows >= nearlyAll*tables[s.index].Rows,
			AtHome: !s.shipped && len(c.Statement.Writes)+len(c.Statement.Locks) == 0,
		})
	}
	return f, nil
}

// onlyExcludes says whether a filter keeps all values but a few. Without those, it cannot be counted on to leave few rows.
func onlyExcludes(filter string) bool {
	tree, err := analyze.ParseExpression(filter)
	e := tree.GetAExpr()
	return err == nil && (e.GetKind() == pg.A_Expr_Kind_AEXPR_DISTINCT || slices.Contains(stringsOf(e.GetName()), "<>"))
}

// plainQuery returns the statement, if it is a query, with unknown values and no locks.
func (c *compiler) plainQuery() (string, bool) {
	tree, err := parseStatement(c.Query.SQL)
	if err != nil || tree.GetSelectStmt() == nil || c.Statement.MayWrite || slices.Contains(c.paramTypes, "") {
		return "", false
	}
	for _, n := range find[*pg.SelectStmt](tree) {
		n.LockingClause = nil
	}
	if !c.typeValues(tree, sameColumn) {
		return "", false
	}
	sql, err := analyze.Print(tree)
	return sql, err == nil
}
