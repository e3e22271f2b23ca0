package shape

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A trigger that sets columns, raises errors or has variables is run by the rehearsal, as a DO block in which each insert is only tried.
// The row is then carried as the triggers have left it. It meets them again if it is ever inserted with them firing, so they must
// leave it as it is the second time. The rehearsal tries that too, if they read what they set.

// block is such a trigger.
type block struct {
	*catalog.Trigger
	text      string
	evaluates []*pg.Node
	decides   bool // what the row is, or whether it passes
}

// addBlock takes a trigger that has been read, with its trials.
func (ts *triggers) addBlock(trigger *catalog.Trigger, def *pg.CreateTrigStmt, decides bool, trials []trial) {
	b, logs := block{Trigger: trigger, decides: decides}, false
	trials = slices.DeleteFunc(trials, func(t trial) bool { return t.insert != "" && !ts.varies(t.value, true) })
	body := analyze.AsBlock(trigger.Function.Source, func(in *pg.InsertStmt) string {
		terms, text := []string{"true"}, ts.printInsert(in)
		for _, t := range trials {
			if t.insert == text {
				terms = append(terms, ts.passesTrial(t, ts.printEither(t.value)))
			}
		}
		logs = true
		return "IF NOT (" + strings.Join(terms, " AND ") + ") THEN RAISE ''; END IF;"
	})
	if def.GetWhenClause() != nil {
		body = "IF " + ts.print(def.GetWhenClause()) + " THEN " + body + " END IF;"
	}
	for _, t := range trials {
		b.evaluates = append(b.evaluates, asQuery(t.value))
		ts.block(decides && trigger.Function.Definer != "" && ts.mayAskRole(t.value), errTrigger)
	}
	for i, c := range ts.table.Columns {
		used := analyze.ReadsField(body, c.Name)
		if used && (decides || trigger.Before) {
			ts.tested = append(ts.tested, i)
		}
		ts.block(trigger.Before && c.Generated && used, errReacts)
	}
	ts.fires, ts.logsEarly = ts.fires || logs, ts.logsEarly || logs && trigger.Before
	b.text = ts.declarations(trigger, def) + analyze.WithToldTime(body) + " OPEN cleave_rows FOR SELECT new.*; END"
	ts.blocks = append(ts.blocks, b)
}

// mayAskRole says whether an expression could differ for the role that runs it.
func (ts *triggers) mayAskRole(n *pg.Node) bool {
	text := ts.printEither(n)
	return slices.ContainsFunc(append([]string{"current_user", "current_role", "current_schema"}, ts.calls...), func(name string) bool { return strings.Contains(text, name) }) ||
		slices.ContainsFunc(analyze.Find[*pg.SQLValueFunction](n), func(f *pg.SQLValueFunction) bool { return f.GetOp() == pg.SQLValueFunctionOp_SVFOP_USER })
}

// declarations begins a block with what a trigger is given. See cleave.run_trigger.
func (ts *triggers) declarations(trigger *catalog.Trigger, def *pg.CreateTrigStmt) string {
	operation, when, old, argv := "INSERT", "AFTER", "", "NULL"
	if ts.event == catalog.Update {
		operation, old = "UPDATE", "FETCH cleave_rows INTO old;"
	}
	if trigger.Before {
		when = "BEFORE"
	}
	var args []string
	for i, arg := range def.GetArgs() {
		args = append(args, arg.GetString_().GetSval())
		argv = literal.Text(fmt.Sprintf("[0:%d]=%s", i, literal.Array(args)))
	}
	parts := []string{fmt.Sprintf("DECLARE new %[1]s; old %[1]s; cleave_rows refcursor := 'cleave_rows';", ts.table.Table)}
	for _, v := range [][3]string{
		{"tg_op", "text", literal.Text(operation)}, {"tg_when", "text", literal.Text(when)}, {"tg_level", "text", "'ROW'"}, {"tg_name", "name", literal.Text(trigger.Name)},
		{"tg_table_schema", "name", literal.Text(ts.Table.Schema)}, {"tg_table_name", "name", literal.Text(ts.Table.Name)}, {"tg_relname", "name", literal.Text(ts.Table.Name)},
		{"tg_relid", "oid", literal.Text(ts.table.Table) + "::regclass"}, {"tg_nargs", "int", strconv.Itoa(len(args))}, {"tg_argv", "text[]", argv},
	} {
		if strings.Contains(strings.ToLower(trigger.Function.Source), v[0]) { // all of them would double its cost
			parts = append(parts, fmt.Sprintf("%s %s := %s;", v[0], v[1], v[2]))
		}
	}
	return strings.Join(parts, " ") + " BEGIN FETCH cleave_rows INTO new; " + old + " CLOSE cleave_rows; "
}

