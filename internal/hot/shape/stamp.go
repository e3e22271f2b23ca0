package shape

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A stamp is a trigger that only assigns to columns of its row, or raises an error. A batch fires no trigger of the
// application's, so the rehearsal makes those assignments, with the transaction's own time, and takes the condition of an
// error for a check. Any other trigger is an obstacle.

const errTrigger Obstacle = "a trigger does more than assign to its row"

// assignment is one of a stamp's, with the conditions under which it is made.
type assignment struct {
	column int
	value  *pg.Node // nil if it raises an error instead
	when   []*pg.Node
}

// stamps returns the assignments that an event fires, in order. Set lists the columns that an update names.
func (w *writer) stamps(event catalog.Event, set []int) (all []assignment) {
	for _, trigger := range w.table.Triggers {
		tree, err := analyze.Statement{SQL: trigger.Definition}.Tree()
		w.note(err)
		def := tree.GetCreateTrigStmt()
		if catalog.Event(def.GetEvents())&event == 0 || event == catalog.Update && def.GetColumns() != nil &&
			!slices.ContainsFunc(def.GetColumns(), func(n *pg.Node) bool { return slices.Contains(set, w.table.index(n.GetString_().GetSval())) }) {
			continue
		}
		const before = 2
		w.block(def.GetTiming() != before || !def.GetRow(), errTrigger)
		var when []*pg.Node
		if def.GetWhenClause() != nil {
			when = append(when, def.GetWhenClause())
		}
		switch {
		case trigger.Language == "c" && trigger.Source == "moddatetime" && len(def.GetArgs()) == 1 && event == catalog.Update:
			all = append(all, assignment{w.table.index(def.GetArgs()[0].GetString_().GetSval()), w.parse("now()"), when})
		case trigger.Language == "plpgsql":
			all = append(all, w.readStamp(trigger.Source, when)...)
		default:
			w.block(true, errTrigger)
		}
	}
	return all
}

var (
	comments    = regexp.MustCompile(`(?m)^\s*--.*$|;[ \t]*--.*$`)
	stampBody   = regexp.MustCompile(`(?is)^\s*begin\s(.*?)\breturn\s+new\s*;\s*end\s*;?\s*$`)
	stampIf     = regexp.MustCompile(`(?is)^if\s(.*?)\sthen\s(.*)$`)
	stampEndIf  = regexp.MustCompile(`(?is)^end\s+if$`)
	stampRaise  = regexp.MustCompile(`(?is)^raise\s+(exception\b|sqlstate\s|using\s|')`)
	stampAssign = regexp.MustCompile(`(?is)^(new\s*\.\s*(?:\w+|"[^"]+"))\s*:?=(.*)$`)
)

// readStamp reads a PL/pgSQL body of assignments to NEW, each perhaps inside an IF.
func (w *writer) readStamp(source string, when []*pg.Node) (all []assignment) {
	body := stampBody.FindStringSubmatch(comments.ReplaceAllStringFunc(source, func(comment string) string {
		kept, _, _ := strings.Cut(comment, "--")
		return kept
	}))
	if w.block(body == nil, errTrigger); body == nil {
		return nil
	}
	outer := len(when)
	for statement := range strings.SplitSeq(body[1], ";") {
		statement = strings.TrimSpace(statement)
		for m := stampIf.FindStringSubmatch(statement); m != nil; m = stampIf.FindStringSubmatch(statement) {
			when, statement = append(slices.Clip(when), w.stampExpression(m[1])), strings.TrimSpace(m[2])
		}
		switch m := stampAssign.FindStringSubmatch(statement); {
		case m != nil:
			_, name := analyze.SplitName(w.stampExpression(m[1]).GetColumnRef().GetFields())
			all = append(all, assignment{w.table.index(name), w.stampExpression(m[2]), when})
		case stampRaise.MatchString(statement):
			all = append(all, assignment{when: when})
		case stampEndIf.MatchString(statement) && len(when) > outer:
			when = when[:len(when)-1]
		default:
			w.block(statement != "", errTrigger)
		}
	}
	return all
}

// stampExpression takes nothing but one expression, where PL/pgSQL would take the rest of a query too.
func (w *writer) stampExpression(text string) *pg.Node {
	n, err := analyze.ParseExpression("(" + text + "\n)")
	if w.block(err != nil, errTrigger); err != nil {
		return pg.MakeAConstIntNode(0, 0)
	}
	for _, f := range analyze.Find[*pg.SQLValueFunction](n) { // the function may run as another role, or under another path
		w.block(f.GetOp() > pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N, errTrigger)
	}
	for _, call := range analyze.Find[*pg.FuncCall](n) {
		_, name := analyze.SplitName(call.GetFuncname())
		w.block(name == "current_schema", errTrigger)
	}
	return n
}

