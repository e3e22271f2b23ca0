package router

import (
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
)

// An insert that reads nothing needs the barrier only so that its foreign keys find a parent which another transaction
// is still committing. When its own transaction has written the parents' table, the parent is nearly always its own.
// So it runs ahead of the barrier, under a savepoint, and runs again after it if a key is refused.

func (x *executor) runAhead(p *txn.Participant, r *request) (string, error) {
	release := wire.Query{SQL: "RELEASE cleave_ahead"}
	x.tx.StartBarrier(p)
	x.noteUse(p, r)
	x.conns.of(p).ranAhead++
	p.Owe(wire.Query{SQL: "SAVEPOINT cleave_ahead"})
	start := x.out.Mark()
	tag, err := x.runInside(p, r)
	if err == nil {
		p.Owe(release)
	}
	if sqlstate.Of(err) != sqlstate.ForeignKeyViolation {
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
