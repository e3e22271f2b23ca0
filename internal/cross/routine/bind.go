package routine

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// bind puts parameters in place of a statement's variables and transition tables.
func (w *writer) bind(c *call, tree *pg.Node) {
	parameter := func(v, sample string) *pg.Node {
		if !slices.Contains(c.variables, v) {
			c.variables, c.samples = append(c.variables, v), append(c.samples, sample)
		}
		return pg.MakeParamRefNode(int32(slices.Index(c.variables, v)+1), 0) //nolint:gosec // it is small
	}
	taken := w.namesIn(tree)
	named := slices.Concat(analyze.Results(tree), innerResults(tree))
	for _, xml := range analyze.Find[*pg.XmlExpr](tree) {
		named = append(named, xml.NamedArgs...)
	}
	for _, target := range named {
		if t := target.GetResTarget(); t.Name == "" {
			t.Name = resultName(t.Val)
		}
	}
	listed, hidden := listedRefs(tree), w.unfoldedRefs(c, tree)
	analyze.Replace(tree, func(n *pg.Node) *pg.Node {
		if table := n.GetRangeVar(); table != nil {
			return w.transitionTable(table, func(v string) *pg.Node { return parameter(v, "NULL::"+w.trigger.Table.Qualified+"[]") })
		}
		ref := n.GetColumnRef()
		v, sample, rest := w.variableOf(ref, taken)
		if v == "" {
			return nil
		}
		value := parameter(v, sample)
		if slices.Contains(hidden, ref) {
			value.GetParamRef().Number += unfoldedFrom
		}
		if rest == nil || !slices.Contains(listed, ref) {
			return value
		}
		return &pg.Node{Node: &pg.Node_AIndirection{AIndirection: &pg.A_Indirection{Arg: value, Indirection: rest}}}
	})
}

// unfoldedFrom is added to the number of a parameter that is one of unfoldedRefs, until its statement is printed.
const unfoldedFrom = 1 << 20

// unfolded puts each in an expression that is stable and cheap. A subquery would keep the planner from inlining a function, as PostgreSQL does.
func unfolded(sql string) string {
	return replaceParameters(sql, func(n int) string {
		if n < unfoldedFrom {
			return "$" + strconv.Itoa(n)
		}
		return fmt.Sprintf("(CASE WHEN pg_catalog.concat(0) IS NULL THEN $%d ELSE $%[1]d END)", n-unfoldedFrom)
	})
}

// unfoldedRefs returns the names whose values the planner must not see, since it would work out a branch that is not taken. PostgreSQL plans a
// simple expression without them, and before version 18 a function in SQL. A call that is not inlined needs all its arguments anyway.
func (w *writer) unfoldedRefs(c *call, tree *pg.Node) (refs []*pg.ColumnRef) {
	if c.simple {
		n := tree.GetSelectStmt().TargetList[0].GetResTarget().GetVal().GetFuncCall()
		inlined := slices.ContainsFunc(overloads(w.catalog, n, w.path), func(f *catalog.Function) bool { return !f.Builtin && f.Language == "sql" })
		return slices.DeleteFunc(analyze.Find[*pg.ColumnRef](tree), func(ref *pg.ColumnRef) bool {
			return !inlined && slices.ContainsFunc(n.GetArgs(), func(argument *pg.Node) bool { return argument.GetColumnRef() == ref })
		})
	}
	analyze.Walk(tree, func(m proto.Message) bool {
		switch m.(type) {
		case *pg.CaseExpr, *pg.CoalesceExpr:
			if w.function.Language == "sql" {
				refs = append(refs, analyze.Find[*pg.ColumnRef](m)...)
			}
		}
		return true
	})
	if !slices.ContainsFunc(analyze.Find[*pg.SelectStmt](tree), func(query *pg.SelectStmt) bool { return len(query.GroupClause)+len(query.DistinctClause) > 0 }) {
		return refs
	}
	return slices.DeleteFunc(analyze.Find[*pg.ColumnRef](tree), func(ref *pg.ColumnRef) bool { // an expression must be the same wherever it comes
		return !slices.ContainsFunc(refs, func(hidden *pg.ColumnRef) bool { return slices.Equal(strs(hidden.Fields), strs(ref.Fields)) })
	})
}

