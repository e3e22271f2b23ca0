package router

import (
	"cmp"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// commit ends the transaction, one way or the other.
func (s *session) commit() (err error) {
	tx := &s.tx
	if limit := s.timeLeft(); limit > 0 { // for its waits and deferred triggers
		defer s.interruptAfter(limit, &err)()
	}
	s.deferral.teachHabits()
	if err := s.listening(s.executor.commitWrites); err != nil {
		err = s.sequences.concealLostIDs(err)
		s.rollback()
		return err
	}
	if err := tx.CommitRest(); err != nil && tx.Outcome != txn.Committed {
		s.rollback()
		return err
	} else if err != nil {
		s.warn(sqlstate.Of(err), "the transaction's writes are committed, but a store that it only read has failed: "+err.Error())
	}
	s.recordCommit()
	s.keeper.endLocals()
	s.keeper.keepSettings(s.client.Close)
	s.stampNotifications()
	s.subscribe()
	changedSchema := tx.ChangedSchema
	defer s.deferral.prolongPause()()
	s.forget(true)
	if changedSchema {
		s.tx.AnnounceSchema()
	}
	return nil
}

// rollback is for a transaction that has failed, or has shown its client nothing.
func (s *session) rollback() { _ = s.rollBackKeepingIDs() }

// rollBackKeepingIDs always ends the transaction. Its error says that the ids which it has shown are not safe to store.
func (s *session) rollBackKeepingIDs() (err error) {
	if s.tx.state == noTransaction {
		s.forgetPortals()
		return nil
	}
	var drawn map[*store.Store]int64
	if !s.tx.Alone { // which has kept what it has shown
		drawn = s.sequences.shownDraws()
	}
	s.tx.RollBack()
	if s.keeper.setEnv(s.tx.env); s.tx.commitsWithin {
		s.keeper.keepSettings(s.client.Close)
	}
	s.forget(false)
	for at, run := range drawn {
		err = cmp.Or(s.tx.KeepShownDraws(at, run), err)
	}
	return err
}

// forget gives back all that the transaction held.
func (s *session) forget(committed bool) {
	for _, p := range s.tx.Participants() {
		if !committed && p.Conn() != nil {
			s.noticeTimeout(p.Conn())
		}
		s.tx.Release(p)
	}
	for _, part := range s.all {
		part.end(committed)
	}
	s.forgetPortals()
	s.forgetTransaction(committed)
}

func (s *session) recordCommit() {
	s.failures.Committed()
	s.traffic.Committed(&s.tx.uses, s.application(), s.tx.Isolation == txn.Serializable, s.deferral.heldFor())
}
