package exec

import (
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// An insert that reads nothing needs the barrier only so that its foreign keys find a parent which another transaction
// is still committing. When its own transaction has written the parents' table, the parent is nearly always its own.
// So it runs ahead of the barrier, under a savepoint, and runs again after it if a key is refused.

func (x *Executor) runAhead(p *txn.Participant, r *state.Request) (string, error) {
	release := wire.Query{SQL: "RELEASE cleave_ahead"}
	x.Tx.StartBarrier(p)
	x.NoteUse(p, r)
	x.conns.Of(p).ranAhead++
	p.Owe(wire.Query{SQL: "SAVEPOINT cleave_ahead"})
	start := x.Out.Mark()
	tag, err := x.RunInside(p, r)
	if err == nil {
		p.Owe(release)
	}
	if sqlstate.Of(err) != sqlstate.ForeignKeyViolation {
		return tag, err
	}
	if !x.Out.Retract(start) {
		return "", sqlstate.Errorf(sqlstate.Retry, "could not serialize access due to a concurrent commit")
	}
	if _, err := x.Tx.Exec(p, wire.Query{SQL: "ROLLBACK TO cleave_ahead"}, release); err != nil {
		return "", err
	}
	x.Clock.Undone(p)
	x.Keys.ForgetParents()
	if err := x.Tx.AwaitBarrier(p, r.Plan); err != nil {
		return "", err
	}
	return x.RunInside(p, r)
}
