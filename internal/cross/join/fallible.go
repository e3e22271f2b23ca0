package join

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
)

// A fetch tests its filters on rows that PostgreSQL may never come to, as in a subquery under CASE or for another row's key. If one
// fails there, the statement starts over without such filters, and its home then meets the error only where PostgreSQL would.

// infallible are the functions that filters often call, and that fail on no value.
var infallible = []string{"lower", "upper", "length", "btrim", "concat", "now", "date_trunc", "date_part", "extract"}

// isFallible says whether an expression may fail on some values and not on others. It ignores overflow.
func isFallible(expr *pg.Node) bool {
	return contains(func(n *pg.TypeCast) bool {
		_, name := analyze.SplitName(n.TypeName.Names)
		return n.Arg.GetAConst() == nil && n.Arg.GetParamRef() == nil && n.Arg.GetAArrayExpr() == nil && name != "text"
	}, expr) || contains(func(n *pg.FuncCall) bool {
		_, name := analyze.SplitName(n.Funcname)
		return !slices.Contains(infallible, name)
	}, expr) || contains(func(n *pg.A_Expr) bool {
		_, op := analyze.SplitName(n.Name)
		return slices.Contains([]string{"/", "%", "^", "~", "~*", "!~", "!~*"}, op)
	}, expr)
}

// MayBeNeedless says whether an error of Rewrite's may have come of such a filter.
func MayBeNeedless(err error) bool {
	code := sqlstate.Of(err)
	return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "P0") || code == sqlstate.CheckViolation
}
