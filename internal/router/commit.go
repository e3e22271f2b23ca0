package router

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/strategy"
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
		err = s.concealLostIDs(err)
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
	s.keepSettings()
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

// commitWrites commits the participants that wrote, atomically with those whose locks protect the writes.
func (x *executor) commitWrites() error {
	tx := &x.tx
	if err := x.tx.RequireNotEvicted(); err != nil && tx.state == explicit { // any other may have committed by now
		return err
	}
	if err := tx.ShareSchemaVersion(); err != nil {
		return err
	}
	if err := tx.FindWriters(); err != nil {
		return err
	}
	if err := x.deferral.readyDeferred(); err != nil {
		return err
	}
	if err := x.runLateWork(); err != nil {
		return err
	}
	if err := x.awaitRenamed(); err != nil {
		return err
	}
	if err := x.deferral.reportLocks(); err != nil {
		return err
	}
	if err := x.guardLocks(); err != nil {
		return err
	}
	if err := tx.Interruption(); err != nil && (x.deferral.any() || slices.ContainsFunc(tx.Participants(), (*txn.Participant).Begun)) {
		return err // a later cancel can end only a wait for a lock
	}
	var buf [4]*txn.Participant
	voters, wrote, err := tx.Voters(buf[:0])
	if err != nil {
		return err
	}
	// What readyDeferred has left deferred fits a batch.
	switch path, _ := strategy.ChooseCommit(strategy.Commit{Voters: len(voters), Wrote: wrote, Deferred: x.deferral.any()}); path { //nolint:exhaustive // see above
	case strategy.Batch:
		if err = x.deferral.commitDeferred(voters); errors.Is(err, errAlone) {
			if err = x.deferral.turnHolder("its batch has handed it back"); err == nil {
				err = x.commitWrites()
			}
		}
	case strategy.TwoPhase:
		err = x.commitAcross(slices.Clone(voters))
	default:
		return x.commitOneByOne(voters)
	}
	crossStoreSeconds.Observe(time.Since(tx.Started).Seconds())
	return err
}

func (x *executor) commitAcross(voters []*txn.Participant) error {
	tx := &x.tx
	if x.mayEndReadOnly() {
		switch readOnly, hasID, err := tx.AskMode(voters); {
		case err != nil:
			return err
		case readOnly && !hasID:
			return x.commitOneByOne(voters)
		case readOnly && !slices.ContainsFunc(voters, (*txn.Participant).CannotPrepare):
			return tx.CommitReadOnly(voters)
		}
	}
	return tx.CommitAcross(voters, x.deferral.study.tables, x.deferral.queue.End)
}

// mayEndReadOnly is false for most transactions that are not READ ONLY.
func (s *sessionState) mayEndReadOnly() bool {
	const byDefault = "default_transaction_read_only"
	return strings.Contains(strings.ToLower(s.tx.Begin), "only") || s.env.reported[byDefault] == "on" || s.tx.env.reported[byDefault] == "on" ||
		slices.ContainsFunc(s.tx.log, func(l logged) bool { return l.mode && strings.Contains(strings.ToLower(l.query.SQL), "only") })
}

// awaitRenamed keeps a table's new name from hiding half of another commit.
func (x *executor) awaitRenamed() error {
	if !x.tx.MayHaveRenamed || len(x.tx.View.Seeded) < 2 {
		return nil
	}
	changed, err := x.catalogInTransaction()
	if err != nil {
		return err
	}
	return x.tx.AwaitRenamed(changed)
}

func (x *executor) commitOneByOne(voters []*txn.Participant) error {
	tx := &x.tx
	for _, p := range voters {
		if err := tx.CommitOne(p); err != nil {
			return err
		}
	}
	if len(tx.Participants()) > 0 {
		singleStoreSeconds.Observe(time.Since(tx.Started).Seconds())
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
		drawn = s.shownDraws()
	}
	s.tx.RollBack()
	if s.keeper.setEnv(s.tx.env); s.tx.commitsWithin {
		s.keepSettings()
	}
	s.forget(false)
	for at, run := range drawn {
		err = cmp.Or(s.tx.KeepShownDraws(at, run), err)
	}
	return err
}

// shownDraws returns the stores whose ids the client may have seen, and could store in another, each with its server's run.
func (s *session) shownDraws() map[*store.Store]int64 {
	if s.tx.View == nil || len(s.tx.View.Seeded) < 2 {
		return nil
	}
	runs := map[*store.Store]int64{}
	for _, p := range s.tx.Participants() {
		if p.MayHaveDrawn() && p.Conn() != nil && !p.Lost() {
			runs[p.Store] = p.Conn().Primary.Run()
		}
	}
	for _, at := range s.stores.All() {
		if run := s.deferral.seenIn(at).Run; run != 0 {
			runs[at] = run
		}
	}
	return runs
}

// forget gives back all that the transaction held.
func (s *session) forget(committed bool) {
	tx := &s.tx
	for _, p := range tx.Participants() {
		if !committed && p.Conn() != nil {
			s.noticeTimeout(p.Conn())
		}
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
