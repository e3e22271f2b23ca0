package router

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A function in pg_temp is created in the store that has its tables, and is in no catalog but the session's.

// planTempCalls gives a statement the tables of the temporary functions that it calls.
func (d *ddl) planTempCalls(r *request) error {
	named, tree := d.tempFunctionsIn(r.Statement)
	if len(named) == 0 || r.Kind == analyze.DDL && r.Inner == 0 {
		return nil
	}
	var functions []*catalog.Function
	for _, f := range named {
		functions = append(functions, f.Function)
	}
	r.Plan = analyze.Calling(d.currentCatalog(), r.Statement, tree, functions)
	r.Temp = r.Temp || slices.ContainsFunc(named, func(f tempFunction) bool { return f.store.Index == 0 }) // which makes that store the home
	homes, err := d.route(r.Plan, nil)
	if err != nil {
		return err
	}
	for _, f := range named {
		if f.store != homes[0] && f.store.Index != 0 {
			e := sqlstate.Errorf(sqlstate.Unsupported, "function pg_temp.%s is in store %s, and the statement must run in store %s", f.Name, f.store.Name, homes[0].Name)
			e.Hint = "If its table has moved, drop the function and create it again. Otherwise make it permanent."
			return e
		}
	}
	return nil
}

// changeTempFunction runs DDL on a temporary function, if that is what the statement is.
func (d *ddl) changeTempFunction(r *request) (tag string, done bool, err error) {
	if r.Inner != 0 || !strings.Contains(strings.ToLower(r.SQL), "pg_temp") {
		return "", false, nil
	}
	tree, err := r.Tree()
	if err != nil {
		return "", true, err
	}
	at, created := d.stores.First(), analyze.TemporaryFunction(tree)
	switch named, _ := d.tempFunctionsIn(r.Statement); {
	case created != nil:
		if at, err = d.homeOfTemp(r, tree, created); err != nil {
			return "", true, err
		}
	case tree.GetDropStmt() == nil && tree.GetAlterFunctionStmt() == nil || len(analyze.TemporaryNames(tree)) == 0:
		return "", false, nil
	case len(named) > 0:
		at = named[0].store
	}
	p := d.tx.Participant(at)
	p.MustDecide = true
	d.doubtPins()
	if tag, err = d.executor.runAt(p, r); err == nil && created != nil {
		d.keepTempFunction(created, at)
	}
	return tag, true, err
}

func (d *ddl) homeOfTemp(r *request, tree *pg.Node, f *catalog.Function) (*store.Store, error) {
	first := d.stores.First()
	plan := analyze.Calling(d.currentCatalog(), r.Statement, &pg.Node{}, []*catalog.Function{f})
	if f.Result == "trigger" || plan.Unknown || tree.GetCreateFunctionStmt().GetSqlBody() != nil {
		return first, nil
	}
	homes, err := d.route(plan, nil)
	if err != nil {
		return nil, err
	}
	at := first
	if len(homes) == 1 && len(slices.Concat(plan.Reads, plan.Writes, plan.Locks, plan.Sequences)) > 0 {
		at = homes[0]
	}
	earlier := d.homeOfTempFunction(f.Name)
	if earlier == nil || earlier == at || d.pinned[earlier] == nil {
		return at, nil
	}
	// Functions of one name stay together, so that PostgreSQL can replace one or choose among them.
	results, err := d.tx.Exec(d.tx.Participant(earlier), wire.Text(
		`SELECT FROM pg_catalog.pg_proc WHERE pronamespace = pg_catalog.pg_my_temp_schema() AND proname = $1`, f.Name))
	if err == nil && len(results[0].Rows) > 0 {
		at = earlier
	}
	return at, err
}

// discardTempElsewhere runs DISCARD TEMP in the stores other than the first that may hold something of the session.
func (d *ddl) discardTempElsewhere(r *request) error {
	for at := range d.pinned {
		if at.Index == 0 || r.Name != "temp" {
			continue
		}
		if _, err := d.tx.Exec(d.tx.Participant(at), r.query); err != nil {
			return err
		}
	}
	return nil
}
