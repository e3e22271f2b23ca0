package analyze

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ParseExpression parses one expression.
func ParseExpression(sql string) (*pg.Node, error) {
	parsed, err := Parse("SELECT " + sql)
	if err != nil {
		return nil, err
	}
	targets := parsed[0].GetStmt().GetSelectStmt().GetTargetList()
	if len(targets) == 0 { // as PostgreSQL prints the definition of what has just been dropped
		return nil, errors.New("an expression is missing")
	}
	return targets[0].GetResTarget().GetVal(), nil
}

// Replace changes a tree in place. Wherever with returns a node, that takes the place of the one that it was given.
func Replace(tree proto.Message, with func(*pg.Node) *pg.Node) {
	if n, ok := tree.(*pg.Node); ok {
		if other := with(n); other != nil {
			n.Node = other.GetNode()
			return
		}
	}
	tree.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				Replace(value.List().Get(i).Message().Interface(), with)
			}
		default:
			Replace(value.Message().Interface(), with)
		}
		return true
	})
}

// ReplaceCalls puts expressions in place of calls, and reports whether there were any. With returns the name that a
// call gives its result column, which the column keeps, and the expression; or "" to leave a node alone.
func ReplaceCalls(tree *pg.Node, with func(*pg.Node) (name, sql string)) (changed bool) {
	NameResults(tree, func(n *pg.Node) string { name, _ := with(n); return name })
	for _, from := range Find[*pg.RangeFunction](tree) {
		if len(from.Functions) != 1 {
			continue
		}
		item := from.Functions[0].GetList().GetItems()
		name, sql := with(item[0])
		if name == "" {
			continue
		}
		if expression, _ := ParseExpression(sql); expression.GetFuncCall() == nil { // FROM takes only what looks like a call
			item[0] = &pg.Node{Node: &pg.Node_CoalesceExpr{CoalesceExpr: &pg.CoalesceExpr{Args: []*pg.Node{item[0]}}}}
			from.Alias = cmp.Or(from.Alias, &pg.Alias{Aliasname: name})
		}
	}
	Replace(tree, func(n *pg.Node) *pg.Node {
		name, sql := with(n)
		if name == "" {
			return nil
		}
		expression, err := ParseExpression(sql)
		changed = changed || err == nil
		return expression
	})
	return changed
}

// PrintExpression turns an expression's tree into SQL.
func PrintExpression(expression *pg.Node) (string, error) {
	if n := expression.GetParamRef().GetNumber(); n > 0 { // as most values of an insert are
		return "$" + strconv.Itoa(int(n)), nil
	}
	sql, err := Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(expression, 0)},
		Op:         pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}}})
	return strings.TrimPrefix(sql, "SELECT "), err
}

// Find returns the messages of one type in a tree, each ahead of those inside it.
func Find[T proto.Message](tree proto.Message) (found []T) {
	Walk(tree, func(m proto.Message) bool {
		if wanted, ok := m.(T); ok {
			found = append(found, wanted)
		}
		return true
	})
	return found
}

// NameResults writes out the name that a result column has from its expression, so that it outlasts a rewrite.
// NameOf is given the part of the expression that names it, and returns "" to leave the column alone.
func NameResults(tree *pg.Node, nameOf func(*pg.Node) string) {
	for _, target := range Find[*pg.ResTarget](tree) {
		if target.Name == "" && target.Val != nil {
			target.Name = nameOf(namingPart(target.Val))
		}
	}
}

// namingPart looks through what passes a name on, as PostgreSQL's FigureColname does.
func namingPart(n *pg.Node) *pg.Node {
	inner := cmp.Or(n.GetTypeCast().GetArg(), n.GetCollateClause().GetArg(), n.GetCaseExpr().GetDefresult())
	if inner == nil {
		return n
	}
	return namingPart(inner)
}

// Results returns the columns that a statement gives its client.
func Results(tree *pg.Node) []*pg.Node {
	return slices.Concat(tree.GetSelectStmt().GetTargetList(), tree.GetInsertStmt().GetReturningList(),
		tree.GetUpdateStmt().GetReturningList(), tree.GetDeleteStmt().GetReturningList())
}
