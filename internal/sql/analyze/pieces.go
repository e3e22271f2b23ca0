package analyze

import (
	"regexp"
	"slices"
	"strings"

	"cleave/internal/sql/catalog"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// pieces says what the text of dynamic SQL may have that is not in its function's constants, and so may come from a table.
type pieces int

const (
	quotedNames pieces = iota
	quotedValues
	arguments // of the function, unchanged
	anyText
)

// piecesIn takes the expression of a PL/pgSQL tree that gives a dynamic statement.
func piecesIn(f *catalog.Function, expression any) pieces {
	text, _ := field(field(expression, "PLpgSQL_expr"), "query").(string)
	trees, err := Parse("SELECT " + text)
	if err != nil || len(trees) != 1 || len(Results(trees[0].Stmt)) != 1 {
		return anyText
	}
	return piecesOf(f, Results(trees[0].Stmt)[0].GetResTarget().GetVal())
}

var (
	formatsText  = regexp.MustCompile(`%[\d$*-]*s`)
	formatsValue = regexp.MustCompile(`%[\d$*-]*L`)
)

func piecesOf(f *catalog.Function, values ...*pg.Node) (most pieces) {
	for _, value := range values {
		switch n := Unwrap(value).(type) {
		case *pg.A_Const:
		case *pg.A_Expr:
			most = max(most, piecesOf(f, n.Lexpr, n.Rexpr))
		case *pg.TypeCast:
			if _, to := SplitName(n.GetTypeName().GetNames()); to != "regclass" {
				most = max(most, piecesOf(f, n.Arg))
			}
		case *pg.ColumnRef:
			_, name := SplitName(n.Fields)
			most = max(most, piecesOfVariable(f, name))
		case *pg.FuncCall:
			most = max(most, piecesOfCall(f, n))
		default:
			return anyText
		}
	}
	return most
}

func piecesOfVariable(f *catalog.Function, name string) pieces {
	mentions := func(text string) int {
		return len(slices.DeleteFunc(words.FindAllString(strings.ToLower(text), -1), func(word string) bool { return word != name }))
	}
	switch {
	case strings.HasPrefix(name, "tg_table_") || name == "tg_relname":
		return quotedNames
	case mentions(f.Arguments) > 0 && mentions(f.Source) == 1:
		return arguments
	}
	return anyText
}

// areGiven says whether a call's arguments are in plain sight, as constants or the client's parameters.
func areGiven(s scope, args []*pg.Node) bool {
	return !slices.ContainsFunc(args, func(arg *pg.Node) bool {
		return Find[*pg.ColumnRef](arg) != nil || Find[*pg.FuncCall](arg) != nil || !s.own && Find[*pg.ParamRef](arg) != nil
	})
}

func piecesOfCall(f *catalog.Function, call *pg.FuncCall) pieces {
	switch _, name := SplitName(call.Funcname); {
	case name == "quote_ident":
		return quotedNames
	case name == "quote_literal" || name == "quote_nullable":
		return quotedValues
	case name != "format" || len(call.Args) == 0 || call.Args[0].GetAConst() == nil:
		return anyText
	}
	switch template := call.Args[0].GetAConst().GetSval().GetSval(); {
	case formatsText.MatchString(template):
		return max(quotedValues, piecesOf(f, call.Args...))
	case formatsValue.MatchString(template):
		return quotedValues
	}
	return quotedNames
}
