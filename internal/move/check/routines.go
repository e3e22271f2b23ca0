package check

import (
	"errors"
	"slices"
	"strings"

	"cleave/internal/cross/routine"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// survey asks whether routers could run stored code across the stores, after the move.
func (m *move) survey() *routine.Survey {
	return &routine.Survey{
		Cache: m.analyzer,
		Apart: func(tables []*catalog.Relation) bool { return len(m.storesOf(tables)) > 1 },
		Refusal: func(cache *analyze.Cache, s analyze.Statement) error {
			if why := m.refusalBy(cache, s); why != "" {
				return errors.New(why)
			}
			return nil
		},
	}
}

// triggerObstacle tries each kind of write that fires a trigger.
func (s *schema) triggerObstacle(survey *routine.Survey, table *catalog.Relation, t *catalog.Trigger) error {
	if t.Before || t.Instead || t.Deferrable || t.Events&catalog.Truncate != 0 {
		return errors.New("it is no AFTER trigger, or is deferrable or for TRUNCATE")
	}
	var sets []string
	for _, c := range table.Columns {
		sets = append(sets, c.Quoted+" = DEFAULT")
	}
	for _, write := range []struct {
		event catalog.Event
		sql   string
	}{
		{catalog.Insert, "INSERT INTO " + table.Qualified + " DEFAULT VALUES"},
		{catalog.Update, "UPDATE " + table.Qualified + " SET " + strings.Join(sets, ", ")},
		{catalog.Delete, "DELETE FROM " + table.Qualified},
	} {
		if t.Events&write.event == 0 {
			continue
		}
		if slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool { return cascadeEvents(key)&write.event != 0 }) {
			return errors.New("a foreign key's action fires it")
		}
		found, err := s.analyzer.Get(write.sql, s.path)
		if err != nil {
			return err
		}
		if spans, err := survey.Statement(found[0]); err != nil {
			return err
		} else if !spans {
			return errors.New("it needs the first store, or its condition uses another")
		}
	}
	return nil
}

// cascadeEvents returns the ways in which a key's actions write its child.
func cascadeEvents(key *catalog.ForeignKey) (events catalog.Event) {
	acts := func(a catalog.Action) bool { return a != catalog.NoAction && a != catalog.Restrict }
	if key.OnDelete == catalog.Cascade {
		events = catalog.Delete
	}
	if acts(key.OnUpdate) || acts(key.OnDelete) && key.OnDelete != catalog.Cascade {
		events |= catalog.Update
	}
	return events
}
