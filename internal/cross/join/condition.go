package join

import (
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
)

// Condition is a Probe for a statement that changes or locks its row, and so cannot run twice. It goes into the statement's WHERE.
// If the row is found all the same, no barrier was needed. If not, nothing has been evaluated on it, and it is not locked.
type Condition struct {
	SQL   string
	Found func(bool) // takes the outcome
}

// An xmax that could be a multixact's number is nobody's own.
var conditionSQL = "(" + madeHereSQL("xmin") + " OR " + madeHereSQL("xmax") + " AND pg_catalog.mxid_age(xmax) OPERATOR(pg_catalog.<=) 0 OR " + quietSQL("xmax") + ")"

// ConditionFor returns the condition for a statement of one table, or nil if it has none or they have been of no use.
func ConditionFor(ctx context.Context, r Request) (*Condition, error) {
	p, err := planForOneTable(ctx, &r, "condition", (*compiler).keepSelection, func(c *compiler, s *scan, p *plan) bool {
		p.condition = "(" + conditionSQL + " AND " + s.enforcedSQL() + ")"
		return len(s.settled) == len(conjuncts(c.tree.GetSelectStmt().WhereClause)) && s.enforcedSQL() != ""
	})
	if p == nil {
		return nil, err
	}
	return &Condition{p.condition, p.noteUse}, nil
}

// keepSelection replaces the statement with a query for its rows, if it takes those from one table by conditions that cannot fail.
func (c *compiler) keepSelection() bool {
	var from *pg.RangeVar
	var where *pg.Node
	switch n := analyze.Unwrap(c.tree).(type) {
	case *pg.UpdateStmt:
		if len(n.FromClause) == 0 {
			from, where = n.Relation, n.WhereClause
		}
	case *pg.DeleteStmt:
		if len(n.UsingClause) == 0 {
			from, where = n.Relation, n.WhereClause
		}
	case *pg.SelectStmt:
		if len(n.FromClause) == 1 && n.LimitOffset == nil && find[*pg.FuncCall](c.tree) == nil {
			from, where = n.FromClause[0].GetRangeVar(), n.WhereClause
		}
	}
	if from == nil || where == nil || isFallible(where) || find[*pg.SubLink](c.tree) != nil || find[*pg.WithClause](c.tree) != nil || len(from.GetAlias().GetColnames()) > 0 {
		return false
	}
	c.tree = selectionOf(from, where)
	return c.filtersOneTable()
}

func selectionOf(from *pg.RangeVar, where *pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: from}}}, WhereClause: where, Op: pg.SetOperation_SETOP_NONE,
	}}}
}
