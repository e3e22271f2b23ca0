package check

import (
	"fmt"
	"slices"
	"strings"

	"cleave/internal/cross/routine"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A bond is a schema object that works only while its tables are in one store.
type bond struct {
	kind, subject string
	tables        []*catalog.Relation
	remedy        string // besides keeping them together

	obstacle func(*routine.Survey) error // to a router's running it across stores, if it is code
}

// firstStore stands in a bond for what never leaves the first store.
var firstStore = &catalog.Relation{Qualified: "an advisory lock, temporary table, logical message or large object"}

func (m *move) checkBonds() {
	for _, b := range m.bonds() {
		if !m.cuts(b.tables) {
			continue
		}
		f := Finding{
			Verdict: BlocksMove, Kind: b.kind, Subject: b.subject,
			Detail: fmt.Sprintf("It runs in one store, and would need %s.", m.where(b.tables)),
			Action: fmt.Sprintf("Put these in one group, or %s.", b.remedy),
		}
		if b.obstacle != nil {
			if err := b.obstacle(m.survey); err != nil {
				f.Detail += fmt.Sprintf(" A router cannot run it across stores: %v.", err)
			} else {
				f.Verdict, f.Action = Costs, ""
				f.Detail = fmt.Sprintf("It uses %s, so routers run it a statement at a time. Each takes up to two round trips, and a call may need the results of 2,000.", m.where(b.tables))
			}
		}
		m.add(f)
	}
}

func (s *schema) bonds() (bonds []bond) {
	for _, r := range s.Relations {
		if r.HasRows() && r.Root == r {
			bonds = append(bonds, s.tableBonds(r)...)
		}
		for _, t := range r.Triggers {
			if r.Root != r && slices.ContainsFunc(r.Root.Triggers, func(o *catalog.Trigger) bool { return o.Name == t.Name }) {
				continue
			}
			tables := slices.Concat(s.reach(t.When), s.reach(catalog.Dependencies{Functions: []*catalog.Function{t.Function}}), s.rowsOf(r))
			bonds = append(bonds, bond{"trigger", t.Name + " on " + r.Qualified, tables, "let the application do the trigger's work",
				func(survey *routine.Survey) error { return s.triggerObstacle(survey, r, t) }})
		}
		if r.HasRules {
			bonds = append(bonds, bond{"rule", "on " + r.Qualified, append(s.reach(r.Rules), s.rowsOf(r)...), "let the application do the rule's work", nil})
		}
	}
	for _, f := range s.routines() {
		bonds = append(bonds, bond{"function", signature(f), tablesOf(s.analyzer.Routine(f, s.path)), "split it into a function for each store, or drop it if it is unused",
			func(survey *routine.Survey) error { return s.functionObstacle(survey, f) }})
	}
	return slices.DeleteFunc(bonds, func(b bond) bool { return len(b.tables) < 2 })
}

func (s *schema) tableBonds(r *catalog.Relation) (bonds []bond) {
	tie := func(kind, subject string, others []*catalog.Relation, remedy string) {
		bonds = append(bonds, bond{kind, subject, append([]*catalog.Relation{r}, others...), remedy, nil})
	}
	for _, c := range r.Columns {
		if c.Default == nil {
			continue
		}
		column, rest := r.Qualified+"."+c.Quoted, *c.Default
		rest.Sequences = nil
		tie("sequence", "of "+column, c.Default.Sequences, "give each table a sequence of its own, with ranges that do not overlap")
		tie("default", "of "+column, s.reach(rest), "let the application supply the value")
	}
	for _, c := range r.Checks {
		tie("check constraint", c.Name+" on "+r.Qualified, s.reach(c.Uses), "replace it with a foreign key")
	}
	tie("row security", "on "+r.Qualified, s.reach(r.Policies), "base the policy on the table's own columns and on settings")
	if r.Kind == catalog.Table {
		tie("inheritance", "from "+r.Qualified, r.Children, "use ALTER TABLE ... NO INHERIT")
	}
	if r.Kind == catalog.MaterializedView {
		calls := catalog.Dependencies{Functions: r.Query.Functions, Sequences: r.Query.Sequences}
		tie("materialized view", r.Qualified, s.reach(calls), "name the tables in its query, and not only in a function")
	}
	return bonds
}

// rowsOf returns the tables behind a table or view.
func (s *schema) rowsOf(r *catalog.Relation) []*catalog.Relation {
	if r.Kind == catalog.View {
		return s.reach(r.Query)
	}
	return []*catalog.Relation{r.Root}
}

// reach returns the tables and sequences that a stored expression can use.
func (s *schema) reach(d catalog.Dependencies) []*catalog.Relation {
	tables := slices.Clone(d.Sequences)
	for _, r := range slices.Concat(d.Reads, d.Locks, d.Writes) {
		if r.System {
			continue
		}
		if statements, err := s.analyzer.Get("TABLE "+r.Qualified, s.path); err == nil {
			tables = append(tables, tablesOf(statements[0].Plan)...)
		}
	}
	for _, f := range d.Functions {
		if !f.Builtin {
			tables = append(tables, tablesOf(s.analyzer.Routine(f, s.path))...)
		}
	}
	return tables
}

func tablesOf(p *analyze.Plan) []*catalog.Relation {
	tables := slices.Concat(p.Writes, p.Locks, p.Reads, p.Sequences)
	if p.Advisory || p.Temp || p.LargeObjects {
		tables = append(tables, firstStore)
	}
	return tables
}

// routines returns the application's functions and procedures, other than those of triggers.
func (s *schema) routines() []*catalog.Function {
	return slices.DeleteFunc(s.ownFunctions(), func(f *catalog.Function) bool { return f.Result == "trigger" || f.Result == "event_trigger" })
}

func (s *schema) ownFunctions() []*catalog.Function {
	return slices.DeleteFunc(s.AllFunctions(), func(f *catalog.Function) bool {
		return f.Builtin || f.Extension != "" || f.Schema == "information_schema" || f.Schema == "pg_catalog" && strings.HasPrefix(f.Name, "cleave_")
	})
}

func signature(f *catalog.Function) string {
	return fmt.Sprintf("%s.%s(%s)", f.Schema, f.Name, f.Arguments)
}