// resultName returns the name that a result has from a column or a variable, if any.
func resultName(value *pg.Node) string {
	if strings.HasPrefix(analyze.ColumnName(value), "cleave_arg_") {
		return "?column?"
	}
	for {
		inner := cmp.Or(value.GetTypeCast().GetArg(), value.GetCaseExpr().GetDefresult())
		if part := value.GetAIndirection(); part != nil && !slices.ContainsFunc(part.Indirection, func(n *pg.Node) bool { return n.GetAIndices() == nil }) {
			inner = part.Arg
		}
		if inner == nil {
			break
		}
		value = inner
	}
	if _, name := analyze.SplitName(value.GetColumnRef().GetFields()); !strings.HasPrefix(name, "cleave_arg_") {
		return name
	}
	return ""
}

// listedRefs returns the names that stand where a star means each of a row's fields. Elsewhere it means the row.
func listedRefs(tree *pg.Node) (refs []*pg.ColumnRef) {
	var items []*pg.Node
	for _, row := range analyze.Find[*pg.RowExpr](tree) {
		items = append(items, row.Args...)
	}
	for _, query := range analyze.Find[*pg.SelectStmt](tree) {
		for _, row := range query.ValuesLists {
			items = append(items, row.GetList().GetItems()...)
		}
	}
	for _, when := range analyze.Find[*pg.MergeWhenClause](tree) {
		items = append(items, when.Values...)
	}
	for _, target := range analyze.Find[*pg.ResTarget](tree) {
		if target.Name == "" { // as an UPDATE's never is
			items = append(items, target.Val)
		}
	}
	for _, item := range items {
		refs = append(refs, item.GetColumnRef())
	}
	return refs
}

// sortingRefs returns the names that PostgreSQL first looks for among a query's results, but for those that are a result themselves.
func sortingRefs(tree *pg.Node) (refs []*pg.ColumnRef) {
	for _, query := range analyze.Find[*pg.SelectStmt](tree) {
		items := slices.Concat(query.SortClause, query.GroupClause, query.DistinctClause)
		for i := 0; i < len(items); i++ { // it grows
			items = slices.Concat(items, items[i].GetGroupingSet().GetContent(), items[i].GetRowExpr().GetArgs())
			item := cmp.Or(items[i].GetSortBy().GetNode(), items[i])
			same := func(target *pg.Node) bool {
				return analyze.ColumnName(target.GetResTarget().GetVal()) == analyze.ColumnName(item)
			}
			if !slices.ContainsFunc(query.TargetList, same) {
				refs = append(refs, item.GetColumnRef())
			}
		}
	}
	return refs
}

func innerResults(tree *pg.Node) (targets []*pg.Node) {
	for _, query := range analyze.Find[*pg.SelectStmt](tree) {
		targets = append(targets, query.TargetList...)
	}
	return targets
}

// variableOf returns the variable or field that a name stands for, if any, and a star that follows it.
func (w *writer) variableOf(ref *pg.ColumnRef, taken func(*pg.ColumnRef, string) bool) (text, sample string, rest []*pg.Node) {
	var names []string
	for _, field := range ref.GetFields() {
		if field.GetAStar() != nil {
			rest = []*pg.Node{field}
		} else {
			names = append(names, field.GetString_().GetSval())
		}
	}
	if len(names) == 0 {
		return "", "", nil
	}
	v, known := w.scope[names[0]]
	fields := names[1:]
	if !known && len(names) > 1 && names[0] == w.function.Name {
		v, known = w.outermost[names[1]]
		fields = names[2:]
	}
	switch {
	case !known:
		return "", "", nil
	case taken(ref, names[0]):
		w.fail("has a variable or label %s with the name of a column or table. Rename it", names[0])
	case v.label || v.record && len(names) == 1:
		w.fail("uses all of record %s in a query, or a block's label. Name the fields", names[0])
	}
	for i := range names {
		names[i] = quote(names[i])
	}
	if sample = v.sample; sample != "" && len(fields) > 0 {
		sample = "(" + sample + ")." + strings.Join(fields, ".")
	}
	return strings.Join(names, "."), sample, rest
}

