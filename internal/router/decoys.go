package router

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
)

// Dynamic SQL whose text comes from a table may name any prepared statement or cursor of the session, and no text shows which.
// So while it runs, its store has a decoy under each name that it lacks, whose use is a refusal that no handler catches.

const refuseDecoy = `SELECT cleave.doom('0A000', 'dynamic SQL has used a prepared statement or cursor of the session that its store does not have',
	'Send that command from the client.')`

// decoyCursors returns those that a participant lacks. Only a transaction block can have them.
func (x *executor) decoyCursors(p *txn.Participant, r *request) []string {
	return slices.DeleteFunc(slices.Clone(r.decoys.cursors), func(name string) bool { return x.cursors[name].store == p.Store || !p.Begun() })
}

// queueDecoys goes ahead of a statement.
func (x *executor) queueDecoys(p *txn.Participant, r *request) {
	for _, name := range r.decoys.statements { // with no parameters, it takes any arguments
		p.Conn().QueueSilent(&wire.Query{SQL: `PREPARE ` + pgx.Identifier{name}.Sanitize() + ` AS ` + refuseDecoy, Once: true})
	}
	for _, name := range x.decoyCursors(p, r) {
		p.Conn().QueueSilent(&wire.Query{SQL: `DECLARE ` + pgx.Identifier{name}.Sanitize() + ` SCROLL CURSOR FOR ` + refuseDecoy, Once: true})
	}
}

// queueAfterDecoys follows it, and refuses it if it has closed one.
func (x *executor) queueAfterDecoys(p *txn.Participant, r *request) {
	cursors := x.decoyCursors(p, r)
	count := len(r.decoys.statements) + len(cursors)
	if count == 0 {
		return
	}
	p.Conn().QueueSilent(&wire.Query{Once: true, Params: [][]byte{[]byte(refuseDecoy), []byte(strconv.Itoa(count))}, SQL: refuseDecoy + `
		FROM (SELECT statement FROM pg_catalog.pg_prepared_statements WHERE from_sql UNION ALL SELECT statement FROM pg_catalog.pg_cursors) kept
		WHERE pg_catalog.strpos(statement, $1) OPERATOR(pg_catalog.>) 0 AND statement OPERATOR(pg_catalog.~) '^(PREPARE|DECLARE)'
		HAVING pg_catalog.count(*) OPERATOR(pg_catalog.<) $2`})
	for _, name := range cursors {
		p.Conn().QueueSilent(&wire.Query{SQL: `CLOSE ` + pgx.Identifier{name}.Sanitize(), Once: true})
	}
	for _, name := range r.decoys.statements {
		p.Conn().Deallocate(name)
	}
}
