package strategy

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Reuse says whether one plan can serve all the runs of a statement that its client has had planned each time.
type Reuse struct {
	Serves  bool // it inserts its values, or finds the rows of its one table by a unique key
	HasStar bool // so a new column would fail it
	Assigns bool // it sets columns, so a value of another type would be converted
}

// ReuseOf judges a statement.
//
// A plan for given values also works out whatever needs no row, and so fails for a bad one even if it would find no row. A plan for any
// values does not. So there must be nothing to work out.
func ReuseOf(st analyze.Statement, c *catalog.Catalog) Reuse {
	table := onlyTable(st, c)
	if table == nil || st.Opaque || st.Unknown || len(st.Drifted) > 0 {
		return Reuse{}
	}
	tree, _ := st.Tree() // it has been parsed before
	sets := slices.Concat(tree.GetUpdateStmt().GetTargetList(), tree.GetInsertStmt().GetOnConflictClause().GetTargetList())
	reuse := Reuse{HasStar: analyze.Find[*pg.A_Star](tree) != nil, Assigns: sets != nil}
	limited := func(set *pg.Node) bool {
		column := table.Column(set.GetResTarget().GetName())
		needsRow := set.GetResTarget().GetVal().GetAExpr() != nil && !onlyValues(set)
		return analyze.Find[*pg.ParamRef](set) != nil && !needsRow &&
			(column == nil || column.Domain || strings.Contains(column.Type, "(") && column.Category != "D" || set.GetResTarget().Indirection != nil)
	}
	chooses := func(n *pg.CaseExpr) bool { return analyze.Find[*pg.ParamRef](n) != nil }
	if slices.ContainsFunc(sets, limited) || slices.ContainsFunc(analyze.Find[*pg.CaseExpr](tree), chooses) {
		return reuse
	}
	if insert := tree.GetInsertStmt(); insert != nil {
		insert.SelectStmt = nil // its rows are always worked out
	}
	reuse.Serves = !slices.ContainsFunc(analyze.Find[*pg.Node](tree), func(n *pg.Node) bool {
		return n.GetParamRef() == nil && n.GetResTarget() == nil && n.GetList() == nil && n != tree && (onlyValues(n) || mayFoldFailure(n))
	})
	return reuse
}

// mayFoldFailure says whether a value, such as NULL, could take a part that can fail out of an expression's plan.
func mayFoldFailure(n *pg.Node) bool {
	if n.GetAExpr() == nil && n.GetBoolExpr() == nil && n.GetFuncCall() == nil || analyze.Find[*pg.ParamRef](n) == nil {
		return false
	}
	return slices.ContainsFunc(analyze.Find[*pg.Node](n), func(part *pg.Node) bool {
		computes := part.GetTypeCast() != nil || part.GetFuncCall() != nil
		if e := part.GetAExpr(); e != nil {
			_, operator := analyze.SplitName(e.Name)
			computes = !slices.Contains([]string{"=", "<>", "<", "<=", ">", ">="}, operator)
		}
		return computes && part != n && analyze.Find[*pg.ColumnRef](part) != nil
	})
}

// onlyValues says whether an expression has parameters, and no column.
func onlyValues(n *pg.Node) bool {
	return analyze.Find[*pg.ParamRef](n) != nil && analyze.Find[*pg.ColumnRef](n) == nil
}

// Retyped says whether a schema change may have given the parameters of such a statement other types.
func Retyped(st analyze.Statement, before, after *catalog.Catalog) bool {
	was := onlyTable(st, before)
	if was == nil {
		return false
	}
	is := after.Lookup(nil, was.Schema, was.Name)
	return is == nil || slices.ContainsFunc(was.Columns, func(old *catalog.Column) bool {
		same := func(c *catalog.Column) bool { return c.Name == old.Name && c.TypeOID == old.TypeOID }
		return !slices.ContainsFunc(is.Columns, same) && namesColumn(st, old.Name)
	})
}

func namesColumn(st analyze.Statement, name string) bool {
	tree, _ := st.Tree() // it has been parsed before
	return slices.ContainsFunc(analyze.Find[*pg.String](tree), func(s *pg.String) bool { return s.Sval == name }) ||
		slices.ContainsFunc(analyze.Find[*pg.ResTarget](tree), func(t *pg.ResTarget) bool { return t.Name == name })
}

// onlyTable returns the table of such a statement, and nil for any other.
func onlyTable(st analyze.Statement, c *catalog.Catalog) *catalog.Relation {
	tree, err := st.Tree()
	if err != nil {
		return nil
	}
	named := analyze.Find[*pg.RangeVar](tree)
	if len(named) != 1 || analyze.Find[*pg.SubLink](tree) != nil || analyze.Find[*pg.WithClause](tree) != nil {
		return nil
	}
	table := tableOf(named[0], st, c)
	if table == nil || table.Kind != catalog.Table || table.Children != nil || table.HasRules || table.RowSecurity {
		return nil
	}
	byKey := func(where *pg.Node) bool {
		return givesKey(where, table, pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_IN)
	}
	serves := false
	switch n := analyze.Unwrap(tree).(type) {
	case *pg.InsertStmt:
		serves = n.SelectStmt == nil || n.Cols != nil && n.SelectStmt.GetSelectStmt().GetValuesLists() != nil
		if arbiter := n.OnConflictClause.GetInfer(); arbiter != nil && analyze.Find[*pg.ParamRef](arbiter) != nil { // only its value finds the index
			serves = false
		}
	case *pg.UpdateStmt:
		serves = n.FromClause == nil && byKey(n.WhereClause)
	case *pg.DeleteStmt:
		serves = n.UsingClause == nil && byKey(n.WhereClause)
	case *pg.SelectStmt:
		serves = len(n.FromClause) == 1 && n.FromClause[0].GetRangeVar() != nil && byKey(n.WhereClause)
	}
	if !serves {
		return nil
	}
	return table
}
