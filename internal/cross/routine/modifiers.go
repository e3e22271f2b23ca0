package routine

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
)

// A record's field takes the length or scale of a variable that is selected into it, and keeps to that when it is assigned.
// A copy can tell a variable's type, but not its modifier.

// shownSamples returns the samples of the variables that may come out among a call's results, by their parameters' numbers.
func shownSamples(c *call, tree *pg.Node) map[int]string {
	sources := slices.Concat(analyze.Results(tree), innerResults(tree))
	for _, query := range analyze.Find[*pg.SelectStmt](tree) {
		if query != tree.GetInsertStmt().GetSelectStmt().GetSelectStmt() {
			sources = append(sources, query.ValuesLists...)
		}
	}
	for _, from := range analyze.Find[*pg.RangeFunction](tree) {
		sources = append(sources, from.Functions...)
	}
	for _, with := range analyze.Find[*pg.CommonTableExpr](tree) {
		sources = append(sources, analyze.Results(with.Ctequery)...)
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

// recordIn returns the record whose field a sample is, if any.
var recordIn = regexp.MustCompile(recordSample + `\d+`).FindString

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

// refuseLostModifiers lets a record's field pass only if calls alone fill that record, since their columns tell.
func (w *writer) refuseLostModifiers() {
	inCopy := map[string]int{}
	for _, f := range w.fillings {
		inCopy[f.sample]++
	}
	for _, c := range w.calls {
		inCopy[c.into]--
	}
	for _, c := range w.calls {
		for _, sample := range c.shown {
			if w.setsField && (sample == "" || inCopy[recordIn(sample)] > 0) {
				w.fail("assigns to a record's field, and selects the field of a record that no table has filled. Put it in a declared variable first")
			}
		}
	}
}

// sampleOf returns an expression of a variable's type with its modifier, or "" if that is not known.
func (r *run) sampleOf(sample string) (string, error) {
	record, fields := recordIn(sample), map[string]bool{}
	if record == "" {
		return sample, nil
	}
	for c, columns := range r.results {
		for _, column := range columns {
			if field := "(" + record + ")." + quote(column.name); c.into == record && strings.Contains(sample, field) {
				fields[strings.Replace(sample, field, "(NULL::"+column.sqlType+")", 1)] = true
			}
		}
	}
	if len(fields) > 1 && r.setsField {
		return "", r.refusal("it fills one record's field with several types, and selects that into another")
	} else if len(fields) != 1 {
		return "", nil
	}
	return slices.Collect(maps.Keys(fields))[0], nil
}

// withModifiers gives a call's columns the modifiers that they have with its variables as those were declared.
func (r *run) withModifiers(c *call, values []value, columns []column) (err error) {
	if len(c.shown) == 0 || !r.setsField && !c.returned {
		return nil
	}
	samples := map[int]string{}
	for n, sample := range c.shown {
		if samples[n], err = r.sampleOf(sample); err != nil {
			return err
		}
	}
	fields, err := r.session.Describe(replaceParameters(c.sql, func(n int) string { return "(" + cmp.Or(samples[n], "NULL::"+values[n-1].sqlType) + ")" }))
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
