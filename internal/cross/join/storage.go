package join

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
)

// inspectors tell how a value is stored. A fetched one has been decompressed, and has left its table.
var inspectors = []string{"pg_column_size", "pg_column_compression", "pg_column_toast_chunk_id"}

func (c *compiler) noteInspection(s *scope, call *pg.FuncCall) {
	_, name := analyze.SplitName(call.Funcname)
	if !slices.Contains(inspectors, name) {
		return
	}
	if find[*pg.SelectStmt](call.Args...) != nil {
		c.inspectedBy = name
		return
	}
	for _, ref := range find[*pg.ColumnRef](call.Args...) {
		if col := s.resolve(ref); col.source != nil {
			col.source.scan.inspectedBy = name
		} else {
			c.inspectedBy = name
		}
	}
}

// refuseInspection is for a scan whose fetched rows take its table's place.
func (c *compiler) refuseInspection(s *scan) {
	if name := cmp.Or(s.inspectedBy, c.inspectedBy); name != "" && !s.live {
		c.fail(refusal("Use octet_length, or call it in a query of that table alone.",
			"%s cannot tell how the values of %s are stored, in a statement that spans stores", name, s.real()))
	}
}
