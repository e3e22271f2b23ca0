package exec

import (
	"cmp"
	"regexp"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// Dynamic SQL can leave a temporary table, an advisory lock, a cursor, a prepared statement, DDL or a change to roles in
// the store that ran it. The router looks for them in the pipeline that reads back the settings. It looks again once the
// transaction has ended, for what a failed statement or the commit has left, before it lends the connection to anyone.

var advisoryCall = regexp.MustCompile(`(?i)_advisory_`)

// passesLock says whether a statement may hand a function the text of a call that takes an advisory lock.
func passesLock(r *state.Request) bool {
	return r.Opaque && !r.Advisory && state.Mentions(r, advisoryCall)
}

// RefuseHiddenLocks comes before a statement.
func (x *Executor) RefuseHiddenLocks(r *state.Request) error {
	if err := x.refuseUncountedLocks(r); err != nil {
		return err
	}
	if !r.State.FreeSQL || !state.RunsQuery(r) || !passesLock(r) {
		return cmp.Or(x.RefuseUnguarded(r), x.refuseCascadedLocks(r))
	}
	home, err := x.MainHome(r)
	if err == nil && home.Index != 0 {
		return errHiddenLock(home)
	}
	return err
}

func errHiddenLock(at *store.Store) error {
	e := unsupported.AdvisoryLock.Errorf("dynamic SQL would take an advisory lock in store %s, where other sessions do not look for it", at.Name)
	e.Hint = "Take the lock in a statement of its own."
	return e
}

// leftoversQuery follows a statement. Reading pg_locks costs too much to ask of every trigger that fills in a template,
// unless there is a function for it to call that takes a lock.
func (x *Executor) leftoversQuery(r *state.Request) wire.Query {
	const temporary = `SELECT pg_catalog.pg_my_temp_schema() <> 0, pg_catalog.current_setting('cleave.ran_ddl', true), `
	const roles = `cleave.holds_cursor(), cleave.holds_statement(), cleave.role_writes(), cleave.tables_made(), `
	switch {
	case !r.Opaque:
		return wire.Query{SQL: temporary + `cleave.holds_cursor(), false, 0, NULL, false`}
	case len(r.Writes) > 0 && !r.State.FreeSQL && !passesLock(r) && !x.Tx.View.Catalog.TakesLocks:
		return wire.Query{SQL: temporary + roles + `false`}
	case r.RanAt.Store.Index == 0:
		return wire.Text(temporary+roles+`cleave.holds_lock($1)`, state.RoutersLock)
	}
	return wire.Text(temporary+roles+`cleave.holds_foreign_lock($1)`, state.RoutersLock)
}

// takeLeftovers takes the row of leftoversQuery.
func (x *Executor) takeLeftovers(r *state.Request, row [][]byte) error {
	p := r.RanAt
	temporary, cursor, statement, locks := state.IsTrue(row[0]), state.IsTrue(row[2]), state.IsTrue(row[3]), state.IsTrue(row[6])
	switch { // closing the connection lets go of what would outlast the transaction
	case locks && p.Store.Index != 0:
		p.Conn().Close()
		return errHiddenLock(p.Store)
	case statement:
		p.Conn().Close()
		return unsupported.InFunction.Errorf("a router does not take PREPARE in dynamic SQL without its DEALLOCATE; send it by itself")
	}
	x.PinLeftovers(p, temporary || cursor, locks)
	return x.DDL.FollowHidden(r, string(row[4]), string(row[1]) == "on", row[5])
}

// foreseeSessionState ends a statement's pipeline with the queries of FollowSessionState. A decoy would be taken for its own.
func (x *Executor) foreseeSessionState(r *state.Request) {
	if r.SessionState && !r.State.SetsLocally && r.Kind != analyze.DDL && len(r.Decoys.Statements) == 0 {
		x.Keeper.ForeseeSettings(r, x.leftoversQuery(r))
	}
}

// FollowSessionState follows a statement that may have changed its session.
func (x *Executor) FollowSessionState(r *state.Request) error {
	if r.State.SetsLocally {
		return x.Keeper.LogLocalSettings(r)
	}
	return x.Keeper.LearnSettings(r, x.leftoversQuery(r), func(row [][]byte) error { return x.takeLeftovers(r, row) })
}
