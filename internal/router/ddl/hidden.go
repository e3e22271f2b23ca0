package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/move/replicate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// RunHiddenDDL runs a DO block or a call that has DDL in it. As a rule one store runs it, and the others replay its DDL.
// A store records neither a change to roles nor maintenance, nor the text of a SQL function's statement. So every store
// runs such a statement, if DDL is all that it has.
func (d *Runner) RunHiddenDDL(r *state.Request) (string, error) {
	if r.Kind == analyze.Explain && !r.Temp && !r.HiddenDDL {
		return "", errExplainCreates
	}
	onlyDDL := len(r.Reads)+len(r.Writes)+len(r.Locks)+len(r.Sequences) == 0 && r.Kind != analyze.Explain && r.Kind != analyze.Declare &&
		!r.Opaque && !r.Unknown && !r.Temp && !r.Advisory && !r.Notifies && !r.Commits && !r.LargeObjects && r.Portal.MaxRows == 0
	roles := slices.ContainsFunc(r.Hidden, changesRoles)
	for i := 0; onlyDDL && i < len(r.Hidden); i++ {
		var err error
		if onlyDDL, err = d.runsAsItIs(r.Hidden[i]); err != nil {
			return "", err
		}
	}
	// A broadcast empties a copy only if its rows fail, and for that it must hear of the failure.
	meetsCopies := slices.ContainsFunc(r.Hidden, replicate.ChecksRows) && d.follows(d.Stores.First()) && !mayCatchRows.MatchString(r.SQL)
	switch {
	case roles && !onlyDDL:
		return "", errHiddenRoles()
	case !onlyDDL, r.Kind == analyze.Do && !roles && !meetsCopies && !slices.ContainsFunc(r.Hidden, analyze.IsMaintenance):
		return d.executor.Try(r)
	}
	stores, err := d.schemaHolders()
	if err != nil {
		return "", err
	}
	keys, err := d.planKeyChange(r)
	if err != nil {
		return "", err
	}
	d.Tx.ChangedSettings = d.Tx.ChangedSettings || r.SessionState
	tag, err := d.broadcast(stores, r, keys)
	if err != nil {
		return "", err
	}
	return tag, d.executor.AfterStatement(r)
}

// runsAsItIs says whether DDL can run in every store without the router's help.
func (d *Runner) runsAsItIs(tree *pg.Node) (bool, error) {
	if changesRoles(tree) {
		return true, nil
	}
	r, err := d.derive(&state.Request{}, tree)
	if err == nil {
		err = d.admitWhileMoving(r)
	}
	if err != nil {
		return false, err
	}
	keys, err := d.planKeyChange(r)
	return err == nil && keys.LeavesAsItIs(r.SQL) && r.Inner == 0 && !d.UsesTemporary(r.Plan) && !analyze.ComputesBound(tree), err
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

// RefuseCommittedRoles comes before a procedure that could commit a change to roles before the router can look for one,
// and before other DDL that no store would record.
func (d *Runner) RefuseCommittedRoles(r *state.Request) error {
	if r.Commits && r.Alone && r.State.QuotesRoles && len(d.Tx.View.Seeded) > 1 {
		return errHiddenRoles()
	}
	if (r.State.MakesUnseen || state.Passes(r, analyze.QuotesMaking)) && len(d.Tx.View.Seeded) > 1 {
		return errExplainCreates
	}
	return nil
}

var errExplainCreates = unsupported.CreateAs.Errorf("EXPLAIN cannot create a relation once the database is split; explain its query")

func errHiddenRoles() error {
	e := unsupported.Role.Errorf("a change to roles would reach one store only")
	e.Hint = "Make it a statement of its own, or a DO block that has no dynamic SQL and uses no rows of any table."
	return e
}

func (d *Runner) takeRoleWrites(p *txn.Participant, writes string) error {
	switch {
	case writes == "0" || writes == *d.roleWrites.Of(p):
		return nil
	case len(d.Tx.View.Seeded) > 1:
		return errHiddenRoles()
	}
	_, err := d.Tx.Exec(p, d.NoteRoles())
	return err
}

// requireElsewhere refuses the tables that a participant has made, unless another store has been given them too.
func (d *Runner) requireElsewhere(p *txn.Participant, tables []byte) error {
	i := slices.IndexFunc(d.Tx.View.Seeded, func(at *store.Store) bool { return at != p.Store })
	if tables == nil || i < 0 {
		return nil
	}
	other := d.Tx.Participant(d.Tx.View.Seeded[i])
	if !other.Begun() {
		return errExplainCreates
	}
	missing, err := d.Tx.Exec(other, wire.Query{Params: [][]byte{tables},
		SQL: `SELECT FROM pg_catalog.jsonb_array_elements($1) t WHERE cleave.relation(t OPERATOR(pg_catalog.->>) 0, t OPERATOR(pg_catalog.->>) 1) IS NULL`})
	if err == nil && len(missing[0].Rows) > 0 {
		return errExplainCreates
	}
	return err
}

// FollowHidden follows a statement whose dynamic SQL may have changed roles, run DDL or made tables.
func (d *Runner) FollowHidden(r *state.Request, roleWrites string, ranDDL bool, tables []byte) error {
	p := r.RanAt
	if r.HiddenDDL && d.unwatched() {
		if _, err := d.Tx.Exec(p, d.checkTeams()); err != nil {
			return err
		}
	} else if d.HidesFromTeams(r) {
		if _, err := d.Tx.Exec(p, wire.Text(`SELECT cleave.confirm_teams($1)`, d.Token())); err != nil {
			return err
		}
	}
	if err := d.takeRoleWrites(p, roleWrites); err != nil {
		return err
	}
	if ranDDL {
		if err := d.replayHidden(p); err != nil {
			return err
		}
	}
	return d.requireElsewhere(p, tables)
}

// HidesFromTeams says whether a statement may run DDL on a group that nothing in the store would see.
func (d *Runner) HidesFromTeams(r *state.Request) bool {
	return r.Opaque && r.SessionState && r.Kind != analyze.DDL && !r.NoTransaction && len(d.Tx.View.Catalog.Groups) > 0 && d.unwatched()
}