// stamp makes the assignments in an image of the new row. Evaluate writes an expression, for a column or else for a condition.
// It returns the condition under which they raise an error, or "".
func (w *writer) stamp(row image, assignments []assignment, operation string, evaluate func(*pg.Node, columns, *Column) string) string {
	var raises []string
	old := w.table.image()
	resolve := func(ref *pg.ColumnRef) string {
		qualifier, name := analyze.SplitName(ref.GetFields())
		switch i := w.table.index(name); {
		case qualifier == "" && name == "tg_op":
			return "'" + operation + "'::text"
		case i >= 0 && w.table.Columns[i].Generated && qualifier == "new": // it has yet to be computed
		case i >= 0 && qualifier == "new":
			return row[i]
		case i >= 0 && qualifier == "old" && operation == "UPDATE":
			return old[i]
		}
		return w.noColumns(ref)
	}
	conditions := map[*pg.Node]string{} // as they were before any assignment that they govern
	for _, a := range assignments {
		if w.block(a.value != nil && (a.column < 0 || w.table.Columns[a.column].Generated), errTrigger); w.err != nil {
			return ""
		}
		var when []string
		for _, n := range a.when {
			if conditions[n] == "" && comparesRows(n) && operation == "UPDATE" {
				conditions[n] = differs(row, old)
			} else if conditions[n] == "" {
				conditions[n] = evaluate(n, resolve, nil)
			}
			when = append(when, conditions[n])
		}
		if a.value == nil {
			raises = append(raises, "("+strings.Join(append(when, "true"), " AND ")+") IS TRUE")
			continue
		}
		c := w.table.Columns[a.column]
		value := evaluate(a.value, resolve, c)
		if when != nil {
			value = fmt.Sprintf("(CASE WHEN %s THEN %s ELSE %s END)", strings.Join(when, " AND "), value, row[a.column])
		}
		w.block(!c.Portable, errType)
		row[a.column] = value
	}
	return strings.Join(raises, " OR ")
}

// stampInsert is stamp for an inserted row. If the insert must run after all, its stamps fire again on the row that
// they have stamped, so they must then change nothing.
func (w *writer) stampInsert(row image) (raises string) {
	all := w.stamps(catalog.Insert, nil)
	isStamped := func(ref *pg.ColumnRef) bool {
		_, name := analyze.SplitName(ref.GetFields())
		return slices.ContainsFunc(all, func(a assignment) bool { return a.value != nil && a.column == w.table.index(name) })
	}
	varies := func(n *pg.Node) bool {
		return n != nil && (slices.ContainsFunc(analyze.Find[*pg.ColumnRef](n), isStamped) ||
			slices.ContainsFunc(analyze.Find[*pg.FuncCall](n), func(call *pg.FuncCall) bool {
				_, name := analyze.SplitName(call.GetFuncname())
				return slices.Contains(volatile, name)
			}))
	}
	for _, a := range all {
		w.block(!w.fillsNull(a) && (varies(a.value) || slices.ContainsFunc(a.when, varies)), errTrigger)
	}
	w.repeats = true
	defer func() { w.repeats = false }()
	return w.stamp(row, all, "INSERT", w.evaluateNow)
}

// fillsNull says whether an assignment changes its column only if that is null.
func (w *writer) fillsNull(a assignment) bool {
	isOwn := func(n *pg.Node) bool {
		_, name := analyze.SplitName(n.GetColumnRef().GetFields())
		return w.table.index(name) == a.column
	}
	choices := a.value.GetCoalesceExpr().GetArgs()
	return a.value != nil && (choices != nil && isOwn(choices[0]) || slices.ContainsFunc(a.when, func(n *pg.Node) bool {
		return n.GetNullTest().GetNulltesttype() == pg.NullTestType_IS_NULL && isOwn(n.GetNullTest().GetArg())
	}))
}

const errType Obstacle = "a value is of a type that cannot be carried"

var rowsCompared = regexp.MustCompile(`^(row\()?(new|old)(\.\*)?\)? is distinct from (row\()?(new|old)(\.\*)?\)?$`)

// comparesRows recognizes NEW IS DISTINCT FROM OLD, in its several spellings.
func comparesRows(n *pg.Node) bool {
	text, _ := analyze.PrintExpression(n)
	m := rowsCompared.FindStringSubmatch(strings.ToLower(text))
	return m != nil && m[2] != m[5]
}

func differs(row, old image) string {
	terms := []string{"false"}
	for i := range row {
		if row[i] != old[i] {
			terms = append(terms, fmt.Sprintf("(%s IS DISTINCT FROM %s)", row[i], old[i]))
		}
	}
	return "(" + strings.Join(terms, " OR ") + ")"
}

// evaluateNow is the evaluate of stamp for a row that the rehearsal has whole.
func (w *writer) evaluateNow(n *pg.Node, resolve columns, c *Column) string {
	if c == nil {
		return w.now(n, resolve)
	}
	return c.assign(w.now(n, resolve), c.Base)
}
