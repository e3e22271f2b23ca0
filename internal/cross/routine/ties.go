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

// A Survey finds why routers would refuse stored code, once its tables are where Apart says.
type Survey struct {
	Cache   *analyze.Cache
	Apart   func([]*catalog.Relation) bool
	Refusal func(*analyze.Cache, analyze.Statement) error // of a statement whose tables are apart, and that leaves no code to a router

	Strangers map[string]string // by a role, one that can log in and cannot take it

	seen map[*Copy]bool
}

// Statement says whether a router would run some of a statement's code. If so, it returns what that or the rest would be refused for.
func (s *Survey) Statement(st analyze.Statement) (spans bool, _ error) {
	if !MayBeTied(st.Plan) {
		return false, nil
	}
	ties := TiesOf(s.Cache, st)
	if ties.Function != nil && s.Apart(ties.Function) {
		in, err := Invoked(s.Cache, st, nil)
		if err != nil {
			return true, err
		}
		return true, s.calls(in.copied)
	}
	before := slices.ContainsFunc(ties.Before, s.Apart)
	if !before && !slices.ContainsFunc(ties.Triggers, s.Apart) {
		return false, nil
	}
	st, err := Begun(s.Cache, st, before)
	if err == nil && s.Apart(tablesOf(st.Plan)) {
		err = s.Refusal(Planner(s.Cache, before), st)
	}
	for i := 0; err == nil && i < len(st.Handed); i++ {
		copied, _ := copyOf(s.Cache, st.Handed[i].Function, st.Handed[i], pathIn(st.Handed[i].Function, st.Path)) // Handed has
		err = s.calls(copied)
	}
	return true, err
}

// Function returns what a statement that only calls a function would be refused for.
func (s *Survey) Function(f *catalog.Function, path []string) error {
	copied, err := copyOf(s.Cache, f, analyze.Trigger{}, pathIn(f, path))
	if err != nil {
		return err
	}
	return s.calls(copied)
}

func (s *Survey) calls(c *Copy) error {
	if s.seen[c] {
		return nil
	}
	if s.seen == nil {
		s.seen = map[*Copy]bool{}
	}
	s.seen[c] = true
	if login := s.Strangers[c.function.Definer]; login != "" {
		return Stranger(c.function, login)
	}
	for _, call := range c.calls {
		found, err := s.Cache.Get(call.sql, c.path)
		if err != nil {
			return err
		}
		spans, err := s.Statement(found[0])
		if !spans && s.Apart(tablesOf(found[0].Plan)) {
			err = s.Refusal(s.Cache, found[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
