package router

import (
	"cmp"
	"regexp"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// Dynamic SQL can leave a temporary table, an advisory lock, a cursor, a prepared statement, DDL or a change to roles in
// the store that ran it. The router looks for them in the pipeline that reads back the settings. It looks again once the
// transaction has ended, for what a failed statement or the commit has left, before it lends the connection to anyone.

var advisoryCall = regexp.MustCompile(`(?i)_advisory_`)

// passesLock says whether a statement may hand a function the text of a call that takes an advisory lock.
func passesLock(r *request) bool {
	return r.Opaque && !r.Advisory && mentions(r, advisoryCall)
}

// refuseHiddenLocks comes before a statement.
func (x *executor) refuseHiddenLocks(r *request) error {
	if !r.State.FreeSQL || !runsQuery(r) || !passesLock(r) {
		return cmp.Or(x.refuseUnguarded(r), x.refuseCascadedLocks(r))
	}
	home, err := x.mainHome(r)
	if err == nil && home.Index != 0 {
		return errHiddenLock(home)
	}
	return err
}

func errHiddenLock(at *store.Store) error {
	e := sqlstate.Errorf(sqlstate.Unsupported, "dynamic SQL would take an advisory lock in store %s, where other sessions do not look for it", at.Name)
	e.Hint = "Take the lock in a statement of its own."
	return e
}

// leftoversQuery follows a statement. Reading pg_locks costs too much to ask of every trigger that fills in a template,
// unless there is a function for it to call that takes a lock.
func (x *executor) leftoversQuery(r *request) wire.Query {
	const temporary = `SELECT pg_catalog.pg_my_temp_schema() <> 0, pg_catalog.current_setting('cleave.ran_ddl', true), `
	const roles = `cleave.holds_cursor(), cleave.holds_statement(), cleave.role_writes(), cleave.tables_made(), `
	switch {
	case !r.Opaque:
		return wire.Query{SQL: temporary + `cleave.holds_cursor(), false, 0, NULL, false`}
	case len(r.Writes) > 0 && !r.State.FreeSQL && !passesLock(r) && !x.tx.View.Catalog.TakesLocks:
		return wire.Query{SQL: temporary + roles + `false`}
	case r.ranAt.Store.Index == 0:
		return wire.Text(temporary+roles+`cleave.holds_lock($1)`, routersLock)
	}
	return wire.Text(temporary+roles+`cleave.holds_foreign_lock($1)`, routersLock)
}

// takeLeftovers takes the row of leftoversQuery.
func (x *executor) takeLeftovers(r *request, row [][]byte) error {
	p := r.ranAt
	temporary, cursor, statement, locks := isTrue(row[0]), isTrue(row[2]), isTrue(row[3]), isTrue(row[6])
	switch { // closing the connection lets go of what would outlast the transaction
	case locks && p.Store.Index != 0:
		p.Conn().Close()
		return errHiddenLock(p.Store)
	case statement:
		p.Conn().Close()
		return sqlstate.Errorf(sqlstate.Unsupported, "a router does not take PREPARE in dynamic SQL without its DEALLOCATE; send it by itself")
	}
	x.pinLeftovers(p, temporary || cursor, locks)
	return x.ddl.followHidden(r, string(row[4]), string(row[1]) == "on", row[5])
}

// followSessionState follows a statement that may have changed its session.
func (x *executor) followSessionState(r *request) error {
	if r.State.SetsLocally {
		return x.keeper.logLocalSettings(r)
	}
	return x.keeper.learnSettings(r, x.leftoversQuery(r), func(row [][]byte) error { return x.takeLeftovers(r, row) })
}
