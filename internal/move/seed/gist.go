package seed

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
)

// gist is a printed definition without what changes when it is parsed and printed again, as seeding does: brackets, the
// labels that constants get, and where an array's cast stands. Versions of PostgreSQL also differ in whether they qualify
// the columns of a query's only table.
func (d definition) gist(sameVersion bool) string {
	statements, err := analyze.Parse(d.printed)
	if err != nil { // newer syntax
		return d.printed
	}
	var all []string
	for _, statement := range statements {
		for _, cast := range analyze.Find[*pg.TypeCast](statement) {
			castItems(cast)
		}
		analyze.Replace(statement, func(n *pg.Node) *pg.Node {
			if cast := n.GetTypeCast(); len(cast.GetArg().GetAArrayExpr().GetElements()) > 0 {
				return cast.Arg
			}
			return nil
		})
		for _, query := range analyze.Find[*pg.SelectStmt](statement) {
			dropLabels(query)
			if !sameVersion {
				unqualify(query)
			}
		}
		text, err := analyze.Print(statement.Stmt)
		if err != nil {
			return d.printed
		}
		all = append(all, text)
	}
	return strings.Join(all, "; ")
}

// castItems gives each item of an array the cast that the array has, as the parser does.
func castItems(cast *pg.TypeCast) {
	items := cast.GetArg().GetAArrayExpr().GetElements()
	for i, item := range items {
		of := &pg.TypeName{Names: cast.TypeName.Names, Typmods: cast.TypeName.Typmods, Typemod: cast.TypeName.Typemod}
		items[i] = &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: item, TypeName: of}}}
	}
}

// dropLabels drops those that PostgreSQL makes up: the name of a cast's type, or none.
func dropLabels(query *pg.SelectStmt) {
	for _, n := range query.TargetList {
		target := n.GetResTarget()
		if _, cast := analyze.SplitName(target.GetVal().GetTypeCast().GetTypeName().GetNames()); target.Name == cast || target.Name == "?column?" {
			target.Name = ""
		}
	}
}

// unqualify leaves alone the columns in subqueries, where a bare name would mean another table's.
func unqualify(query *pg.SelectStmt) {
	if len(query.FromClause) != 1 || query.FromClause[0].GetJoinExpr() != nil {
		return
	}
	var names []string
	analyze.Walk(query.FromClause[0], func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.RangeVar:
			names = append(names, n.Relname)
		case *pg.Alias:
			names = append(names, n.Aliasname)
		}
		_, inner := m.(*pg.SelectStmt)
		return !inner
	})
	analyze.Walk(query, func(m proto.Message) bool {
		column, ok := m.(*pg.ColumnRef)
		if ok && len(column.Fields) == 2 && column.Fields[1].GetAStar() == nil && slices.Contains(names, column.Fields[0].GetString_().GetSval()) {
			column.Fields = column.Fields[1:]
		}
		inner, ok := m.(*pg.SelectStmt)
		return !ok || inner == query
	})
}
