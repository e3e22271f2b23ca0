package router

import (
	"regexp"
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// Dynamic SQL can leave a temporary table, an advisory lock, DDL or a change to roles in the store that ran it. The router
// looks for them in the flight that reads back the settings.

var advisoryCall = regexp.MustCompile(`(?i)_advisory_`)

// passesLock says whether a statement may hand a function the text of a call that takes an advisory lock.
func passesLock(r *request) bool {
	return r.Opaque && !r.Advisory && (advisoryCall.MatchString(r.SQL) || slices.ContainsFunc(r.query.Params, advisoryCall.Match))
}

// refuseHiddenLocks comes before a statement.
func (s *session) refuseHiddenLocks(r *request) error {
	if !r.State.FreeSQL || !runsQuery(r) || !passesLock(r) {
		return nil
	}
	home, err := s.mainHome(r)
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

// leftoversQuery follows a statement. Reading pg_locks costs too much to ask of every trigger that fills in a template.
func (s *session) leftoversQuery(r *request) wire.Query {
	const temporary, roles = `SELECT pg_catalog.pg_my_temp_schema() <> 0, pg_catalog.current_setting('cleave.ran_ddl', true), `, `cleave.role_writes(), `
	switch {
	case !r.Opaque:
		return wire.Query{SQL: temporary + `0, false`}
	case len(r.Writes) > 0 && !r.State.FreeSQL && !passesLock(r):
		return wire.Query{SQL: temporary + roles + `false`}
	case r.ranAt.store.Index == 0:
		return wire.Text(temporary+roles+`needed FROM cleave.holdings($1)`, routersLock)
	}
	return wire.Text(temporary+roles+`cleave.holds_foreign_lock($1)`, routersLock)
}

// takeLeftovers takes the row of leftoversQuery.
func (s *session) takeLeftovers(r *request, row [][]byte) error {
	p := r.ranAt
	temporary, locks := string(row[0]) == "t", string(row[3]) == "t"
	if locks && p.store.Index != 0 {
		p.conn.Close() // which lets go of a lock that would outlast the transaction
		return errHiddenLock(p.store)
	}
	if temporary || locks || s.pinned[p.store] != nil {
		s.pin(p)
		p.mustDecide, p.locker = p.mustDecide || temporary, p.locker || locks
	}
	if writes := string(row[2]); len(s.view.Seeded) > 1 && writes != "0" && writes != p.roleWrites {
		return errHiddenRoles()
	}
	if string(row[1]) == "on" {
		return s.replayHidden(p)
	}
	return nil
}

// noteRoleWrites follows DDL, whose changes to roles have reached every store.
func (s *session) noteRoleWrites(stores []*store.Store) error {
	for i := 0; i < len(stores) && len(stores) > 1; i++ {
		p := s.tx.part(stores[i])
		results, err := s.exec(p, wire.Query{SQL: `SELECT cleave.role_writes()`})
		if err != nil {
			return err
		}
		p.roleWrites = string(results[0].Rows[0][0])
	}
	return nil
}
