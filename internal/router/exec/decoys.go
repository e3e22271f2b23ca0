package exec

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// Dynamic SQL whose text comes from a table may name any prepared statement or cursor of the session, and no text shows which.
// So while it runs, its store has a decoy under each name that it lacks, whose use is a refusal that no handler catches.

// refuseDecoy is of the kinds unsupported.InFunction and unsupported.Cursor.
const refuseDecoy = `SELECT cleave.doom('0A000', 'dynamic SQL has used a prepared statement or cursor of the session that its store does not have',
	'Send that command from the client.')`

// decoyCursors returns those that a participant lacks. Only a transaction block can have them.
func (x *Executor) decoyCursors(p *txn.Participant, r *state.Request) []string {
	return slices.DeleteFunc(slices.Clone(r.Decoys.Cursors), func(name string) bool { return x.Cursors[name].Store == p.Store || !p.Begun() })
}

// queueDecoys goes ahead of a statement.
func (x *Executor) queueDecoys(p *txn.Participant, r *state.Request) {
	for _, name := range r.Decoys.Statements { // with no parameters, it takes any arguments
		p.Conn().QueueSilent(&wire.Query{SQL: `PREPARE ` + pgx.Identifier{name}.Sanitize() + ` AS ` + refuseDecoy, Once: true})
	}
	for _, name := range x.decoyCursors(p, r) {
		p.Conn().QueueSilent(&wire.Query{SQL: `DECLARE ` + pgx.Identifier{name}.Sanitize() + ` SCROLL CURSOR FOR ` + refuseDecoy, Once: true})
	}
}

// queueAfterDecoys follows it, and refuses it if it has closed one.
func (x *Executor) queueAfterDecoys(p *txn.Participant, r *state.Request) {
	cursors := x.decoyCursors(p, r)
	count := len(r.Decoys.Statements) + len(cursors)
	if count == 0 {
		return
	}
	x.withhold(r)
	p.Conn().QueueSilent(&wire.Query{Once: true, Params: [][]byte{[]byte(refuseDecoy), []byte(strconv.Itoa(count))}, SQL: refuseDecoy + `
		FROM (SELECT statement FROM pg_catalog.pg_prepared_statements WHERE from_sql UNION ALL SELECT statement FROM pg_catalog.pg_cursors) kept
		WHERE pg_catalog.strpos(statement, $1) OPERATOR(pg_catalog.>) 0 AND statement OPERATOR(pg_catalog.~) '^(PREPARE|DECLARE)'
		HAVING pg_catalog.count(*) OPERATOR(pg_catalog.<) $2`})
	for _, name := range cursors {
		p.Conn().QueueSilent(&wire.Query{SQL: `CLOSE ` + pgx.Identifier{name}.Sanitize(), Once: true})
	}
	for _, name := range r.Decoys.Statements {
		p.Conn().Deallocate(name)
	}
}