// run returns the row that a block makes of another, or NULL if it fails.
func (w *writer) run(b block, old image, row string) string {
	path, was := "pg_catalog.current_setting('search_path')", "NULL"
	if b.Function.Path != nil {
		var names []string
		for _, name := range b.Function.Path {
			names = append(names, pgx.Identifier{name}.Sanitize())
		}
		path = literal.Text(strings.Join(names, ", "))
	}
	if old != nil {
		was = w.whole(old)
	}
	return fmt.Sprintf("cleave.run_trigger(%s, %s, %s, %s, %s)", w.need(Need{Kind: Token}), literal.Text(b.text), path, row, was)
}

func (w *writer) whole(row image) string {
	return "ROW(" + strings.Join(row, ", ") + ")::" + w.table.Table
}

// runEarly is run for all the triggers that come before the row is stored.
func (w *writer) runEarly(ts *triggers, old, row image) string {
	row = slices.Clone(row)
	for i, c := range w.table.Columns {
		if c.Generated {
			row[i] = "NULL"
		}
	}
	result := w.whole(row)
	for _, b := range ts.blocks {
		if b.Before {
			result = w.run(b, old, result)
		}
	}
	return result
}

// letSet gives a row the columns that those set, if they are given another. It returns an item for the query's FROM list.
func (w *writer) letSet(ts *triggers, old, given, row image) string {
	if ts.Touched == nil {
		return ""
	}
	from := ", LATERAL (SELECT " + w.runEarly(ts, old, given) + " AS cleave_set OFFSET 0) cleave_triggered"
	for i, c := range w.table.Columns {
		if slices.Contains(ts.Touched, c.Number) {
			w.block(!c.Portable || c.Generated, errType)
			row[i] = c.assign("(cleave_set)."+c.Quoted, c.Base)
		}
	}
	return from
}

// tryBlocks returns the conditions that none fails, and that a statement which sends the row's values would store the same.
// Set lists the columns that an update sends.
func (w *writer) tryBlocks(ts *triggers, set []int, old, row image) (terms []string) {
	for _, b := range ts.blocks {
		c := w.called
		c.calls, c.random = append(c.calls, b.Function.Name), false
		c.enter(b.Function, &analyze.Reaction{Statements: b.evaluates})
		w.block(b.Function.Path != nil && slices.Contains(c.query.Rereads, "search_path"), errUnknownCode) // which run spells anew
		if w.block(b.decides && c.random, errTrigger); b.decides {
			w.timeUses++ // it may pass on a column that has the time
		}
		if !b.Before {
			terms = append(terms, "pg_catalog.num_nulls("+w.run(b, old, w.whole(row))+") = 0")
		}
	}
	sent, differs := slices.Clone(row), false
	for i, c := range w.table.Columns {
		if old != nil && !slices.Contains(set, i) {
			sent[i] = old[i]
		} else {
			differs = differs || slices.Contains(ts.Touched, c.Number) && slices.Contains(ts.tested, i)
		}
	}
	switch {
	case differs:
		return append(terms, "pg_catalog.record_image_eq("+w.runEarly(ts, old, sent)+", cleave_set) IS TRUE")
	case ts.Touched != nil:
		return append(terms, "pg_catalog.num_nulls(cleave_set) = 0")
	case slices.ContainsFunc(ts.blocks, func(b block) bool { return b.Before }):
		return append(terms, "pg_catalog.num_nulls("+w.runEarly(ts, old, sent)+") = 0")
	}
	return terms
}
