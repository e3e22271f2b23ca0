package join

import (
	"context"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Guard is a Probe for a statement that changes or locks its row, and so cannot run twice. It goes into the statement's WHERE.
// If the row is found all the same, no barrier was needed. If not, nothing has been evaluated on it, and it is not locked.
type Guard struct {
	Condition string
	Found     func(bool) // takes the outcome
}

// An xmax that could be a multixact's number is nobody's own.
var guardSQL = "(" + madeHereSQL("xmin") + " OR " + madeHereSQL("xmax") + " AND pg_catalog.mxid_age(xmax) OPERATOR(pg_catalog.<=) 0 OR " + quietSQL("xmax") + ")"

// GuardFor returns the guard for a statement of one table, or nil if it has none or they have been of no use.
func GuardFor(ctx context.Context, r Request) (*Guard, error) {
	p, err := planForOneTable(ctx, &r, "guard", (*compiler).keepSelection, func(c *compiler, s *scan, _ *plan) bool {
		return len(s.settled) == len(conjuncts(c.tree.GetSelectStmt().WhereClause)) && s.keyCount(nil) != ""
	})
	if p == nil {
		return nil, err
	}
	return &Guard{guardSQL, p.noteUse}, nil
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
	c.tree = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: from}}}, WhereClause: where, Op: pg.SetOperation_SETOP_NONE,
	}}}
	return c.filtersOneTable()
}

// UnlessOwnChildren adds a condition to a listing of prepared participants that goes ahead of a read of one table. It then lists
// none if the read is of the children, by one of the keys, of a row that its own transaction has written. If that was an insert,
// nobody else can have any.
func UnlessOwnChildren(ctx context.Context, r Request, listing string, keys []*catalog.ForeignKey) (wire.Query, error) {
	p, err := planForOneTable(ctx, &r, "children", (*compiler).filtersOneTable, func(c *compiler, s *scan, p *plan) bool {
		for _, key := range keys {
			var same []string
			for i, column := range key.ChildColumns {
				if value := s.values[column]; value != "" && c.exactlyEqual(column, key.ParentColumns[i]) {
					same = append(same, "t."+key.ParentColumns[i].Quoted+" = "+value)
				}
			}
			parent := &scan{table: key.Parent, store: s.store, only: key.Parent.Kind == catalog.Table}
			if len(same) == len(key.ChildColumns) && !key.Parent.RowSecurity && key.Parent.Schema == s.table.Schema &&
				c.findAnonymous(ctx, parent) == nil && !parent.anonymous {
				p.final = c.statement(listing + " WHERE NOT EXISTS (SELECT" + parent.from() + " WHERE " + strings.Join(same, " AND ") + " AND " + madeHereSQL("t.xmin") + ")")
				return true
			}
		}
		return false
	})
	if p == nil {
		return wire.Query{SQL: listing}, err
	}
	return (&runner{Request: &r}).bind(p.final, nil), nil
}
