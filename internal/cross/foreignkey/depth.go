package foreignkey

import (
	"context"
	"slices"

	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// PostgreSQL runs an action inside a trigger, and a router in a statement of its own. So pg_trigger_depth is lower in all
// that the action evaluates. Its AFTER triggers fire once it has returned, and see the depth of whatever removed the parent.

// TellsDepth returns a trigger that a key's action may fire and that could tell the difference, or nil. Nested says that
// a function has removed the parent.
func TellsDepth(key *catalog.ForeignKey, nested bool, routine func(*catalog.Function) *analyze.Plan) *catalog.Trigger {
	isDepth := func(f *catalog.Function) bool { return routine(f).TriggerDepth }
	var tables []*catalog.Relation
	reach := func(k *catalog.ForeignKey) {
		if (changesChildren(k.OnDelete) || changesChildren(k.OnUpdate)) && !slices.Contains(tables, k.Child) {
			tables = append(tables, k.Child)
		}
	}
	reach(key)
	for i := 0; i < len(tables); i++ { // it grows
		for _, t := range tables[i].Triggers {
			fires := t.Events&(catalog.Update|catalog.Delete) != 0
			if fires && (slices.ContainsFunc(t.When.Functions, isDepth) || (t.Before || nested && !t.Deferrable) && isDepth(t.Function)) {
				return t
			}
		}
		if tables[i].Kind == catalog.PartitionedTable {
			tables = append(tables, tables[i].Children...)
		}
		for _, next := range tables[i].ReferencedBy {
			reach(next)
		}
	}
	return nil
}

func (e *Enforcer) refuseIfDepthShows(ctx context.Context, r *removal) error {
	t := TellsDepth(r.Key, e.functions.remover != "", e.tx.Routine)
	if t == nil {
		return nil
	}
	children, err := e.exec(ctx, r.Key.Child, Lock, e.call(r.Key, "exclude", r.old), e.call(r.Key, "referenced", r.old))
	if err != nil || len(children) == 0 {
		return err
	}
	return refusal(unsupported.KeyDepth, "Change the children first, or put the key's tables in one group.",
		"trigger %q asks for pg_trigger_depth(), which is lower when foreign key %q acts between stores", t.Name, r.Key.Name)
}
