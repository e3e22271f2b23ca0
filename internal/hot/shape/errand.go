package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Errand is a write that reads only the rows which it locks: an upsert of a list of values, or a delete by a plain condition.
type Errand struct {
	Table *catalog.Relation
	Picks []int  // the parameters that choose its rows
	Count string // of a delete: a query with its parameters, that counts the rows which it would find
}

// RecognizeErrand returns nil for any other statement. Its values must be parameters.
func RecognizeErrand(sql string, plan *analyze.Plan, cat *catalog.Catalog) *Errand {
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if err != nil || len(analyze.Find[*pg.RangeVar](tree)) != 1 || len(plan.Rereads)+len(plan.Steady) > 0 || cat.HasHiddenCode() {
		return nil
	}
	e := &Errand{Table: target(analyze.Find[*pg.RangeVar](tree)[0], plan, cat)}
	if e.Table == nil || slices.ContainsFunc(slices.Concat(plan.Reads, plan.Locks), func(rel *catalog.Relation) bool { return rel != e.Table }) || mayReadMore(tree, plan) {
		return nil
	}
	if in := tree.GetInsertStmt(); in != nil && e.takeUpsert(in) || e.takeDelete(tree) {
		return e
	}
	return nil
}

// mayReadMore says whether a write's text or its stable triggers could read other rows of its table than it changes.
func mayReadMore(tree *pg.Node, plan *analyze.Plan) bool {
	hasStable := func(table *catalog.Relation) bool {
		return len(table.Policies.Reads) > 0 || slices.ContainsFunc(table.Triggers, func(t *catalog.Trigger) bool { return !t.Function.Volatile })
	}
	return len(analyze.Find[*pg.SubLink](tree)) > 0 || slices.ContainsFunc(plan.Writes, hasStable) || slices.ContainsFunc(analyze.Find[*pg.FuncCall](tree), func(call *pg.FuncCall) bool {
		_, name := analyze.SplitName(call.GetFuncname())
		return slices.Contains(plan.Stored, name)
	})
}

func (e *Errand) takeUpsert(in *pg.InsertStmt) bool {
	conflict, rows := in.GetOnConflictClause(), in.GetSelectStmt().GetSelectStmt().GetValuesLists()
	var key []*catalog.Column
	for _, element := range conflict.GetInfer().GetIndexElems() {
		key = append(key, e.Table.Column(element.GetIndexElem().GetName()))
	}
	for _, unique := range e.Table.UniqueKeys {
		if unique.Name == conflict.GetInfer().GetConname() {
			key = unique.Columns
		}
	}
	if len(rows) != 1 || conflict.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE {
		return false
	}
	for i, value := range rows[0].GetList().GetItems() {
		column := e.Table.Columns[min(i, len(e.Table.Columns)-1)]
		if i < len(in.GetCols()) {
			column = e.Table.Column(in.GetCols()[i].GetResTarget().GetName())
		}
		if slices.Contains(key, column) {
			e.pickBy(value)
		}
	}
	return true
}

func (e *Errand) takeDelete(tree *pg.Node) bool {
	remove := tree.GetDeleteStmt()
	where := remove.GetWhereClause()
	if where == nil || e.Table.RowSecurity || e.Table.HasRules || e.Table.Children != nil || where.GetCurrentOfExpr() != nil ||
		len(analyze.Find[*pg.FuncCall](where))+len(analyze.Find[*pg.SQLValueFunction](where)) > 0 || remove.GetUsingClause() != nil || remove.GetWithClause() != nil ||
		slices.ContainsFunc(e.Table.Triggers, func(t *catalog.Trigger) bool { return t.Before && t.Events&catalog.Delete != 0 }) {
		return false
	}
	e.pickBy(where)
	count := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode("count")}, nil, 0)
	count.GetFuncCall().AggStar = true
	var err error
	e.Count, err = analyze.Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, WhereClause: where,
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(count, 0)}, FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: remove.GetRelation()}}},
	}}})
	return err == nil && len(e.Picks) == len(analyze.Find[*pg.ParamRef](tree))
}

func (e *Errand) pickBy(n *pg.Node) {
	for _, param := range analyze.Find[*pg.ParamRef](n) {
		e.Picks = append(e.Picks, int(param.GetNumber())-1)
	}
}
