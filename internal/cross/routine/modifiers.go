package routine

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
)

// A record's field takes the length or scale of a variable that is selected into it, and keeps to that when it is assigned.
// A copy can tell a variable's type, but not its modifier.

// shownSamples returns the samples of the variables that may come out among a call's results, by their parameters' numbers.
func shownSamples(c *call, tree *pg.Node) map[int]string {
	sources := slices.Concat(analyze.Results(tree), tree.GetSelectStmt().GetValuesLists())
	for _, from := range analyze.Find[*pg.RangeSubselect](tree) {
		sources = append(sources, from.Subquery)
	}
	for _, with := range analyze.Find[*pg.CommonTableExpr](tree) {
		sources = append(sources, with.Ctequery)
	}
	shown := map[int]string{}
	for _, source := range sources {
		for _, parameter := range analyze.Find[*pg.ParamRef](source) {
			n := int(parameter.Number) % unfoldedFrom
			shown[n] = c.samples[n-1]
		}
	}
	return shown
}

func isDeclared(sample string) bool { return sample != "" && !strings.Contains(sample, recordSample) }

// target takes what a statement assigns to, up to one of some words.
func (w *writer) target(ends ...string) string {
	from := w.at
	text := w.until(ends...)
	w.noteTargets(from)
	return text
}

func (w *writer) noteTargets(from int) {
	for at := from; at < min(w.at, len(w.tokens)); at++ {
		w.setsField = w.setsField || w.scope[w.tokens[at].Text].record && !w.isRecord(at)
	}
}

func (w *writer) refuseLostModifiers() {
	for _, c := range w.calls {
		for _, sample := range c.shown {
			if w.setsField && !isDeclared(sample) {
				w.fail("assigns to a record's field, and selects such a field into a record. Put it in a declared variable first")
			}
		}
	}
}

// withModifiers gives a call's columns the modifiers that they have with its variables as those were declared.
func (r *run) withModifiers(c *call, values []value, columns []column) error {
	if len(c.shown) == 0 || !r.setsField && !c.returned {
		return nil
	}
	fields, err := r.session.Describe(replaceParameters(c.sql, func(n int) string {
		if isDeclared(c.shown[n]) {
			return "(" + c.shown[n] + ")"
		}
		return "(NULL::" + values[n-1].sqlType + ")"
	}))
	if err != nil {
		return err
	}
	declared, err := columnsOf(r.session, fields)
	for i := range min(len(declared), len(columns)) {
		if !columns[i].domain && declared[i].oid == columns[i].oid {
			columns[i].sqlType, columns[i].modifier = declared[i].sqlType, declared[i].modifier
		}
	}
	return err
}
