package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// ContainedWrite reads only the rows which it locks: an upsert of a list of values, or a delete by a plain condition.
type ContainedWrite struct {
	Table *catalog.Relation
	Picks []int  // the parameters that choose its rows
	Count string // of a delete: a query with its parameters, that counts the rows which it would find
}

// RecognizeContainedWrite returns nil for any other statement. Its values must be parameters.
func RecognizeContainedWrite(sql string, plan *analyze.Plan, cat *catalog.Catalog) *ContainedWrite {
	tree, err := analyze.Statement{SQL: sql}.Tree()
	if err != nil || len(analyze.Find[*pg.RangeVar](tree)) != 1 || len(plan.Rereads)+len(plan.Steady) > 0 || cat.HasHiddenCode() {
		return nil
	}
	c := &ContainedWrite{Table: target(analyze.Find[*pg.RangeVar](tree)[0], plan, cat)}
	if c.Table == nil || slices.ContainsFunc(slices.Concat(plan.Reads, plan.Locks), func(rel *catalog.Relation) bool { return rel != c.Table }) || mayReadMore(tree, plan) {
		return nil
	}
	if in := tree.GetInsertStmt(); in != nil && c.takeUpsert(in) || c.takeDelete(tree) {
		return c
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

func (c *ContainedWrite) takeUpsert(in *pg.InsertStmt) bool {
	conflict, rows := in.GetOnConflictClause(), in.GetSelectStmt().GetSelectStmt().GetValuesLists()
	var key []*catalog.Column
	for _, element := range conflict.GetInfer().GetIndexElems() {
		key = append(key, c.Table.Column(element.GetIndexElem().GetName()))
	}
	for _, unique := range c.Table.UniqueKeys {
		if unique.Name == conflict.GetInfer().GetConname() {
			key = unique.Columns
		}
	}
	if len(rows) != 1 || conflict.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE {
		return false
	}
	for i, value := range rows[0].GetList().GetItems() {
		column := c.Table.Columns[min(i, len(c.Table.Columns)-1)]
		if i < len(in.GetCols()) {
			column = c.Table.Column(in.GetCols()[i].GetResTarget().GetName())
		}
		if slices.Contains(key, column) {
			c.pickBy(value)
		}
	}
	return true
}

func (c *ContainedWrite) takeDelete(tree *pg.Node) bool {
	remove := tree.GetDeleteStmt()
	where := remove.GetWhereClause()
	if where == nil || c.Table.RowSecurity || c.Table.HasRules || c.Table.Children != nil || where.GetCurrentOfExpr() != nil ||
		len(analyze.Find[*pg.FuncCall](where))+len(analyze.Find[*pg.SQLValueFunction](where)) > 0 || remove.GetUsingClause() != nil || remove.GetWithClause() != nil ||
		slices.ContainsFunc(c.Table.Triggers, func(t *catalog.Trigger) bool { return t.Before && t.Events&catalog.Delete != 0 }) {
		return false
	}
	c.pickBy(where)
	count := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode("count")}, nil, 0)
	count.GetFuncCall().AggStar = true
	var err error
	c.Count, err = analyze.Print(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, WhereClause: where,
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(count, 0)}, FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: remove.GetRelation()}}},
	}}})
	return err == nil && len(c.Picks) == len(analyze.Find[*pg.ParamRef](tree))
}

func (c *ContainedWrite) pickBy(n *pg.Node) {
	for _, param := range analyze.Find[*pg.ParamRef](n) {
		c.Picks = append(c.Picks, int(param.GetNumber())-1)
	}
}
