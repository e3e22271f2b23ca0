package router

import (
	"slices"
)

// Every participant has every open savepoint: one that begins late makes them from the log.

func (s *session) savepoint(r *request) (string, error) {
	if s.tx.state != explicit {
		return "", outsideBlock("SAVEPOINT")
	}
	if err := s.keys.checkKeys(); err != nil { // a rollback to it would drop their notes
		return "", err
	}
	s.tx.lastSavepoint++
	l := logged{savepoint: r.Name, number: s.tx.lastSavepoint, env: s.env}
	l.query = l.command("SAVEPOINT")
	s.tx.record(l, nil)
	s.keys.enforcer().Savepoint(r.Name)
	return "SAVEPOINT", nil
}

func (s *session) releaseSavepoint(r *request) (string, error) {
	tx := &s.tx
	at, err := tx.findSavepoint("RELEASE SAVEPOINT", r.Name)
	if err != nil {
		return "", err
	}
	tx.Owe(tx.log[at].command("RELEASE"), nil)
	kept := slices.DeleteFunc(tx.log[at:], func(l logged) bool { return l.savepoint != "" || l.mode }) // READ ONLY ends with its savepoint
	tx.log = tx.log[:at+len(kept)]
	s.keys.enforcer().Release(r.Name)
	return "RELEASE", nil
}

func (s *session) rollbackToSavepoint(r *request) (string, error) {
	tx := &s.tx
	at, err := tx.findSavepoint("ROLLBACK TO SAVEPOINT", r.Name)
	if err != nil {
		return "", err
	}
	for _, p := range tx.Begun() {
		if err := tx.RollBackTo(p, tx.log[at].command("ROLLBACK TO")); err != nil {
			return "", err
		}
	}
	s.keeper.setEnv(tx.log[at].env)
	s.dropPortalsSince(tx.log[at].number)
	tx.log, tx.failed, tx.analyzer = tx.log[:at+1], false, nil
	if err := s.keys.rolledBackTo(r.Name); err != nil {
		return "", err
	}
	tx.shown = nil
	s.deferral.rollBackDeferred(tx.log[at].number)
	return "ROLLBACK", nil
}
