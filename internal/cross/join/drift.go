package join

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

func errDrift(object any) error {
	return refusal(unsupported.Drift, "Undo that change, or make it through a router too, and run cleave reconcile.",
		"DDL that bypassed the routers has changed %s in one store, so this statement cannot use it together with another store", object)
}

// explainDrift replaces the error of a store that lacks a column which another has.
func (r *Request) explainDrift(err error) error {
	if drifted := r.Statement.Drifted; drifted != nil && sqlstate.Of(err) == sqlstate.UndefinedColumn {
		return errDrift(names(drifted))
	}
	return err
}

// checkDrift refuses a statement that could tell that a table or function is not what the catalog says. Rows are carried as
// the catalog's types, and names are resolved by its columns.
func (c *compiler) checkDrift() {
	for _, s := range c.scans {
		if d := s.real().Drift; d != nil && (d.Rows || d.RowType && s.whole || c.meetsColumns(s, d)) {
			c.fail(errDrift(s.real()))
		}
	}
	for _, v := range c.views {
		if v.view.Drift != nil {
			c.fail(errDrift(v.view))
		}
	}
	for _, t := range find[*pg.TypeName](c.tree) {
		if _, name := analyze.SplitName(t.Names); slices.Contains(c.catalog.DriftedTypes, name) {
			c.fail(errDrift("type " + name))
		}
	}
	for _, f := range c.functions() {
		if f.Drifted {
			c.fail(errDrift("function " + f.Name))
		}
	}
}

// meetsColumns says whether the statement names a column that has drifted, or takes the scan's columns without naming them.
func (c *compiler) meetsColumns(s *scan, d *catalog.Drift) bool {
	if d.Columns == nil && !d.Order {
		return false
	}
	drifted := func(name string) bool { return slices.Contains(d.Columns, name) }
	return slices.ContainsFunc(s.real().Columns, func(col *catalog.Column) bool { return drifted(col.Name) && (s.used[col] || s.live) }) ||
		s.node.GetRangeVar().GetAlias().GetColnames() != nil ||
		contains(func(n *pg.JoinExpr) bool {
			return n.IsNatural || n.Alias != nil || slices.ContainsFunc(stringsOf(n.UsingClause), drifted)
		}, c.tree) ||
		contains(func(ref *pg.ColumnRef) bool {
			names := stringsOf(ref.Fields)
			last := len(names) - 1
			return (names[last] == "" || drifted(names[last])) && (last == 0 || names[last-1] == s.name)
		}, c.tree)
}
