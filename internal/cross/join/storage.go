package join

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/catalog"
)

// noteInspection follows the arguments of a function that may tell how a value is stored, itself or by what it calls.
// A fetched one has been decompressed, and has left its table.
func (c *compiler) noteInspection(s *scope, functions []*catalog.Function, args ...*pg.Node) {
	name := c.inspectorIn(functions)
	if name == "" {
		return
	}
	if find[*pg.SelectStmt](args...) != nil {
		c.inspectedBy = name
		return
	}
	for _, ref := range find[*pg.ColumnRef](args...) {
		if col := s.resolve(ref); col.source != nil {
			col.source.scan.inspectedBy = name
		} else {
			c.inspectedBy = name
		}
	}
}

func (c *compiler) inspectorIn(functions []*catalog.Function) (name string) {
	if c.Statement.State.Inspects == "" {
		return ""
	}
	for _, f := range functions {
		name = cmp.Or(name, c.Cache.Routine(f, c.path).State.Inspects)
	}
	return name
}

// refuseInspection is for a scan whose fetched rows take its table's place.
func (c *compiler) refuseInspection(s *scan) {
	if s.live || c.Statement.State.Inspects == "" {
		return
	}
	if name := cmp.Or(s.inspectedBy, c.inspectedBy, c.inspectorIn(c.Cache.CalledUnseen(c.tree, c.Statement.Plan))); name != "" {
		c.fail(refusal(unsupported.Storage, "Use octet_length, or call it in a query of that table alone.",
			"%s cannot tell how the values of %s are stored, in a statement that spans stores", name, s.real()))
	}
}
