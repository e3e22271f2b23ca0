package router

import (
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// An insert that reads nothing needs the barrier only so that its foreign keys find a parent which another transaction
// is still committing. When its own transaction has written the parents' table, the parent is nearly always its own.
// So it runs ahead of the barrier, under a savepoint, and runs again after it if a key is refused.

// maxAhead keeps a transaction's savepoints well below the 64 that PostgreSQL tracks cheaply.
const maxAhead = 8

const foreignKeyViolation = "23503"

func (x *executor) mayRunAhead(p *txn.Participant, r *request) bool {
	if r.Kind != analyze.Insert || !r.Blind || len(r.Reads) > 0 || !p.Begun() || x.notes(p).ranAhead >= maxAhead || r.portal.MaxRows > 0 ||
		x.tx.Frozen != nil || slices.ContainsFunc(r.Writes, mustWait) {
		return false
	}
	parents := txn.CrossedReads(p.Store.Last().State, r.Plan)
	return len(parents) > 0 && !slices.ContainsFunc(parents, func(table string) bool { return !slices.Contains(p.Wrote, table) })
}

// mustWait says whether an insert can read more than its keys' parents, or looks for those only at the commit.
func mustWait(rel *catalog.Relation) bool {
	return len(rel.Triggers) > 0 || slices.ContainsFunc(rel.ForeignKeys, func(key *catalog.ForeignKey) bool { return key.Deferrable })
}

func (x *executor) runAhead(p *txn.Participant, r *request) (string, error) {
	release := wire.Query{SQL: "RELEASE cleave_ahead"}
	x.tx.StartBarrier(p)
	x.noteUse(p, r)
	x.notes(p).ranAhead++
	p.Owe(wire.Query{SQL: "SAVEPOINT cleave_ahead"})
	start := x.out.Mark()
	tag, err := x.runInside(p, r)
	if err == nil {
		p.Owe(release)
	}
	if sqlstate.Of(err) != foreignKeyViolation {
		return tag, err
	}
	if !x.out.Retract(start) {
		return "", sqlstate.Errorf(sqlstate.Retry, "could not serialize access due to a concurrent commit")
	}
	if _, err := x.tx.Exec(p, wire.Query{SQL: "ROLLBACK TO cleave_ahead"}, release); err != nil {
		return "", err
	}
	x.keys.forgetParents()
	if err := x.tx.AwaitBarrier(p, r.Plan); err != nil {
		return "", err
	}
	return x.runInside(p, r)
}
