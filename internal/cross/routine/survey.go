package routine

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// A Survey finds why routers would refuse stored code, once its tables are where Apart says. It has no rules of its own: it asks the functions
// that a router does, and has a store describe what a router learns only from running the code.
type Survey struct {
	Cache   *analyze.Cache
	Apart   func([]*catalog.Relation) bool
	Refusal func(*analyze.Cache, analyze.Statement) error // of a statement whose tables are apart, and that leaves no code to a router
	Store   func(path []string) Surveyor
	Roles   func(Needs) error // says which role could run the code, and lacks some

	verdicts map[*Copy]error
}

// A Surveyor is a store that runs none of the application's code.
type Surveyor interface {
	Describer

	// Holds evaluates a condition that is constant.
	Holds(condition string) (bool, error)
}

// Needs are what a router asks of the roles that run a function, and PostgreSQL does not. It asks for settings too; see Unsuited.
type Needs struct {
	Function *catalog.Function
	Table    *catalog.Relation   // if it is a trigger's
	Uses     []*catalog.Relation // all that it reaches
	Schemas  []string            // on which the role that it runs as needs USAGE, as it does on language plpgsql
	Callers  []string            // those of them on which its caller does too
}

// Statement says whether a router would run some of a statement's code. If so, it returns what that or the rest would be refused for.
func (s *Survey) Statement(st analyze.Statement) (spans bool, _ error) {
	if !MayBeTied(st.Plan) {
		return false, nil
	}
	ties := TiesOf(s.Cache, st)
	if ties.Function != nil && s.Apart(ties.Function) {
		return true, s.invocation(st)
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
		copied, _ := copyOf(s.Cache, st.Handed[i].Function, st.Handed[i], pathIn(st.Handed[i].Function, st.Path)) // Handed has found no obstacle
		err = s.verdict(copied)
	}
	return true, err
}

// Function returns what a plain call of a function would be refused for, with or without its defaults.
func (s *Survey) Function(f *catalog.Function, path []string) error {
	if _, err := copyOf(s.Cache, f, analyze.Trigger{}, pathIn(f, path)); err != nil {
		return err
	}
	parameters, _, _ := signature(f) // the copy has read it
	var all, required []string
	for _, p := range parameters {
		if isInput(p) {
			if all = append(all, "NULL"); p.Defexpr == nil {
				required = all
			}
		}
	}
	name := quote(f.Schema) + "." + quote(f.Name)
	if slices.ContainsFunc(s.Cache.Catalog().FunctionsNamed(f.Name), func(other *catalog.Function) bool { return other.Builtin }) && slices.Contains(path, f.Schema) {
		name = quote(f.Name) // as most callers write it
	}
	for _, arguments := range [][]string{all, required} {
		found, err := s.Cache.Get("SELECT "+name+"("+strings.Join(arguments, ", ")+")", path)
		if err == nil {
			err = s.invocation(found[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Survey) invocation(st analyze.Statement) error {
	in, err := Invoked(s.Cache, st, nil)
	for voids := []uint32{voidOID}; errors.Is(err, errNoFunction) && len(voids) <= st.Params; voids = append(voids, voidOID) {
		in, err = Invoked(s.Cache, st, voids) // it has run, and its parameters' types were not recorded
	}
	if err != nil {
		return err
	}
	if in.collated != "" {
		if collated, _ := s.Store(st.Path).Holds(replaceParameters(in.collated, func(int) string { return "NULL" })); collated {
			return reason(in.errCollated())
		}
	}
	return s.verdict(in.copied)
}

// reason returns what a refusal is for, and nil for the error of a store that could not tell.
func reason(err error) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == sqlstate.Unsupported && e.Routine == "" {
		return errors.New(strings.Replace(e.Message, " cannot use several stores: ", ": ", 1))
	}
	return nil
}

func (s *Survey) verdict(c *Copy) error {
	if _, known := s.verdicts[c]; !known {
		if s.verdicts == nil {
			s.verdicts = map[*Copy]error{}
		}
		s.verdicts[c] = nil // for its calls of itself
		s.verdicts[c] = s.judge(c)
	}
	return s.verdicts[c]
}

func (s *Survey) judge(c *Copy) error {
	typed := &typing{Copy: c, store: s.Store(c.path), records: map[string][]column{}}
	needs := Needs{Function: c.function, Table: c.trigger.Table, Uses: tablesOf(s.Cache.Routine(c.function, c.path))}
	if typed.name(c.inputs); needs.Table == nil || c.trigger.Before || c.trigger.Transitions {
		typed.name(c.outputs)
	}
	if needs.Table == nil {
		needs.Callers = slices.Clone(typed.schemas)
	}
	for _, call := range c.calls {
		sql, err := typed.statementOf(call)
		if err != nil {
			return err
		}
		found, err := s.Cache.Get(sql, c.path)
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
	needs.Schemas = typed.schemas
	return s.Roles(needs)
}
