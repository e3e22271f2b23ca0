package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A function in pg_temp is created in the store that has its tables, and is in no catalog but the session's.

// planTempCalls gives a statement the tables of the temporary functions that it calls.
func (d *Runner) planTempCalls(r *state.Request) error {
	named, tree := d.TempFunctionsIn(r.Statement)
	if len(named) == 0 || r.Kind == analyze.DDL && r.Inner == 0 {
		return nil
	}
	var functions []*catalog.Function
	for _, f := range named {
		functions = append(functions, f.Function)
	}
	r.Plan = analyze.Calling(d.CurrentCatalog(), r.Statement, tree, functions)
	r.Temp = r.Temp || slices.ContainsFunc(named, func(f state.TempFunction) bool { return f.Store.Index == 0 }) // which makes that store the home
	homes, err := d.Route(r.Plan, nil)
	if err != nil {
		return err
	}
	for _, f := range named {
		if f.Store != homes[0] && f.Store.Index != 0 {
			e := unsupported.TemporaryElsewhere.Errorf("function pg_temp.%s is in store %s, and the statement must run in store %s", f.Name, f.Store.Name, homes[0].Name)
			e.Hint = "If its table has moved, drop the function and create it again. Otherwise make it permanent."
			return e
		}
	}
	return nil
}

// changeTempFunction runs DDL on a temporary function, if that is what the statement is.
func (d *Runner) changeTempFunction(r *state.Request) (tag string, done bool, err error) {
	if r.Inner != 0 || !strings.Contains(strings.ToLower(r.SQL), "pg_temp") {
		return "", false, nil
	}
	tree, err := r.Tree()
	if err != nil {
		return "", true, err
	}
	at, created := d.Stores.First(), analyze.TemporaryFunction(tree)
	switch named, _ := d.TempFunctionsIn(r.Statement); {
	case created != nil:
		if at, err = d.homeOfTemp(r, tree, created); err != nil {
			return "", true, err
		}
	case tree.GetDropStmt() == nil && tree.GetAlterFunctionStmt() == nil || len(analyze.TemporaryNames(tree)) == 0:
		return "", false, nil
	case len(named) > 0:
		at = named[0].Store
	}
	p := d.Tx.Participant(at)
	p.MustDecide = true
	d.DoubtPins()
	if tag, err = d.executor.RunAt(p, r); err == nil && created != nil {
		d.KeepTempFunction(created, at)
	}
	return tag, true, err
}

func (d *Runner) homeOfTemp(r *state.Request, tree *pg.Node, f *catalog.Function) (*store.Store, error) {
	first := d.Stores.First()
	plan := analyze.Calling(d.CurrentCatalog(), r.Statement, &pg.Node{}, []*catalog.Function{f})
	if f.Result == "trigger" || plan.Unknown || tree.GetCreateFunctionStmt().GetSqlBody() != nil {
		return first, nil
	}
	homes, err := d.Route(plan, nil)
	if err != nil {
		return nil, err
	}
	at := first
	if len(homes) == 1 && len(slices.Concat(plan.Reads, plan.Writes, plan.Locks, plan.Sequences)) > 0 {
		at = homes[0]
	}
	earlier := d.HomeOfTempFunction(f.Name)
	if earlier == nil || earlier == at || d.Pinned[earlier] == nil {
		return at, nil
	}
	// Functions of one name stay together, so that PostgreSQL can replace one or choose among them.
	results, err := d.Tx.Exec(d.Tx.Participant(earlier), wire.Text(
		`SELECT FROM pg_catalog.pg_proc WHERE pronamespace = pg_catalog.pg_my_temp_schema() AND proname = $1`, f.Name))
	if err == nil && len(results[0].Rows) > 0 {
		at = earlier
	}
	return at, err
}

// DiscardTempElsewhere runs DISCARD TEMP in the stores other than the first that may hold something of the session.
func (d *Runner) DiscardTempElsewhere(r *state.Request) error {
	for at := range d.Pinned {
		if at.Index == 0 || r.Name != "temp" {
			continue
		}
		if _, err := d.Tx.Exec(d.Tx.Participant(at), r.Query); err != nil {
			return err
		}
	}
	return nil
}
