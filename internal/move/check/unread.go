package check

import (
	"fmt"
	"slices"

	"cleave/internal/sql/catalog"
)

// checkUnread finds the functions that routers cannot parse, and that would run in another store than the tables that they name.
func (m *move) checkUnread() {
	for _, f := range m.ownFunctions() {
		names := m.analyzer.UnreadNames(f)
		if names == nil {
			continue
		}
		var uses catalog.Dependencies
		for _, r := range m.Relations {
			if (r.HasRows() || r.Kind == catalog.View || r.Kind == catalog.Sequence) && slices.Contains(names, r.Name) {
				uses.Reads = append(uses.Reads, r)
			}
		}
		uses.Functions = slices.DeleteFunc(m.ownFunctions(), func(other *catalog.Function) bool { return !slices.Contains(names, other.Name) })
		named := m.reach(uses)
		if slices.ContainsFunc(m.callers(f), func(beside []*catalog.Relation) bool { return named != nil && m.cuts(slices.Concat(named, beside)) }) {
			m.add(Finding{
				Verdict: BlocksMove, Kind: "function", Subject: signature(f),
				Detail: fmt.Sprintf("Routers cannot parse it, as with syntax that is new in PostgreSQL 18, so its calls would not reach %s.", m.where(named)),
				Action: "Write it in PostgreSQL 17's syntax, drop it if it is unused, or leave its tables out of the group.",
			})
		}
	}
}

// callers returns the tables that decide in which store a function runs, for each way in which it is called.
func (s *schema) callers(f *catalog.Function) (ways [][]*catalog.Relation) {
	if f.Result != "trigger" {
		return [][]*catalog.Relation{{firstStore}}
	}
	for _, r := range s.Relations {
		if slices.ContainsFunc(r.Triggers, func(t *catalog.Trigger) bool { return t.Function.OID == f.OID }) {
			ways = append(ways, s.rowsOf(r))
		}
	}
	return ways
}
