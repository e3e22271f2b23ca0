package join

import (
	"context"
	"strings"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// UnlessOwnChildren adds a condition to a listing of prepared participants that goes ahead of a read of one table. It then lists
// none if the read is of the children, by one of the keys, of a row that its own transaction has written. If that was an insert,
// nobody else can have any.
func UnlessOwnChildren(ctx context.Context, r Request, listing string, keys []*catalog.ForeignKey) (wire.Query, error) {
	suits := func(c *compiler) bool {
		if !c.filtersOneTable() {
			return false
		}
		n := c.tree.GetSelectStmt()
		c.tree = selectionOf(n.FromClause[0].GetRangeVar(), n.WhereClause) // or the scan of a total would be of a made-up table
		return true
	}
	p, err := planForOneTable(ctx, &r, "children", suits, func(c *compiler, s *scan, p *plan) bool {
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
