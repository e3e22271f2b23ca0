package front

import (
	"cmp"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// commit ends the transaction, one way or the other.
func (s *session) commit() (err error) {
	tx := &s.Tx
	if s.Cluster.LogSlow > 0 {
		defer s.trace("COMMIT", "")()
		defer tx.Trace.Load().Waited("commit", time.Now())
	}
	if tx.Plain {
		err = s.executor.CommitPlain()
	} else {
		if limit := s.TimeLeft(); limit > 0 { // for its waits and deferred triggers
			defer s.InterruptAfter(limit, &err)()
		}
		s.Deferral.TeachHabits()
		err = s.listening(s.executor.CommitWrites)
	}
	if err != nil {
		tx.Plain, err = false, s.Sequences.ConcealLostIDs(err)
		s.rollback()
		return err
	}
	if tx.Plain { // which a notice may have changed
		s.recordCommit(0)
		s.forget(true)
		return nil
	}
	if err := tx.CommitRest(); err != nil && tx.Outcome != txn.Committed {
		s.rollback()
		return err
	} else if err != nil {
		s.Warn(sqlstate.Of(err), "the transaction's writes are committed, but a store that it only read has failed: "+err.Error())
	}
	s.recordCommit(s.Deferral.HeldFor())
	s.executor.KeepLaterSettings()
	s.Keeper.EndLocals()
	s.Keeper.KeepSettings(s.client.Close)
	s.stampNotifications()
	s.subscribe()
	changedSchema := tx.ChangedSchema
	defer s.Deferral.ProlongPause()()
	s.forget(true)
	if changedSchema {
		s.Tx.AnnounceSchema()
	}
	return nil
}

// rollback is for a transaction that has failed, or has shown its client nothing.
func (s *session) rollback() { _ = s.rollBackKeepingIDs() }

// rollBackKeepingIDs always ends the transaction. Its error says that the ids which it has shown are not safe to store.
func (s *session) rollBackKeepingIDs() (err error) {
	if s.Tx.State == state.NoTransaction {
		s.forgetPortals()
		return nil
	}
	var drawn map[*store.Store]int64
	if !s.Tx.Alone { // which has kept what it has shown
		drawn = s.Sequences.ShownDraws()
	}
	s.Tx.RollBack()
	if s.Keeper.SetEnv(s.Tx.Env); s.Tx.CommitsWithin {
		s.Keeper.KeepSettings(s.client.Close)
	}
	s.forget(false)
	for at, run := range drawn {
		err = cmp.Or(s.Tx.KeepShownDraws(at, run), err)
	}
	return err
}

// forget gives back all that the transaction held.
func (s *session) forget(committed bool) {
	for _, p := range s.Tx.Participants() {
		if !committed && p.Conn() != nil {
			s.NoticeTimeout(p.Conn())
		}
		s.Tx.Release(p)
	}
	if !s.Tx.Plain {
		for _, part := range s.all {
			part.End(committed)
		}
	}
	s.forgetPortals()
	s.ForgetTransaction(committed)
}

func (s *session) recordCommit(heldHotRows time.Duration) {
	if s.Failures.Committed(); !s.Tx.Plain || s.Tx.Last.Writer {
		s.Tx.Uses.Repeatable = s.Tx.Isolation == txn.RepeatableRead
		s.Traffic.Committed(&s.Tx.Uses, s.Application(), s.Tx.Isolation == txn.Serializable, heldHotRows)
	}
}
