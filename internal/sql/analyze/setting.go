package analyze

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// onlySetsLocally says whether a query is a list of calls that setsLocally accepts, and no more.
func (a *analysis) onlySetsLocally(query *pg.SelectStmt) bool {
	if query == nil || query.TargetList == nil || a.plan.Opaque || a.plan.Time.Any() {
		return false
	}
	bare := &pg.SelectStmt{TargetList: query.TargetList, Op: query.Op, LimitOption: query.LimitOption}
	return proto.Equal(query, bare) && !slices.ContainsFunc(query.TargetList, func(n *pg.Node) bool {
		return !a.setsLocally(n.GetResTarget().GetVal().GetFuncCall())
	})
}

// setsLocally says whether a call is set_config('name', value, true), with a constant or parameter for a value.
func (a *analysis) setsLocally(call *pg.FuncCall) bool {
	schema, name := SplitName(call.GetFuncname())
	if name != "set_config" || len(call.Args) != 3 || len(a.catalog.Functions(a.plan.Path, schema, name)) != 1 {
		return false
	}
	value := call.Args[1]
	for ; value.GetTypeCast() != nil; value = value.GetTypeCast().Arg {
		if _, typ := SplitName(value.GetTypeCast().TypeName.Names); !slices.Contains(plainTypes, typ) {
			return false
		}
	}
	setting := strings.ToLower(uncast(call.Args[0]).GetAConst().GetSval().GetSval())
	return setting != "" && setting != "seed" && !strings.HasPrefix(setting, "transaction_") &&
		(value.GetAConst() != nil || value.GetParamRef() != nil) && call.Args[2].GetAConst().GetBoolval().GetBoolval()
}

var plainTypes = []string{"text", "varchar", "int2", "int4", "int8", "uuid", "bool"}

// isPlainName says whether an expression is a variable, or constants and variables put together.
func isPlainName(n *pg.Node) bool {
	n = uncast(n)
	if e := n.GetAExpr(); e != nil {
		_, operator := SplitName(e.Name)
		return operator == "||" && isPlainName(e.Lexpr) && isPlainName(e.Rexpr)
	}
	return n.GetAConst() != nil || n.GetColumnRef() != nil || n.GetParamRef() != nil
}
