package routine

import (
	"slices"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Ties are the sets of tables that a statement's stored code uses, where one has several groups. If a set is in several stores,
// no store can run that code.
type Ties struct {
	Function []*catalog.Relation // of the one that the statement only calls
	Triggers [][]*catalog.Relation
	Before   [][]*catalog.Relation // of those for each row that come ahead of it
}

// Any says whether there are some.
func (t *Ties) Any() bool { return len(t.Function)+len(t.Triggers)+len(t.Before) > 0 }

// memo is kept with a plan.
type memo struct {
	Ties
	floats    int64 // see Floats
	keepsKeys bool
	obstacle  error // of a plan from Handed
	ofRows    error // see Begun
	oneRow    bool
	owesAfter bool
}

func handedMemo(st analyze.Statement) *memo {
	return st.RoutineMemo.Load().(*memo) //nolint:forcetypeassert // Handed has stored it
}

// MayBeTied is false for most statements.
func MayBeTied(p *analyze.Plan) bool {
	return p.Kind <= analyze.CopyIn && (len(p.AfterTriggers)+len(p.BeforeTriggers) > 0 || p.Kind == analyze.Select && p.State.Calls)
}

// TiesOf returns those of a statement that MayBeTied.
func TiesOf(c *analyze.Cache, st analyze.Statement) *Ties { return &memoOf(c, st).Ties }

func memoOf(c *analyze.Cache, st analyze.Statement) *memo {
	known, ok := st.RoutineMemo.Load().(*memo)
	if ok {
		return known
	}
	known = &memo{}
	for _, t := range st.AfterTriggers {
		if reach := severalGroups(reachOf(c, t, st.Path)); reach != nil {
			known.Triggers = append(known.Triggers, reach)
		}
	}
	for _, t := range st.BeforeTriggers {
		if reach := severalGroups(reachOf(c, t, st.Path)); reach != nil {
			known.Before = append(known.Before, reach)
		}
	}
	if tree, err := st.Tree(); err == nil {
		n, _, _ := soleCall(tree)
		for _, f := range overloads(c.Catalog(), n, st.Path) {
			known.Function = append(known.Function, tablesOf(c.Routine(f, st.Path))...)
		}
		known.Function, known.keepsKeys = severalGroups(known.Function), keepsKeys(st, tree)
	}
	if known.Triggers != nil {
		known.floats = floats(c, st)
	}
	st.RoutineMemo.Store(known)
	return known
}

func severalGroups(tables []*catalog.Relation) []*catalog.Relation {
	if slices.ContainsFunc(tables, func(table *catalog.Relation) bool { return table.Group != tables[0].Group }) {
		return tables
	}
	return nil
}