// namesIn returns a test for the names that PostgreSQL could take for something of the statement's own.
func (w *writer) namesIn(tree *pg.Node) func(*pg.ColumnRef, string) bool {
	var relations, columns, inserted []string
	insert := tree.GetInsertStmt()
	var locked []*pg.RangeVar // which are aliases
	for _, clause := range analyze.Find[*pg.LockingClause](tree) {
		locked = append(locked, analyze.Find[*pg.RangeVar](clause)...)
	}
	for _, n := range slices.DeleteFunc(analyze.Find[*pg.RangeVar](tree), func(n *pg.RangeVar) bool { return slices.Contains(locked, n) }) {
		table, names := w.tableOf(n, tree), []string{n.Relname}
		for i := 0; table != nil && i < len(table.Columns); i++ {
			names = append(names, table.Columns[i].Name)
		}
		if relations = append(relations, n.Relname); n == insert.GetRelation() {
			inserted = names
		} else {
			columns = append(columns, names...)
		}
	}
	for _, alias := range analyze.Find[*pg.Alias](tree) {
		relations, columns = append(relations, alias.Aliasname), append(append(columns, alias.Aliasname), strs(alias.Colnames)...)
	}
	for _, with := range analyze.Find[*pg.CommonTableExpr](tree) {
		columns = append(columns, strs(with.Aliascolnames)...)
	}
	for _, from := range analyze.Find[*pg.RangeFunction](tree) {
		for _, f := range analyze.Find[*pg.FuncCall](from) {
			columns = append(append(columns, "key", "value", "ordinality"), strs(f.Funcname)...)
		}
	}
	for _, def := range analyze.Find[*pg.ColumnDef](tree) {
		columns = append(columns, def.Colname)
	}
	for _, target := range innerResults(tree) {
		columns = append(columns, target.GetResTarget().Name)
	}
	var afterwards []*pg.ColumnRef // where an insert's own columns can be named
	if insert != nil {
		afterwards = analyze.Find[*pg.ColumnRef](&pg.InsertStmt{ReturningList: insert.ReturningList, OnConflictClause: insert.OnConflictClause})
	}
	sorting := sortingRefs(tree)
	return func(ref *pg.ColumnRef, name string) bool {
		if len(ref.Fields) > 1 {
			return slices.Contains(relations, name)
		}
		return slices.Contains(columns, name) || slices.Contains(inserted, name) && slices.Contains(afterwards, ref) ||
			slices.Contains(sorting, ref) && !strings.HasPrefix(name, "cleave_arg_")
	}
}

func strs(nodes []*pg.Node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.GetString_().GetSval())
	}
	return all
}

// tableOf returns nil for a WITH query's name.
func (w *writer) tableOf(n *pg.RangeVar, tree *pg.Node) *catalog.Relation {
	_, transition := w.transitionOf(n)
	if n.Schemaname == "" && slices.ContainsFunc(analyze.Find[*pg.CommonTableExpr](tree), func(with *pg.CommonTableExpr) bool { return with.Ctename == n.Relname }) {
		if transition {
			w.fail("has a WITH query with a transition table's name")
		}
		return w.cache.Catalog().Lookup(w.path, "", n.Relname)
	}
	if transition {
		return w.trigger.Table
	}
	table := w.cache.Catalog().Lookup(w.path, n.Schemaname, n.Relname)
	if table == nil {
		w.fail("names %s, which is temporary or does not exist", n.Relname)
	} else {
		w.carries(table)
	}
	return table
}

func (w *writer) transitionOf(n *pg.RangeVar) (v string, ok bool) {
	if w.trigger.Table == nil || n.Schemaname != "" {
		return "", false
	}
	if n.Relname == w.trigger.NewTable {
		return newRows, true
	}
	return oldRows, n.Relname == w.trigger.OldTable
}

func (w *writer) transitionTable(n *pg.RangeVar, parameter func(string) *pg.Node) *pg.Node {
	v, ok := w.transitionOf(n)
	if !ok {
		return nil
	}
	rows, _ := analyze.ParseExpression("(SELECT * FROM pg_catalog.unnest($1))")
	analyze.Find[*pg.FuncCall](rows)[0].Args[0] = parameter(v)
	return &pg.Node{Node: &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{
		Subquery: rows.GetSubLink().Subselect, Alias: cmp.Or(n.Alias, &pg.Alias{Aliasname: n.Relname}),
	}}}
}
