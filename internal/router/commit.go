package router

import (
	"errors"
	"maps"
	"slices"
	"time"

	"cleave/internal/router/txn"
)

// commit ends the transaction, one way or the other.
func (s *session) commit() error {
	tx := &s.tx
	s.deferral.teachHabits()
	if err := s.executor.commitWrites(); err != nil {
		s.rollback()
		return err
	}
	s.recordCommit()
	tx.CommitRest()
	s.keeper.endLocals()
	s.keepSettings()
	s.stampNotifications()
	s.subscribe()
	changedSchema := tx.ChangedSchema
	s.forget(true)
	if changedSchema {
		s.tx.AnnounceSchema()
	}
	return nil
}

// commitWrites commits the participants that wrote, atomically with those whose locks protect the writes.
func (x *executor) commitWrites() error {
	tx := &x.tx
	if err := x.tx.RequireNotEvicted(); err != nil && tx.state == explicit { // any other may have committed by now
		return err
	}
	if err := x.deferral.readyDeferred(); err != nil {
		return err
	}
	if err := x.deferral.reportLocks(); err != nil {
		return err
	}
	if err := x.confirmLateUses(); err != nil {
		return err
	}
	if err := x.keys.checkKeysToCommit(); err != nil {
		return err
	}
	if err := x.guardLocks(); err != nil {
		return err
	}
	var buf [4]*txn.Participant
	voters, wrote, err := tx.Voters(buf[:0])
	if err != nil {
		return err
	}
	if putOff := x.deferral.any(); putOff || len(voters) > 1 && wrote {
		defer func() { crossStoreSeconds.Observe(time.Since(tx.Started).Seconds()) }()
		if putOff {
			if err := x.deferral.commitDeferred(voters); !errors.Is(err, errAlone) {
				return err
			}
			if err := x.deferral.turnHolder("its batch has handed it back"); err != nil {
				return err
			}
			return x.commitWrites()
		}
		return tx.CommitAcross(slices.Clone(voters), x.deferral.study.tables, x.deferral.queue.End)
	}
	for _, p := range voters {
		if err := x.tx.CommitOne(p); err != nil {
			return err
		}
	}
	if len(tx.Participants()) > 0 {
		singleStoreSeconds.Observe(time.Since(tx.Started).Seconds())
	}
	return nil
}

func (s *session) rollback() {
	if s.tx.state == noTransaction {
		s.forgetPortals()
		return
	}
	s.tx.RollBack()
	if s.keeper.setEnv(s.tx.env); s.tx.commitsWithin {
		s.keepSettings()
	}
	s.forget(false)
}

// forget gives back all that the transaction held.
func (s *session) forget(committed bool) {
	tx := &s.tx
	for _, p := range tx.Participants() {
		tx.Release(p)
	}
	s.clock.endClock()
	s.deferral.endDeferral()
	s.sequences.missDraws()
	s.forgetPortals()
	maps.DeleteFunc(s.cursors, func(_ string, c cursor) bool { return !c.held || !committed && c.declared.Equal(tx.Started) })
	tx.Forget()
	clear(tx.notes)
	tx.block, s.keys.keyChecks = block{}, keyChecks{}
}
