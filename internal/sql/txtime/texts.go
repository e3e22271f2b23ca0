package txtime

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
)

// spellTexts has the store write the time into each text that the statement casts to one, and reports whether there were any.
func spellTexts(tree *pg.Node, now string, analyzer *analyze.Cache) (changed bool, err error) {
	var values []*pg.Node
	for _, n := range analyze.Find[*pg.Node](tree) {
		if value := analyzer.TextMadeTime(analyze.Unwrap(n)); value != nil {
			values = append(values, value)
		}
	}
	if values == nil {
		return false, nil
	}
	names := map[*pg.ResTarget]string{}
	for _, target := range analyze.Find[*pg.ResTarget](tree) {
		names[target], _ = resultName(target.Val)
	}
	for _, value := range values {
		call, err := analyze.ParseExpression("cleave.spelled(NULL, " + now + ")")
		if err != nil {
			return false, err
		}
		call.GetFuncCall().Args[0].Node = value.Node
		if name, _ := resultName(value); name == ofSubquery { // a CASE has the name of its ELSE, which the planner drops
			always := &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: true}}}}}
			call = pg.MakeCaseExprNode(nil, []*pg.Node{pg.MakeCaseWhenNode(always, call, 0)}, 0)
			call.GetCaseExpr().Defresult = proto.CloneOf(value)
		}
		value.Node = call.Node
	}
	for target, was := range names {
		if is, _ := resultName(target.Val); target.Name == "" && is != was {
			target.Name = was
		}
	}
	return true, nil
}

// ofSubquery stands for the name of a subquery's column, which only a store can always tell.
const ofSubquery = "\x00"

// resultName is PostgreSQL's FigureColname, for the expressions that can be cast to a time. A cast keeps a firm name.
func resultName(value *pg.Node) (name string, firm bool) {
	switch n := analyze.Unwrap(value).(type) {
	case *pg.ColumnRef:
		_, name = analyze.SplitName(n.Fields)
	case *pg.FuncCall:
		_, name = analyze.SplitName(n.Funcname)
	case *pg.A_Indirection:
		name, firm = resultName(n.Arg)
		for _, step := range n.Indirection {
			if field := step.GetString_(); field != nil {
				name, firm = field.Sval, true
			}
		}
		return name, firm
	case *pg.CollateClause:
		return resultName(n.Arg)
	case *pg.TypeCast:
		if name, firm = resultName(n.Arg); !firm {
			_, name = analyze.SplitName(n.GetTypeName().GetNames())
		}
		return name, firm
	case *pg.CaseExpr:
		if name, firm = resultName(n.Defresult); !firm {
			name = "case"
		}
		return name, firm
	case *pg.SubLink:
		name = ofSubquery
	case *pg.CoalesceExpr:
		name = "coalesce"
	case *pg.MinMaxExpr:
		name = strings.ToLower(strings.TrimPrefix(n.Op.String(), "IS_"))
	case *pg.JsonFuncExpr:
		name = strings.ToLower(strings.TrimSuffix(n.Op.String(), "_OP"))
	case *pg.A_Expr:
		if n.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			name = "nullif"
		}
	}
	return name, name != ""
}
