package join

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// derivation says that a column's values are computed from those of one table's column, so that they can be keys too.
type derivation struct {
	from     *origin
	list     string // or else from this; see column
	expr     *pg.Node
	elements bool // the expression is that column, an array, and the values are its elements
}

// derive notes the derivation, if an expression that has been read uses one such column.
func (c *column) derive(s *scope, expr *pg.Node, elements bool) {
	refs := find[*pg.ColumnRef](expr)
	if c.many || len(refs) != 1 || find[*pg.SelectStmt](expr) != nil || find[*pg.CollateClause](expr) != nil {
		return
	}
	if col := s.resolve(refs[0]); !col.grouped && (col.list != "" && !elements || col.source != nil && (!elements || isArrayOfKeys(col.source.column))) {
		c.derived, c.via = &derivation{col.source, col.list, expr, elements}, col.via
	}
}

func isArrayOfKeys(col *catalog.Column) bool {
	return slices.Contains([]uint32{pgtype.Int2ArrayOID, pgtype.Int4ArrayOID, pgtype.Int8ArrayOID, pgtype.UUIDArrayOID, pgtype.TextArrayOID, pgtype.VarcharArrayOID}, col.TypeOID)
}

// narrowByDerived is narrowBy for the equality with such a column.
func (c *compiler) narrowByDerived(to, by operand, form string) {
	d := by.derived
	if to.targets == nil || to.grouped || by.expr.GetColumnRef() == nil || c.within != nil || !c.passesNull(d.expr, allNull) || !c.portable(d.expr) || !c.plainEquals() {
		return
	}
	switch {
	case d.from == nil:
		c.narrowBy(to, operand{column{list: d.list}, d.expr}, form, true)
		return
	case d.from.scan.within != nil || d.from.scan.fenced || d.from.scan.summary:
		return
	case d.elements:
		form = "%s = ANY %s"
	}
	k, ok := c.export(d.expr, "k", func(*pg.ColumnRef) *catalog.Column { return d.from.column })
	for _, target := range to.targets {
		t, okT := c.export(to.expr, "t", func(*pg.ColumnRef) *catalog.Column { return target.column })
		if !ok || !okT || target.scan == d.from.scan || target.scan.within != nil {
			continue
		}
		l := link{from: d.from.scan, via: by.via, keys: []*catalog.Column{d.from.column}, condition: fmt.Sprintf(form, t, k)}
		if !d.elements {
			l.to = target.column
		}
		target.scan.addLink(l)
	}
}
