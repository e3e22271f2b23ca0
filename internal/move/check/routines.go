package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cleave/internal/cross/routine"
	"cleave/internal/move/traffic"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// beginSurvey makes what asks whether routers could run stored code across the stores, after the move.
func (m *move) beginSurvey(ctx context.Context) (end func()) {
	ask := newPlanners(m.stores)
	m.survey = &routine.Survey{
		Cache: m.analyzer,
		Apart: func(tables []*catalog.Relation) bool { return len(m.storesOf(tables)) > 1 },
		Refusal: func(cache *analyze.Cache, s analyze.Statement) error {
			why := m.refusalBy(cache, s)
			if why == "" && cache == m.analyzer {
				why = cmp.Or(m.lateRefusal(ctx, ask, s, true), m.overflow(ctx, ask, s))
			}
			if why != "" {
				return errors.New(why)
			}
			return nil
		},
		Store: func(path []string) routine.Surveyor { return surveyor{ctx, ask, path} },
		Roles: func(needs routine.Needs) error { return m.judgeRoles(ctx, needs) },
	}
	return func() { ask.close(ctx) }
}

// judgeHindered is for a statement whose session or transaction would keep a router from running its code.
func (m *move) judgeHindered(seen traffic.Seen) Finding {
	statement, revived := m.revive(seen.Pattern)
	if !revived || seen.Count < habitual || !m.cuts(tablesOf(statement.Plan)) {
		return Finding{}
	}
	if spans, err := m.survey.Statement(statement); !spans || err != nil { // which is a finding of its own
		return Finding{}
	}
	return Finding{
		Verdict: BlocksFlip, Kind: "statement", Subject: seen.Shape, headline: analyze.Abridge(seen.Shape, longestHeadline), refused: true,
		Detail: fmt.Sprintf("Its stored code uses %s. A router cannot run that across stores, because %s.", m.where(tablesOf(statement.Plan)), seen.Hindrance),
		Action: "Change that, or put its tables in one group.",
	}
}

// routersRun says whether they would run every call of a function, a statement at a time.
func (m *move) routersRun(f *catalog.Function) bool {
	survey := m.survey
	if f.Result != "trigger" {
		return survey.Apart(tablesOf(m.analyzer.Routine(f, m.path))) && m.functionObstacle(survey, f) == nil
	}
	return !slices.ContainsFunc(m.Relations, func(table *catalog.Relation) bool {
		return slices.ContainsFunc(table.Triggers, func(t *catalog.Trigger) bool {
			return t.Function == f && m.triggerObstacle(m.survey, table, t) != nil
		})
	})
}

// functionObstacle is for a function that is no trigger's.
func (s *schema) functionObstacle(survey *routine.Survey, f *catalog.Function) error {
	for _, r := range s.Relations {
		if slices.Contains(r.Query.Functions, f) {
			return fmt.Errorf("view %s calls it", r)
		}
	}
	return survey.Function(f, s.path)
}

// triggerObstacle tries each kind of write that fires a trigger.
func (s *schema) triggerObstacle(survey *routine.Survey, table *catalog.Relation, t *catalog.Trigger) error {
	if t.Before && !t.Row || t.Instead || t.Deferrable || t.Events&catalog.Truncate != 0 {
		return errors.New("it is deferrable, or is fired BEFORE a statement, INSTEAD OF a write or by TRUNCATE")
	}
	writes := []write{{table, t.Events}}
	for i := 0; i < len(writes); i++ { // it grows
		for _, key := range writes[i].table.ForeignKeys {
			w := write{key.Parent, causes(key, writes[i].events)}
			if w.events != 0 && key.StandIn {
				return fmt.Errorf("foreign key %s would fire it from another store", key.Name)
			}
			if w.events != 0 && !slices.Contains(writes, w) {
				writes = append(writes, w)
			}
		}
	}
	for i, w := range writes {
		for _, sql := range w.statements() {
			found, err := s.analyzer.Get(sql, s.path)
			if err != nil {
				return err
			}
			if spans, err := survey.Statement(found[0]); err != nil {
				return err
			} else if !spans && i == 0 {
				return errors.New("it needs the first store, or its condition uses another")
			}
		}
	}
	return nil
}

// write is some ways to write a table.
type write struct {
	table  *catalog.Relation
	events catalog.Event
}

func (w write) statements() (all []string) {
	var sets []string
	for _, c := range w.table.Columns {
		sets = append(sets, c.Quoted+" = "+c.Quoted)
	}
	if w.events&catalog.Insert != 0 {
		all = append(all, "INSERT INTO "+w.table.Qualified+" DEFAULT VALUES")
	}
	if w.events&catalog.Update != 0 {
		all = append(all, "UPDATE "+w.table.Qualified+" SET "+strings.Join(sets, ", "))
	}
	if w.events&catalog.Delete != 0 {
		all = append(all, "DELETE FROM "+w.table.Qualified)
	}
	return all
}

// causes returns the ways to write a key's parent that lead to some of these in its child.
func causes(key *catalog.ForeignKey, inChild catalog.Event) (events catalog.Event) {
	acts := func(a catalog.Action) bool { return a != catalog.NoAction && a != catalog.Restrict }
	updates := inChild&catalog.Update != 0
	if key.OnDelete == catalog.Cascade && inChild&catalog.Delete != 0 || key.OnDelete != catalog.Cascade && acts(key.OnDelete) && updates {
		events = catalog.Delete
	}
	if acts(key.OnUpdate) && updates {
		events |= catalog.Update
	}
	return events
}
