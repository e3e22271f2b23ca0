package routine

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A call is a statement or an expression that a copy leaves to the router.
type call struct {
	number    int
	sql       string   // with a parameter for each of these
	variables []string // as the copy names them; "" is the old transition table, and " " the new
	use       use
	within    *block
	lazy      bool // it is a loop's query, which PostgreSQL runs a few rows at a time
	record    bool // it fills a variable of type record

	returned  bool     // its rows are the function's
	fills     []column // the outputs of a function in SQL, if it is the last statement
	counted   string   // see countedSQL
	failsLate bool     // it is a write that can fail after its last row
	listed    *listed
	trial     string      // see writer.trial
	tried     atomic.Bool // it has succeeded after that
	described string      // the start of a query over its results, if it fills a record and the database has domains
}

// use is what a copy does with a call's rows.
type use int

const (
	countRows use = iota
	takeRows
	takeValue
)

const oldRows, newRows = "", " "

// No call may have these. They would change what the copy depends on, or tell that no function is running.
const forbidden = analyze.Opaque | analyze.SessionState | analyze.Temp | analyze.HiddenDDL | analyze.HiddenTiming | analyze.HiddenListen | analyze.Private |
	analyze.Commits | analyze.TriggerDepth | analyze.TimeOfStatement | analyze.Named | analyze.Advisory | analyze.LargeObjects | analyze.Consults | analyze.RuleSelects

// expression returns what takes an expression's place, and has any call come ahead of its statement.
func (w *writer) expression(text string) string {
	c, tree, _ := w.study("SELECT " + text)
	if c == nil {
		return text
	}
	if len(tree.GetSelectStmt().GetTargetList()) != 1 {
		w.fail("has an expression of several columns")
	}
	if query := tree.GetSelectStmt(); query.FromClause != nil {
		limit(query, 2)
	}
	w.ahead += w.add(c, tree, takeValue)
	return mark(c, valueMark)
}

// local returns an expression that no call can come ahead of.
func (w *writer) local(text string) string {
	if c, _, _ := w.study("SELECT " + text); c != nil {
		w.fail("uses a table or the session in ASSERT, or after a CASE statement's WHEN")
	}
	return text
}

const setFound = " FOUND := cleave_count > 0;"

func (w *writer) perform(text string) string {
	c, tree, _ := w.study("SELECT " + text)
	if c == nil {
		w.count = nativeCount
		return "PERFORM " + text + ";"
	}
	w.count = "cleave_count"
	return w.add(c, tree, countRows) + setFound
}

func (w *writer) sqlStatement(sql, into string, strict, record bool, whole string) string {
	c, tree, plan := w.study(sql)
	if w.count = nativeCount; c == nil {
		return whole
	}
	c.record = record
	query := tree.GetSelectStmt()
	if (query != nil || len(analyze.Results(tree))+len(tree.GetMergeStmt().GetReturningList()) > 0) != (into != "") {
		w.fail("has a query with no INTO, or an INTO with no rows")
	}
	switch {
	case into == "":
		w.count = "cleave_count"
		return w.add(c, tree, countRows) + setFound
	case query != nil && strict:
		limit(query, 2)
	case query != nil:
		limit(query, 1)
	default:
		code := w.add(c, tree, takeRows)
		c.counted, c.failsLate = w.countedSQL(tree), checksAtEnd(plan) || plan.AfterTriggers != nil
		return code + setFound + " IF cleave_count > 1 THEN RAISE too_many_rows USING MESSAGE = 'query returned more than one row', " +
			"HINT = 'Make sure the query returns a single row, or use LIMIT 1.'; END IF; " + mark(c, rowsMark) + " " + into + ";"
	}
	return w.add(c, tree, takeRows) + mark(c, rowsMark) + " " + into + ";"
}

// limit has a query read and lock no more rows than PL/pgSQL would ask it for.
func limit(query *pg.SelectStmt, rows int64) {
	most := pg.MakeAConstIntNode(rows, 0)
	if query.LimitCount != nil {
		most = &pg.Node{Node: &pg.Node_MinMaxExpr{MinMaxExpr: &pg.MinMaxExpr{Op: pg.MinMaxOp_IS_LEAST, Args: []*pg.Node{query.LimitCount, most}}}}
	}
	if query.LimitOption != pg.LimitOption_LIMIT_OPTION_WITH_TIES && (query.LimitCount.GetAConst().GetIval().GetIval() != 1) {
		query.LimitCount, query.LimitOption = most, pg.LimitOption_LIMIT_OPTION_COUNT
	}
}

// loopQuery is expression for a FOR loop's query. PostgreSQL runs that a few rows at a time, between the loop's statements.
func (w *writer) loopQuery(text string, record bool) (_ *call, rows string) {
	c, tree, plan := w.study(text)
	if c == nil && record && w.function.ReturnsSet { // for its columns
		c, tree, plan = w.studyCall(text)
	}
	if c == nil {
		return nil, text
	}
	c.record = record
	if c.lazy = plan.Kind == analyze.Select; c.lazy && (len(plan.Locks) > 0 || plan.State.Volatile) {
		w.fail("loops over a query that locks rows or calls a volatile function")
	}
	w.ahead += w.add(c, tree, takeRows)
	return c, mark(c, rowsMark)
}

