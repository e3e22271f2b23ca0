package join

import (
	"strings"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
)

// A statement whose filters are false for all its tables, as an ORM writes for an empty list, has no rows to fetch. So any
// one store can answer it, for a caller whom the fetches would not refuse.

// writeVoid writes the test of that, if the statement is one.
func (c *compiler) writeVoid(p *plan, home int) {
	var tests []string
	for _, s := range c.scans {
		if !s.void || s.summary {
			return
		}
		tests = append(tests, "pg_catalog.has_table_privilege("+literal.Text(s.table.Qualified)+", 'SELECT')")
	}
	if home == Anywhere && tests != nil && p.harmless && !p.usesClock && p.admit == nil && p.setters == nil {
		p.mayRead = &wire.Query{SQL: "SELECT " + strings.Join(tests, " AND ")}
	}
}

// answerVoid says whether the final query may run with no rows.
func (r *runner) answerVoid(p *plan) bool {
	r.Optimistic.Loosen()
	r.fetchNothing(p)
	var allowed bool
	probe := &Probe{*p.mayRead, func(result wire.Result) bool {
		allowed = isTrue(result)
		return true
	}}
	return r.Optimistic.Overlap(Proof{probe, func() error { return nil }, func() bool { return allowed }})
}
