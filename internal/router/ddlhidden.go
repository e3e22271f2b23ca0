package router

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
)

// runHiddenDDL runs a DO block or a call that has DDL in it. As a rule one store runs it, and the others replay its DDL.
// A store records neither a change to roles nor maintenance, nor the text of a SQL function's statement. So every store
// runs such a statement, if DDL is all that it has.
func (d *ddl) runHiddenDDL(r *request) (string, error) {
	if r.Kind == analyze.Explain && !r.Temp && !r.HiddenDDL {
		return "", errExplainCreates
	}
	onlyDDL := len(r.Reads)+len(r.Writes)+len(r.Locks)+len(r.Sequences) == 0 && r.Kind != analyze.Explain && r.Kind != analyze.Declare &&
		!r.Opaque && !r.Unknown && !r.Temp && !r.Advisory && !r.Notifies && !r.Commits && !r.LargeObjects && r.portal.MaxRows == 0
	roles := slices.ContainsFunc(r.Hidden, changesRoles)
	for i := 0; onlyDDL && i < len(r.Hidden); i++ {
		var err error
		if onlyDDL, err = d.runsAsItIs(r.Hidden[i]); err != nil {
			return "", err
		}
	}
	switch {
	case roles && !onlyDDL:
		return "", errHiddenRoles()
	case !onlyDDL, r.Kind == analyze.Do && !roles && !slices.ContainsFunc(r.Hidden, analyze.IsMaintenance):
		return d.executor.run(r)
	}
	stores, err := d.schemaHolders()
	if err != nil {
		return "", err
	}
	keys, err := d.planKeyChange(r)
	if err != nil {
		return "", err
	}
	d.tx.ChangedSettings = d.tx.ChangedSettings || r.SessionState
	tag, err := d.broadcast(stores, r, keys)
	if err != nil {
		return "", err
	}
	return tag, d.executor.afterStatement(r)
}

// runsAsItIs says whether DDL can run in every store without the router's help.
func (d *ddl) runsAsItIs(tree *pg.Node) (bool, error) {
	if changesRoles(tree) {
		return true, nil
	}
	r, err := d.derive(&request{}, tree)
	if err == nil {
		err = d.admitWhileMoving(r)
	}
	if err != nil {
		return false, err
	}
	keys, err := d.planKeyChange(r)
	return err == nil && keys.LeavesAsItIs(r.SQL) && r.Inner == 0 && !d.usesTemporary(r.Plan) && !analyze.ComputesBound(tree), err
}

// changesRoles says whether DDL is of a kind that fires no event trigger, so that a store cannot refuse it.
func changesRoles(tree *pg.Node) bool {
	switch n := analyze.Unwrap(tree).(type) {
	case *pg.CreateRoleStmt, *pg.AlterRoleStmt, *pg.AlterRoleSetStmt, *pg.DropRoleStmt, *pg.GrantRoleStmt,
		*pg.ReassignOwnedStmt, *pg.AlterDatabaseSetStmt:
		return true
	case *pg.RenameStmt:
		return n.RenameType == pg.ObjectType_OBJECT_ROLE
	case *pg.GrantStmt:
		return n.Objtype == pg.ObjectType_OBJECT_DATABASE
	}
	return false
}

// firesEventTriggers is false for DDL on what a server's databases share, and on event triggers.
func firesEventTriggers(tree *pg.Node) bool {
	unwatched := []pg.ObjectType{pg.ObjectType_OBJECT_ROLE, pg.ObjectType_OBJECT_TABLESPACE, pg.ObjectType_OBJECT_EVENT_TRIGGER, pg.ObjectType_OBJECT_PARAMETER_ACL}
	return !changesRoles(tree) && databaseNames(tree) == nil && !slices.Contains(unwatched, objectKind(tree)) &&
		tree.GetCreateEventTrigStmt() == nil && tree.GetAlterEventTrigStmt() == nil && tree.GetAlterTableSpaceOptionsStmt() == nil
}

// refuseCommittedRoles comes before a procedure that could commit a change to roles before the router can look for one,
// and before other DDL that no store would record.
func (d *ddl) refuseCommittedRoles(r *request) error {
	if r.Commits && r.alone && r.State.QuotesRoles && len(d.tx.View.Seeded) > 1 {
		return errHiddenRoles()
	}
	if (r.State.MakesUnseen || passes(r, analyze.QuotesMaking)) && len(d.tx.View.Seeded) > 1 {
		return errExplainCreates
	}
	return nil
}

var errExplainCreates = sqlstate.Errorf(sqlstate.Unsupported, "EXPLAIN cannot create a relation once the database is split; explain its query")

func errHiddenRoles() error {
	e := sqlstate.Errorf(sqlstate.Unsupported, "a change to roles would reach one store only")
	e.Hint = "Make it a statement of its own, or a DO block that has no dynamic SQL and uses no rows of any table."
	return e
}
