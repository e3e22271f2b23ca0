package routine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Floats returns how many rows an insert has, if that is all that it can tell, and it has triggers that only insert too. Otherwise it returns 0.
func Floats(c *analyze.Cache, st analyze.Statement) int64 {
	if st.Kind != analyze.Insert || st.AfterTriggers == nil {
		return 0
	}
	return memoOf(c, st).floats
}

func floats(c *analyze.Cache, st analyze.Statement) int64 {
	tree, err := st.Tree()
	insert := tree.GetInsertStmt()
	rows := insert.GetSelectStmt().GetSelectStmt().GetValuesLists()
	skips := func(table *catalog.Relation) bool {
		return table.HasRules || slices.ContainsFunc(table.Triggers, func(t *catalog.Trigger) bool { return t.Events&catalog.Insert != 0 && (t.Before || t.Instead) })
	}
	decides := func(t analyze.Trigger) bool {
		copied, err := copyOf(c, t.Function, t, st.Path)
		return err != nil || !copied.straight || hasSettings(t.Function)
	}
	if err != nil || rows == nil || insert.OnConflictClause != nil || insert.ReturningList != nil || insert.WithClause != nil || !onlyWrites(st.Plan) ||
		len(st.Reads)+len(st.Changes) > 0 || insert.SelectStmt.GetSelectStmt().LimitCount != nil || insert.SelectStmt.GetSelectStmt().LimitOffset != nil ||
		slices.ContainsFunc(st.Writes, skips) || slices.ContainsFunc(st.AfterTriggers, decides) {
		return 0
	}
	return int64(len(rows))
}

func onlyWrites(p *analyze.Plan) bool {
	return p.Traits()&forbidden == 0 && len(p.Locks) == 0 && !p.LastValue && !p.Notifies && !p.Time.Clock && !p.State.Sorted && !p.State.SetsSequences
}

// Overtakes says whether a statement is an update that has the same effect before and after an insert that Floats.
func Overtakes(c *analyze.Cache, st analyze.Statement, insert *analyze.Plan) bool {
	if st.Kind != analyze.Update || !onlyWrites(st.Plan) || len(st.Writes) != 1 || st.Sequences != nil || st.AfterTriggers != nil {
		return false
	}
	inserted := func(table *catalog.Relation) bool { return slices.Contains(insert.Writes, table) }
	known := memoOf(c, st)
	return known.keepsKeys && known.Before == nil && !slices.ContainsFunc(tablesOf(st.Plan), inserted)
}

// keepsKeys says whether an update of one table, with its triggers, is sure to set no column at either end of a foreign key.
func keepsKeys(st analyze.Statement, tree *pg.Node) bool {
	if tree.GetUpdateStmt() == nil || tree.GetUpdateStmt().WithClause != nil || len(st.Writes) != 1 {
		return false
	}
	table := st.Writes[0]
	var set []string
	for _, target := range tree.GetUpdateStmt().TargetList {
		set = append(set, target.GetResTarget().Name)
	}
	for _, t := range table.Triggers {
		if t.Events&catalog.Update != 0 {
			reaction := analyze.ReadReaction(t.Function, t.Before)
			if reaction == nil {
				return false
			}
			set = append(set, reaction.Sets...)
		}
	}
	sets := func(c *catalog.Column) bool { return c.Generated || slices.Contains(set, c.Name) }
	return table.Children == nil && !table.HasRules && tree.GetUpdateStmt().Relation.Relname == table.Name &&
		!slices.ContainsFunc(table.ReferencedBy, func(key *catalog.ForeignKey) bool { return slices.ContainsFunc(key.ParentColumns, sets) }) &&
		!slices.ContainsFunc(table.ForeignKeys, func(key *catalog.ForeignKey) bool { return slices.ContainsFunc(key.ChildColumns, sets) })
}
