package routine

import (
	"fmt"
	"slices"
	"strconv"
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
	samples   []string // of their types; see variable
	use       use
	within    *block
	lazy      bool   // it is a loop's query, which PostgreSQL runs a few rows at a time
	record    bool   // it fills a variable of type record
	into      string // that variable's sample
	simple    bool   // it is an expression that PL/pgSQL plans without its variables' values

	returned  bool     // its rows are the function's
	fills     []column // the outputs of a function in SQL, if it is the last statement
	counted   string   // see countedSQL
	failsLate bool     // it is a write that can fail after its last row
	listed    *listed
	trial     string         // see writer.trial
	tried     atomic.Bool    // it has succeeded after that
	shown     map[int]string // see shownSamples, if it fills a record
	described string         // the start of a query over its results, if it fills a record and the database has domains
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
	} else {
		c.simple = analyze.Find[*pg.SubLink](tree) == nil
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

func (w *writer) sqlStatement(sql, into string, strict bool, record, whole string) string {
	w.noteRecord(sql, record)
	c, tree, plan := w.study(sql)
	if w.count = nativeCount; c == nil {
		return whole
	}
	c.record, c.into = record != "", record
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
func (w *writer) loopQuery(text, record string) (_ *call, rows string) {
	w.noteRecord(text, record)
	c, tree, plan := w.study(text)
	if c == nil && record != "" && w.function.ReturnsSet { // for its columns
		c, tree, plan = w.studyCall(text)
	}
	if c == nil {
		return nil, text
	}
	c.record, c.into = record != "", record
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
		w.conflicts = w.conflicts || w.mayConflict(tree)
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
	w.noteSystemColumns(tree)
	w.collates = w.collates || w.mayCollate(tree)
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
	if w.bind(c, tree); c.record && w.err == nil {
		c.shown = shownSamples(c, tree)
	}
	if c.sql = w.print(tree); c.record && w.catalog.HasDomains() {
		c.described = w.print(after(tree))
	}
	c.listed = w.list(c, tree)
	var arguments []string
	for _, v := range c.variables {
		if v != oldRows && v != newRows {
			arguments = append(arguments, "cleave.readable_type(pg_catalog.pg_typeof("+v+"), "+printed(v)+")", printed(v))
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
	return unfolded(text)
}
