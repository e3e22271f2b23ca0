package join

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A fetch tests its filters on rows that PostgreSQL may never come to, as in a subquery under CASE or for another row's key. If one
// fails there, the statement starts over without such filters, and its home then meets the error only where PostgreSQL would.

// The functions and operators that filters often call, and that fail on no value. Some must be given a constant unit or pattern.
var (
	infallible = []string{"lower", "upper", "length", "btrim", "concat", "now"}
	takeUnit   = []string{"date_trunc", "date_part", "extract"}

	infallibleOperators = []string{"=", "<>", "<", "<=", ">", ">=", "BETWEEN", "NOT BETWEEN", "->", "->>", "#>", "#>>", "?", "@>", "<@", "&&"}
	takePattern         = []string{"~~", "~~*", "!~~", "!~~*"}
)

// isFallible says whether an expression may fail on some values and not on others. The trusted functions are taken not to.
func isFallible(expr *pg.Node, trusted ...string) bool {
	return contains(func(n *pg.TypeCast) bool {
		_, name := analyze.SplitName(n.TypeName.Names)
		return n.Arg.GetAConst() == nil && n.Arg.GetParamRef() == nil && n.Arg.GetAArrayExpr() == nil && name != "text"
	}, expr) || contains(func(n *pg.FuncCall) bool {
		_, name := analyze.SplitName(n.Funcname)
		return !slices.Contains(infallible, name) && !slices.Contains(trusted, name) && (!slices.Contains(takeUnit, name) || len(n.Args) == 0 || n.Args[0].GetAConst() == nil)
	}, expr) || contains(func(n *pg.A_Expr) bool {
		_, op := analyze.SplitName(n.Name)
		switch {
		case slices.Contains(takePattern, op):
			return find[*pg.ColumnRef](n.Rexpr) != nil
		case op == "+" || op == "-": // of constants, as in now() - interval '1 day'
			return find[*pg.ColumnRef](n.Lexpr, n.Rexpr) != nil
		}
		return !slices.Contains(infallibleOperators, op)
	}, expr)
}

// MayBeNeedless says whether an error of Rewrite's may have come of such a filter.
func MayBeNeedless(err error) bool {
	code := sqlstate.Of(err)
	return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "P0") || code == sqlstate.CheckViolation
}

// IsTame says whether a query names only tables, calls nothing that has an effect, and is most unlikely to fail on any row.
func IsTame(st analyze.Statement, c *catalog.Catalog) bool {
	tree, err := st.Tree()
	return err == nil && !st.State.Calls && !isFallible(tree, "count", "sum", "min", "max") &&
		!contains(func(n *pg.SubLink) bool { return n.SubLinkType == pg.SubLinkType_EXPR_SUBLINK }, tree) &&
		!contains(func(n *pg.RangeVar) bool {
			return !slices.Contains(st.Reads, c.Lookup(st.Path, n.Schemaname, n.Relname))
		}, tree)
}
