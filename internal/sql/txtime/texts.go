package txtime

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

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
		call.GetFuncCall().Args[0].Node, value.Node = value.Node, call.Node
	}
	for target, was := range names {
		if is, _ := resultName(target.Val); target.Name == "" && is != was {
			target.Name = was
		}
	}
	return true, nil
}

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
		if targets := n.GetSubselect().GetSelectStmt().GetTargetList(); n.SubLinkType == pg.SubLinkType_EXPR_SUBLINK && targets != nil {
			name, _ = resultName(targets[0].GetResTarget().GetVal())
			name = cmp.Or(targets[0].GetResTarget().GetName(), name, "?column?")
		}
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
