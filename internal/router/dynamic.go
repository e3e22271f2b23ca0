package router

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// Dynamic SQL can leave a temporary table, an advisory lock, a cursor, a prepared statement, DDL or a change to roles in
// the store that ran it. The router looks for them in the pipeline that reads back the settings. It looks again once the
// transaction has ended, for what a failed statement or the commit has left, before it lends the connection to anyone.

var (
	advisoryCall = regexp.MustCompile(`(?i)_advisory_`)
	deallocation = regexp.MustCompile(`(?i)\bdeallocate\b`)
)

// mentions says whether a statement's text or parameters have something that it may hand to dynamic SQL.
func mentions(r *request, what *regexp.Regexp) bool {
	return what.MatchString(r.SQL) || slices.ContainsFunc(r.query.Params, what.Match)
}

// forgetDeallocated comes before and after a statement, whose dynamic SQL may drop the router's prepared statements.
func forgetDeallocated(p *txn.Participant, r *request) {
	if r.State.Deallocates || r.State.FreeSQL && mentions(r, deallocation) {
		p.Conn().ForgetPrepared()
	}
}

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
	if temporary || cursor || locks || x.pinned[p.Store] != nil {
		x.pin(p)
		p.MustDecide, p.Locker = p.MustDecide || temporary || cursor, p.Locker || locks
		x.pins.locked = x.pins.locked || locks
	}
	if r.HiddenDDL && x.ddl.unwatched() {
		if _, err := x.tx.Exec(p, x.checkTeams()); err != nil {
			return err
		}
	} else if x.hidesFromTeams(r) {
		if _, err := x.tx.Exec(p, wire.Text(`SELECT cleave.confirm_teams($1)`, x.token)); err != nil {
			return err
		}
	}
	if err := x.takeRoleWrites(p, string(row[4])); err != nil {
		return err
	}
	if string(row[1]) == "on" {
		if err := x.ddl.replayHidden(p); err != nil {
			return err
		}
	}
	return x.requireElsewhere(p, row[5])
}

// requireElsewhere refuses the tables that a participant has made, unless another store has been given them too.
func (x *executor) requireElsewhere(p *txn.Participant, tables []byte) error {
	i := slices.IndexFunc(x.tx.View.Seeded, func(at *store.Store) bool { return at != p.Store })
	if tables == nil || i < 0 {
		return nil
	}
	other := x.tx.Participant(x.tx.View.Seeded[i])
	if !other.Begun() {
		return errExplainCreates
	}
	missing, err := x.tx.Exec(other, wire.Query{Params: [][]byte{tables},
		SQL: `SELECT FROM pg_catalog.jsonb_array_elements($1) t WHERE cleave.relation(t OPERATOR(pg_catalog.->>) 0, t OPERATOR(pg_catalog.->>) 1) IS NULL`})
	if err == nil && len(missing[0].Rows) > 0 {
		return errExplainCreates
	}
	return err
}

// hidesFromTeams says whether a statement may run DDL on a group that nothing in the store would see.
func (x *executor) hidesFromTeams(r *request) bool {
	return r.Opaque && r.SessionState && r.Kind != analyze.DDL && !r.NoTransaction && len(x.tx.View.Catalog.Groups) > 0 && x.ddl.unwatched()
}

func (x *executor) takeRoleWrites(p *txn.Participant, writes string) error {
	switch {
	case writes == "0" || writes == x.notes(p).roleWrites:
		return nil
	case len(x.tx.View.Seeded) > 1:
		return errHiddenRoles()
	}
	_, err := x.tx.Exec(p, x.noteRoles())
	return err
}

func isTrue(value []byte) bool { return string(value) == "t" }

// residueQueries are for a participant whose transaction has ended.
func (k *settingsKeeper) residueQueries(p *txn.Participant) []wire.Query {
	if !k.notes(p).settings.opaque {
		return nil
	}
	return []wire.Query{
		wire.Text(`SELECT cleave.holds_statement() OR cleave.holds_cursor() OR pg_catalog.pg_my_temp_schema() <> 0
			OR CASE WHEN $1 THEN cleave.holds_lock($2) ELSE false END`, strconv.FormatBool(k.notes(p).settings.unread), routersLock),
		wire.Text(`SELECT pg_catalog.pg_listening_channels()`),
	}
}

// takeResidue takes the results of residueQueries. The router listens for the session, in place of the connection.
func (k *settingsKeeper) takeResidue(p *txn.Participant, results []wire.Result) {
	if k.notes(p).settings.opaque = false; len(results) == 0 {
		return
	}
	for _, row := range results[1].Rows {
		k.tx.log = append(k.tx.log, logged{subscription: &subscription{string(row[0]), true}})
	}
	k.notes(p).settings.spoilt = isTrue(results[0].Rows[0][0]) && !p.Conn().Pinned()
	if results[1].Rows != nil {
		if _, err := p.Conn().Exec(context.Background(), wire.Query{SQL: `UNLISTEN *`}); err != nil {
			k.notes(p).settings.spoilt = true
		}
	}
}

// noteRoleWrites follows DDL, whose changes to roles have reached every store.
func (s *sessionState) noteRoleWrites(stores []*store.Store) error {
	var asking errgroup.Group
	for _, at := range stores {
		p, queries := s.tx.Participant(at), []wire.Query{{SQL: `SELECT cleave.role_writes()`}}
		if at.Index == 0 {
			queries = append(queries, s.noteRoles())
		} else {
			queries = append(queries, wire.Text(`SELECT cleave.protect_own_role($1)`, s.token))
		}
		asking.Go(func() error {
			results, err := s.tx.Exec(p, queries...)
			if err == nil && len(stores) > 1 {
				s.notes(p).roleWrites = string(results[0].Rows[0][0])
			}
			return err
		})
	}
	return asking.Wait()
}
