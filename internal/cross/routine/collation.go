package routine

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
)

// An argument of type name, such as current_user, gives all of a function's variables collation C. A copy's have the default one.
// So such a call is served only if the function uses its variables in ways that no collation can change.

var (
	plainOperators = []string{"=", "<>", "||", "+", "-", "*", "/", "%", "->", "->>", "#>", "#>>", "@>", "?"}
	plainFunctions = regexp.MustCompile(`^(concat(_ws)?|format|length|left|right|count|sum|pg_notify|row_to_json|to_jsonb?|jsonb?_build_(object|array))$`)
	nameSample     = regexp.MustCompile(`(?i)^NULL::"?name"?$`)
	uncollatable   = regexp.MustCompile(`(?i)^NULL::("pg_catalog"\.)?"?((big|small)?int(eger|\d)?|numeric|bool(ean)?|uuid|date|timestamp(tz)?|interval|jsonb?)\b`)
)

func (w *writer) mayCollate(tree *pg.Node) (may bool) {
	isText := func(ref *pg.ColumnRef) bool {
		name := ref.Fields[0].GetString_().GetSval()
		v, known := w.scope[name]
		return (known || name == w.function.Name) && !uncollatable.MatchString(v.sample)
	}
	analyze.Walk(tree, func(m proto.Message) bool {
		plain := true
		switch n := m.(type) {
		case *pg.A_Expr:
			_, name := analyze.SplitName(n.Name)
			plain = slices.Contains(plainOperators, name) || n.Rexpr.GetAConst().GetIval() != nil
		case *pg.FuncCall:
			_, name := analyze.SplitName(n.Funcname)
			plain = plainFunctions.MatchString(name)
		case *pg.SubLink:
			plain = n.OperName == nil
		case *pg.SortBy, *pg.MinMaxExpr, *pg.RangeSubselect, *pg.RangeFunction, *pg.RangeTableFunc, *pg.JsonTable, *pg.CommonTableExpr:
			plain = false
		case *pg.SelectStmt:
			plain = n.SortClause == nil && n.Larg == nil
		}
		may = may || !plain && slices.ContainsFunc(analyze.Find[*pg.ColumnRef](m), isText)
		return !may
	})
	return may
}

// noteRecord is for a statement that may fill one. A text that is made of a name has collation C there, and would lose that as it passes.
func (w *writer) noteRecord(sql, record string) {
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if record == "" || err != nil {
		return
	}
	w.fillings = append(w.fillings, filling{record, analyze.Results(tree)})
	isName := func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.SQLValueFunction:
			return n.Op >= pg.SQLValueFunctionOp_SVFOP_CURRENT_ROLE
		case *pg.ColumnRef:
			return nameSample.MatchString(w.scope[n.Fields[0].GetString_().GetSval()].sample)
		}
		return false
	}
	for _, target := range analyze.Results(tree) {
		if value := target.GetResTarget().GetVal(); !isName(analyze.Unwrap(value)) {
			analyze.Walk(value, func(m proto.Message) bool {
				w.keepsName = w.keepsName || isName(m)
				switch n := m.(type) {
				case *pg.A_Expr:
					return slices.Equal(strs(n.Name), []string{"||"}) // a comparison gives no text
				case *pg.SubLink:
					return false
				}
				return true
			})
		}
	}
}

// collationOf returns an expression that says whether some arguments have another collation than the default one. It evaluates none.
func collationOf(arguments []*pg.Node) *pg.Node {
	asked, _ := analyze.ParseExpression(`pg_catalog.texteq(pg_catalog.pg_collation_for(CASE WHEN false THEN pg_catalog.concat(NULL::pg_catalog.text) END),
		pg_catalog.pg_collation_for(NULL::pg_catalog.text)) IS NOT TRUE`)
	concat := analyze.Find[*pg.CaseWhen](asked)[0].Result.GetFuncCall()
	for _, target := range arguments {
		concat.Args = append(concat.Args, proto.CloneOf(target.GetResTarget().Val))
	}
	return pg.MakeResTargetNodeWithVal(asked, 0)
}