// study returns nil for a statement that can stay in the copy.
func (w *writer) study(sql string) (*call, *pg.Node, *analyze.Plan) {
	c, tree, plan := w.studyCall(sql)
	if c == nil {
		return nil, nil, nil
	}
	if s := plan.State; plan.Only(0) && len(tablesOf(plan))+len(plan.Stored) == 0 && !s.Any() && !s.Volatile && !s.Calls && !s.AsksSetting && !s.AsksServer && s.Inspects == "" {
		return nil, nil, nil
	}
	return c, tree, plan
}

// studyCall returns nil only if the function has an obstacle.
func (w *writer) studyCall(sql string) (*call, *pg.Node, *analyze.Plan) {
	if w.err != nil {
		return nil, nil, nil
	}
	found, err := w.cache.Get(sql, w.path)
	if err != nil || len(found) != 1 {
		w.fail("has SQL that cannot be read")
		return nil, nil, nil
	}
	plan := found[0].Plan
	tree, _ := found[0].Tree()
	if plan.Kind < analyze.Select || plan.Kind > analyze.Merge || plan.Traits()&forbidden != 0 || plan.State.AsksQuery || plan.State.Cursors || plan.State.TakesCursor {
		w.fail("has dynamic SQL, DDL, a cursor, an advisory lock or a change of settings, or asks how it was called, in or behind: %s", analyze.Abridge(plan.Shape, 80))
		return nil, nil, nil
	}
	if !w.function.Volatile && len(tablesOf(plan)) > 0 { // all its queries have one snapshot
		if w.queries++; w.queries > 1 || w.loops > 0 || len(plan.Writes)+len(plan.Locks) > 0 {
			w.fail("is not VOLATILE, and writes, or has more than one query of tables")
		}
	}
	return &call{within: w.block}, tree, plan
}

func tablesOf(p *analyze.Plan) []*catalog.Relation {
	return slices.Concat(p.Writes, p.Locks, p.Reads, p.Sequences)
}

// add makes a call of a statement, and returns the code that asks for it and finds its answer.
func (w *writer) add(c *call, tree *pg.Node, u use) string {
	if w.err != nil {
		return ""
	}
	c.number, c.use = len(w.calls), u
	w.calls = append(w.calls, c)
	c.trial = w.trial(tree)
	w.bind(c, tree)
	if c.sql = w.print(tree); c.record && w.catalog.HasDomains() {
		c.described = w.print(after(tree))
	}
	c.listed = w.list(c, tree)
	var arguments []string
	for _, v := range c.variables {
		if v != oldRows && v != newRows {
			arguments = append(arguments, "pg_catalog.format_type(pg_catalog.pg_typeof("+v+"), -1)", printed(v))
		}
	}
	unanswered := "RETURN;"
	if u == countRows {
		unanswered = "IF cleave_n > cleave_last THEN RETURN; END IF; cleave_count := " + strconv.Itoa(guessedCount) + ";"
	}
	return mark(c, trialMark) + fmt.Sprintf(" cleave_n := cleave_n + 1; IF cleave_n > cleave_known THEN %s %s ELSE cleave_count := cleave_counts[cleave_n]; %s END IF; ",
		event(callEvent, c.number, arguments...), unanswered, mark(c, answerMark))
}

func (w *writer) print(tree *pg.Node) string {
	text, err := analyze.Print(tree)
	if err != nil {
		w.fail("has SQL that cannot be printed")
	}
	return text
}

// bind puts parameters in place of a statement's variables and transition tables.
func (w *writer) bind(c *call, tree *pg.Node) {
	parameter := func(v string) *pg.Node {
		if !slices.Contains(c.variables, v) {
			c.variables = append(c.variables, v)
		}
		return pg.MakeParamRefNode(int32(slices.Index(c.variables, v)+1), 0) //nolint:gosec // it is small
	}
	taken := w.namesIn(tree)
	for _, target := range slices.Concat(analyze.Results(tree), innerResults(tree)) {
		if t := target.GetResTarget(); t.Name == "" {
			t.Name = resultName(t.Val)
		}
	}
	listed := listedRefs(tree)
	analyze.Replace(tree, func(n *pg.Node) *pg.Node {
		if table := n.GetRangeVar(); table != nil {
			return w.transitionTable(table, parameter)
		}
		ref := n.GetColumnRef()
		v, rest := w.variableOf(ref, taken)
		switch {
		case v == "":
			return nil
		case rest == nil || !slices.Contains(listed, ref):
			return parameter(v)
		}
		return &pg.Node{Node: &pg.Node_AIndirection{AIndirection: &pg.A_Indirection{Arg: parameter(v), Indirection: rest}}}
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
func (w *writer) variableOf(ref *pg.ColumnRef, taken func(*pg.ColumnRef, string) bool) (text string, rest []*pg.Node) {
	var names []string
	for _, field := range ref.GetFields() {
		if field.GetAStar() != nil {
			rest = []*pg.Node{field}
		} else {
			names = append(names, field.GetString_().GetSval())
		}
	}
	if len(names) == 0 {
		return "", nil
	}
	v, known := w.scope[names[0]]
	if !known && len(names) > 1 && names[0] == w.function.Name {
		v, known = w.outermost[names[1]]
	}
	switch {
	case !known:
		return "", nil
	case taken(ref, names[0]):
		w.fail("has a variable or label %s with the name of a column or table. Rename it", names[0])
	case v.label || v.record && len(names) == 1:
		w.fail("uses all of record %s in a query, or a block's label. Name the fields", names[0])
	}
	for i := range names {
		names[i] = quote(names[i])
	}
	return strings.Join(names, "."), rest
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
