package txtime

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
)

// MeaningsSQL takes a time, and gives what each of analyze.TimeWords means at it. A day in this form may follow a time of day, as the word may.
const MeaningsSQL = `SELECT pg_catalog.to_char($1, 'YYYY-MM-DD HH24:MI:SS.USOF'), pg_catalog.to_char($1, 'Mon DD YYYY'),
	pg_catalog.to_char(pg_catalog.date_pli($1::pg_catalog.date, 1), 'Mon DD YYYY'),
	pg_catalog.to_char(pg_catalog.date_mii($1::pg_catalog.date, 1), 'Mon DD YYYY')`

var (
	letters  = regexp.MustCompile(`[A-Za-z]+`)
	timeLike = regexp.MustCompile(`(?i)^(now|today|tomorrow|yesterday|allballs|infinity|[ap]m|[^a-z])+$`)
)

// Spell puts the row of MeaningsSQL in place of the words in a value.
func Spell(value string, meanings [][]byte) string {
	return letters.ReplaceAllStringFunc(value, func(word string) string {
		if i := slices.Index(analyze.TimeWords, strings.ToLower(word)); i >= 0 {
			return string(meanings[i])
		}
		return word
	})
}

func hasWord(n *pg.Node) bool { return analyze.HasTimeWord(n.GetAConst().GetSval().GetSval()) }

// UncastWords returns the constants that have one of the words, other than those that Rewrite replaces.
func UncastWords(tree *pg.Node) (constants []*pg.Node) {
	analyze.Walk(tree, func(m proto.Message) bool {
		if n, ok := m.(*pg.Node); ok && hasWord(n) {
			constants = append(constants, n)
		}
		cast, ok := m.(*pg.TypeCast)
		return !ok || analyze.TimeWord(cast) == ""
	})
	return constants
}

// CastToTime returns the expressions that one cast or several make a time.
func CastToTime(tree *pg.Node) (values []*pg.Node) {
	for _, cast := range analyze.Find[*pg.TypeCast](tree) {
		if _, name := analyze.SplitName(cast.GetTypeName().GetNames()); analyze.IsTimeType(name) {
			value := cast.GetArg()
			for value.GetTypeCast() != nil {
				value = value.GetTypeCast().GetArg()
			}
			values = append(values, value)
		}
	}
	return values
}

// ParameterUses says whether a statement casts parameter n to a time, and whether it uses it in any other way.
func ParameterUses(tree *pg.Node, n int) (asTime, otherwise bool) {
	cast := CastToTime(tree)
	for _, use := range analyze.Find[*pg.ParamRef](tree) {
		if int(use.GetNumber()) == n {
			isCast := slices.ContainsFunc(cast, func(value *pg.Node) bool { return value.GetParamRef() == use })
			asTime, otherwise = asTime || isCast, otherwise || !isCast
		}
	}
	return asTime, otherwise
}

// WordsByDeclaration returns the constants with one of the words to which a cast or a column's definition gives a time
// type. Unsure is another that could be a time, and whose type is not written.
func WordsByDeclaration(tree *pg.Node) (constants []*pg.Node, unsure string) {
	typed := map[*pg.Node]bool{}
	declare := func(n *pg.Node, as *pg.TypeName) {
		if _, name := analyze.SplitName(as.GetNames()); hasWord(n) && as != nil {
			if typed[n] = true; analyze.IsTimeType(name) {
				constants = append(constants, n)
			}
		}
	}
	analyze.Walk(tree, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.TypeCast:
			declare(n.GetArg(), n.GetTypeName())
		case *pg.ColumnDef:
			for _, c := range n.GetConstraints() {
				declare(c.GetConstraint().GetRawExpr(), n.GetTypeName())
			}
		case *pg.Node:
			if text := n.GetAConst().GetSval().GetSval(); hasWord(n) && !typed[n] && timeLike.MatchString(text) {
				unsure = text
			}
		case *pg.VariableSetStmt:
			return false
		}
		return true
	})
	return constants, unsure
}
