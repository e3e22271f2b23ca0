package routine

import (
	"slices"
	"strconv"
	"strings"

	"cleave/internal/pg/wire"
)

// Most triggers that span stores only insert what they are given. Their copies would decide nothing, and need not run.

// isStraight says whether a trigger's function is one block of such inserts, followed by its RETURN.
func (w *writer) isStraight() bool {
	ending := w.joined(max(len(w.tokens)-5, 0), 5)
	returns := slices.ContainsFunc([]string{"null", "new", "old"}, func(value string) bool {
		return strings.HasSuffix(strings.TrimSuffix(ending, ";"), "return"+value+";end")
	})
	decides := func(c *call) bool {
		return c.use != countRows || !strings.HasPrefix(c.sql, "INSERT ") || slices.ContainsFunc(c.variables, func(v string) bool {
			return v != oldRows && v != newRows && w.inputOf(v) < 0
		})
	}
	return w.trigger.Table != nil && w.tokens[0].Text == "begin" && !w.blocks[0].protected && w.written == len(w.calls)+2 && returns && !slices.ContainsFunc(w.calls, decides)
}

// inputOf returns the place of the input that a variable is, or is a field of.
func (c *Copy) inputOf(v string) int {
	return slices.IndexFunc(c.inputs, func(input column) bool { return v == quote(input.name) || strings.HasPrefix(v, quote(input.name)+".") })
}

// runStraight takes the place of finish.
func (r *run) runStraight() error {
	for _, c := range r.calls {
		var q wire.Query
		var values []string
		for i, v := range c.variables {
			value, sqlType, field := r.transitions[v], r.trigger.Table.Qualified+"[]", ""
			if at := r.inputOf(v); at >= 0 {
				value, sqlType, field = r.values[at], r.inputs[at].sqlType, v[len(quote(r.inputs[at].name)):]
			}
			q.Params, values = append(q.Params, value), append(values, "(($"+strconv.Itoa(i+1)+"::"+sqlType+")"+field+")")
		}
		q.SQL = replaceParameters(c.sql, func(n int) string { return values[n-1] })
		if _, err := r.session.Call(q); err != nil {
			return r.within(err)
		}
	}
	return nil
}
