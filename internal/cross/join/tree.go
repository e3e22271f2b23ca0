package join

import (
	"slices"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
)

func quote(name string) string { return pgx.Identifier{name}.Sanitize() }

func parseStatement(sql string) (*pg.Node, error) { return analyze.Statement{SQL: sql}.Tree() }

// selectOf returns a select with no columns.
func selectOf(from []*pg.Node, where *pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		FromClause: from, WhereClause: where,
		Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}}}
}

func subquery(query *pg.Node, alias *pg.Alias) *pg.Node_RangeSubselect {
	return &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: query, Alias: alias}}
}

func columnRef(names ...string) *pg.Node {
	var fields []*pg.Node
	for _, name := range names {
		fields = append(fields, pg.MakeStrNode(name))
	}
	return pg.MakeColumnRefNode(fields, 0)
}

func sameColumn(ref *pg.ColumnRef) *pg.Node {
	return &pg.Node{Node: &pg.Node_ColumnRef{ColumnRef: ref}}
}

// bareName returns the name of an unqualified column reference, or "".
func bareName(n *pg.Node) string {
	if fields := n.GetColumnRef().GetFields(); len(fields) == 1 {
		return fields[0].GetString_().GetSval()
	}
	return ""
}

func stringsOf(nodes []*pg.Node) []string {
	var list []string
	for _, n := range nodes {
		list = append(list, n.GetString_().GetSval())
	}
	return list
}

func conjuncts(n *pg.Node) []*pg.Node { return analyze.Operands(pg.BoolExprType_AND_EXPR, n) }

func and(nodes ...*pg.Node) *pg.Node {
	switch nodes = analyze.Operands(pg.BoolExprType_AND_EXPR, nodes...); len(nodes) {
	case 0:
		return nil
	case 1:
		return nodes[0]
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, nodes, 0)
}

// find returns the messages of one type in some trees.
func find[T proto.Message](trees ...*pg.Node) (found []T) {
	for _, tree := range trees {
		analyze.Walk(tree, func(m proto.Message) bool {
			if t, ok := m.(T); ok {
				found = append(found, t)
			}
			return true
		})
	}
	return found
}

// contains says whether some trees have a message of one type that passes a test.
func contains[T proto.Message](test func(T) bool, trees ...*pg.Node) bool {
	return slices.ContainsFunc(find[T](trees...), test)
}

func every[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(t T) bool { return !test(t) })
}

func containsAll[T comparable](set, list []T) bool {
	return every(list, func(t T) bool { return slices.Contains(set, t) })
}

// ownRefs returns the column references of an expression that are not in its subqueries.
func ownRefs(expr *pg.Node) (refs []*pg.ColumnRef) {
	analyze.Walk(expr, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.ColumnRef:
			refs = append(refs, n)
		case *pg.SelectStmt:
			return false
		}
		return true
	})
	return refs
}
