package shape

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Range returns a query for the keys of the rows that an update, a deletion or a locking query of one table would take. The query
// has the statement's parameters, and locks nothing. The table is nil if no such query can tell.
func Range(sql string, plan *analyze.Plan, cat *catalog.Catalog) (*catalog.Relation, string) {
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if err != nil || len(analyze.Find[*pg.WithClause](tree)) > 0 || tree.GetSelectStmt().GetLimitCount() != nil {
		return nil, ""
	}
	return matching(tree, plan, cat)
}

// Condition returns such a query for the rows that an Update or a Lock may take, or "". It reads no other rows.
func (s *Statement) Condition() string {
	tree, err := analyze.Statement{SQL: s.SQL}.Tree()
	if err != nil || s.nested || s.Table.RowSecurity || s.Table.HasRules || len(analyze.Find[*pg.RangeVar](tree)) > 1 {
		return ""
	}
	where := cmp.Or(tree.GetUpdateStmt().GetWhereClause(), tree.GetDeleteStmt().GetWhereClause(), tree.GetSelectStmt().GetWhereClause())
	if analyze.Find[*pg.SQLValueFunction](where) != nil { // such as CURRENT_TIMESTAMP, which is its transaction's
		return ""
	}
	_, sql := matching(tree, s.plan, s.catalog)
	return sql
}

func matching(tree *pg.Node, plan *analyze.Plan, cat *catalog.Catalog) (*catalog.Relation, string) {
	var name *pg.RangeVar
	keys := &pg.SelectStmt{Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
	switch update, remove, query := tree.GetUpdateStmt(), tree.GetDeleteStmt(), tree.GetSelectStmt(); {
	case update != nil:
		name, keys.FromClause, keys.WhereClause = update.GetRelation(), update.GetFromClause(), update.GetWhereClause()
	case remove != nil:
		name, keys.FromClause, keys.WhereClause = remove.GetRelation(), remove.GetUsingClause(), remove.GetWhereClause()
	case waitsForRows(query):
		name, keys.WhereClause = query.GetFromClause()[0].GetRangeVar(), query.GetWhereClause()
	}
	w := &writer{Statement: &Statement{Kind: Read, plan: plan, catalog: cat}}
	for _, call := range analyze.Find[*pg.FuncCall](keys) {
		w.block(w.call(call) != "", ErrUnknownCode)
	}
	table := target(name, plan, cat)
	if table == nil || RowKey(table) == nil || w.err != nil || len(analyze.Find[*pg.LockingClause](keys)) > 0 {
		return nil, ""
	}
	keys.FromClause = slices.Concat([]*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: name}}}, keys.GetFromClause())
	for _, c := range RowKey(table) {
		column := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(aliasOf(name)), pg.MakeStrNode(c.Name)}, 0)
		keys.TargetList = append(keys.TargetList, pg.MakeResTargetNodeWithVal(column, 0))
	}
	text, err := analyze.Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: keys}})
	if err != nil {
		return nil, ""
	}
	return table, text + " LIMIT 100000" // which bounds the router's memory
}
