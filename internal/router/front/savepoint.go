package front

import (
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// Every participant has every open savepoint: one that begins late makes them from the log.

func (s *session) savepoint(r *state.Request) (string, error) {
	if s.Tx.State != state.Explicit && s.Tx.Nesting == 0 {
		return "", state.OutsideBlock("SAVEPOINT")
	}
	if err := s.Keys.CheckKeys(); err != nil { // a rollback to it would drop their notes
		return "", err
	}
	s.Tx.LastSavepoint++
	l := state.Logged{Savepoint: r.Name, Number: s.Tx.LastSavepoint, Env: s.Env}
	l.Query = l.Command("SAVEPOINT")
	l.Query.Shielded = true // since its client takes it as made
	s.Tx.Record(l, nil)
	s.Keys.Enforcer().Savepoint(r.Name)
	return "SAVEPOINT", nil
}

func (s *session) releaseSavepoint(r *state.Request) (string, error) {
	tx := &s.Tx
	at, err := tx.FindSavepoint("RELEASE SAVEPOINT", r.Name)
	if err != nil {
		return "", err
	}
	tx.Owe(tx.Log[at].Command("RELEASE"), nil)
	tx.EndedMode = tx.EndedMode || slices.ContainsFunc(tx.Log[at:], func(l state.Logged) bool { return l.Mode })
	kept := slices.DeleteFunc(tx.Log[at:], func(l state.Logged) bool { return l.Savepoint != "" || l.Mode }) // READ ONLY ends with its savepoint
	tx.Log = tx.Log[:at+len(kept)]
	s.Keys.Enforcer().Release(r.Name)
	return "RELEASE", nil
}

func (s *session) rollbackToSavepoint(r *state.Request) (string, error) {
	tx := &s.Tx
	at, err := tx.FindSavepoint("ROLLBACK TO SAVEPOINT", r.Name)
	if err != nil {
		return "", err
	}
	for _, p := range tx.Begun() {
		if err := tx.RollBackTo(p, tx.Log[at].Command("ROLLBACK TO")); sqlstate.Of(err) == sqlstate.UndefinedSavepoint {
			return "", state.ErrSavepointLost(r.Name) // a signal from outside has stopped the store before it made that
		} else if err != nil {
			return "", err
		}
	}
	s.Keeper.SetEnv(tx.Log[at].Env)
	s.dropPortalsSince(tx.Log[at].Number)
	tx.Log, tx.Failed, tx.Analyzer = tx.Log[:at+1], false, nil
	if err := s.Keys.RolledBackTo(r.Name); err != nil {
		return "", err
	}
	tx.Shown = nil
	s.Deferral.RollBackDeferred(tx.Log[at].Number)
	return "ROLLBACK", nil
}

// abortSubtransaction undoes the work since the latest savepoint, as an error does in PostgreSQL, so that its locks do not wait
// for the client's ROLLBACK TO. A store that has raised the error itself has done so, but work across stores may have
// put a savepoint of the router's own in between.
func (s *session) abortSubtransaction() {
	tx := &s.Tx
	savepoints, nested := tx.Savepoints(), s.droppedBlocks
	s.droppedBlocks = false
	if len(savepoints) == 0 || slices.ContainsFunc(tx.Participants(), (*txn.Participant).Lost) {
		return
	}
	latest := tx.Log[savepoints[len(savepoints)-1]]
	if tx.Rearm(); s.Death() != nil { // the error may have been a cancel
		return
	}
	begun := tx.Begun()
	for _, p := range begun {
		if (p.Conn().TxStatus != 'E' || len(begun) > 1 || nested) && !p.Owes(latest.Query) {
			_ = tx.RollBackTo(p, latest.Command("ROLLBACK TO")) // one that fails this is lost, and the transaction with it
		}
	}
	s.Deferral.RollBackDeferred(latest.Number)
}
