package shape

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/txtime"
)

// An insert's error must come at the insert, also if it is its trigger's. So the rehearsal evaluates each of the trigger's expressions
// that could fail for one row and not for another, in whichever branch it stands. If one fails, the statement really runs.
// That serves a plain trigger that only fills logs. Any other is run as a block.

// trial is one of those expressions.
type trial struct {
	value  *pg.Node
	insert string  // the statement that it is part of, if that is one
	column *Column // of a log, that takes it; or nil
	limit  int     // of its size, or 0
}

// limitOf returns the size up to which a column's value is sure to fit in the table's indexes, or 0 if any does.
func (t *Table) limitOf(c *Column) (limit int) {
	for _, index := range t.Indexes {
		if index.Bounded && slices.Contains(index.Terms, c.Quoted) {
			limit = min(cmp.Or(limit, maxEntry), maxEntry/len(index.Terms))
		}
	}
	return limit
}

// try returns the condition that none of them fails. Old is nil for an insert.
func (w *writer) try(ts *triggers, old, row image) string {
	var terms []string
	for _, t := range ts.trials {
		if w.varies(t.value, old != nil) {
			terms = append(terms, w.passesTrial(t, w.asTried(t.value)))
		}
	}
	if terms == nil {
		return "true"
	}
	operation, was := "UPDATE", old
	if old == nil {
		operation, was = "INSERT", row
	}
	return fmt.Sprintf(`(SELECT %s FROM %s "new" LEFT JOIN %s "old" ON %t, (SELECT '%s' AS tg_op, %s AS tg_table_schema, %s AS tg_table_name) cleave_trigger)`,
		strings.Join(terms, " AND "), w.record(row), w.record(was), old != nil, operation, literal.Text(w.Table.Schema), literal.Text(w.Table.Name))
}

// passesTrial takes the text of its value.
func (w *writer) passesTrial(t trial, value string) string {
	c := t.column
	if c == nil {
		return "(SELECT pg_catalog.count(cleave_tried) >= 0 FROM " + value + " cleave_tried)"
	}
	w.block(!c.Portable, errType)
	return fmt.Sprintf("coalesce(pg_catalog.pg_column_size(%s) <= %d, %t)", c.assign(value, c.Base), cmp.Or(t.limit, math.MaxInt32), !c.NotNull)
}

// varies says whether an expression depends on more than the trigger's definition.
func (w *writer) varies(n *pg.Node, hasOld bool) bool {
	return slices.ContainsFunc(analyze.Find[*pg.ColumnRef](n), func(ref *pg.ColumnRef) bool {
		name := ref.GetFields()[0].GetString_().GetSval()
		return !strings.HasPrefix(name, "tg_") && (name != "old" || hasOld)
	}) || slices.ContainsFunc(analyze.Find[*pg.FuncCall](n), func(call *pg.FuncCall) bool {
		_, name := analyze.SplitName(call.GetFuncname())
		return name == "current_setting" || slices.Contains(w.plan.Stored, name)
	})
}

// asTried returns an expression or a query, in parentheses, with the transaction's time and settings.
func (w *writer) asTried(n *pg.Node) string {
	n = proto.CloneOf(n)
	if reads, _ := txtime.Replace(proto.CloneOf(n), "$1"); reads {
		_, err := txtime.Replace(n, w.need(Need{Kind: Time}))
		w.note(err)
	}
	analyze.Replace(n, func(n *pg.Node) *pg.Node {
		if n.GetFuncCall() == nil {
			return nil
		} else if text := w.call(n.GetFuncCall()); text != "" {
			return w.parse(text)
		}
		return nil
	})
	return w.printEither(n)
}

func (w *writer) printInsert(in *pg.InsertStmt) string {
	text, err := analyze.Print(&pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: in}})
	w.note(err)
	return text
}

// printEither is print for an expression or a query.
func (w *writer) printEither(n *pg.Node) string {
	if n.GetSelectStmt() == nil {
		return w.print(n)
	}
	text, err := analyze.Print(n)
	w.note(err)
	return "(" + text + ")"
}

func (w *writer) record(row image) string {
	items := make([]string, len(row))
	for i, c := range w.table.Columns {
		items[i] = row[i] + " AS " + c.Quoted
	}
	return "(SELECT " + strings.Join(items, ", ") + ")"
}

func asQuery(n *pg.Node) *pg.Node {
	if n.GetSelectStmt() != nil {
		return n
	}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(n, 0)},
	}}}
}

// checkTypes has the store parse a trigger's row for a log, since a trial casts each value by force, and tries no constant.
// It leaves out the values whose types depend on variables.
func (ts *triggers) checkTypes(log *Table, given []*pg.Node) {
	var names, values []string
	for i, value := range given {
		if value == nil || ts.err != nil || ts.event == 0 || len(ts.entered) != 1 {
			continue
		}
		ts.block(log.Columns[i].NotNull && value.GetAConst().GetIsnull(), errLog)
		typed := asQuery(proto.CloneOf(value))
		analyze.Replace(typed, func(n *pg.Node) *pg.Node {
			if record, field := analyze.SplitName(n.GetColumnRef().GetFields()); (record == "new" || record == "old") && ts.table.index(field) >= 0 {
				return ts.parse("NULL::" + ts.table.Columns[ts.table.index(field)].Base)
			}
			return nil
		})
		if analyze.Find[*pg.ColumnRef](typed) == nil {
			names, values = append(names, log.Columns[i].Quoted), append(values, ts.print(analyze.Results(typed)[0].GetResTarget().GetVal()))
		}
	}
	if names == nil || ts.err != nil {
		return
	}
	_, err := ts.source.Describe(fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s)", log.Table, strings.Join(names, ", "), strings.Join(values, ", ")), nil)
	code := sqlstate.Of(err) // any other may come of the trigger's own role or search_path
	ts.block(code == sqlstate.DatatypeMismatch || strings.HasPrefix(code, "22"), errLog)
}
