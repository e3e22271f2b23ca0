package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"cleave/internal/commit/receipt"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

var (
	commitQuery   = wire.Query{SQL: "COMMIT"}
	rollbackQuery = wire.Query{SQL: "ROLLBACK"}
	syncQuery     = wire.Query{SQL: store.SyncSQL}
)

// commit ends the transaction, one way or the other.
func (s *session) commit() error {
	tx := &s.tx
	s.teachHabits()
	s.reportSkipped()
	if err := s.commitWrites(); err != nil {
		s.rollback()
		return err
	}
	s.recordCommit()
	s.endParticipants(commitQuery)
	s.endLocals()
	s.keepSettings()
	s.subscribe()
	changedSchema := tx.changedSchema
	s.forget(true)
	if changedSchema {
		s.announceSchema()
	}
	return nil
}

// commitWrites commits the participants that wrote, atomically with those whose locks protect the writes.
func (s *session) commitWrites() error {
	tx := &s.tx
	if err := s.requireNotEvicted(tx.entered...); err != nil && tx.state == explicit { // any other may have committed by now
		return err
	}
	if err := s.readyDeferred(); err != nil {
		return err
	}
	if err := s.checkKeysToCommit(); err != nil {
		return err
	}
	if err := s.guardLocks(); err != nil {
		return err
	}
	var buf [4]*participant
	voters, wrote := buf[:0], false
	for _, p := range tx.participants {
		votes := p.begun && (p.writer || p.locker || tx.serialAt == p.store || p.drew && p.mustDecide)
		if votes {
			voters, wrote = append(voters, p), wrote || p.writer
		}
		if err := s.readyToCommit(p, votes); err != nil {
			return err
		}
	}
	if putOff := tx.deferral.any(); putOff || len(voters) > 1 && wrote {
		defer func() { crossStoreSeconds.Observe(time.Since(tx.started).Seconds()) }()
		if putOff {
			if err := s.commitDeferred(voters); !errors.Is(err, errAlone) {
				return err
			}
			if err := s.turnHolder("its batch has handed it back"); err != nil {
				return err
			}
			return s.commitWrites()
		}
		return s.commitAcross(slices.Clone(voters))
	}
	for _, p := range voters {
		if err := s.commitOne(p); err != nil {
			return err
		}
	}
	if len(tx.participants) > 0 {
		singleStoreSeconds.Observe(time.Since(tx.started).Seconds())
	}
	return nil
}

// readyToCommit does what a participant must before any write is committed.
func (s *session) readyToCommit(p *participant, votes bool) (err error) {
	switch {
	case votes && (len(p.unguarded) > 0 || len(p.owed) > 0 && (s.tx.changedSettings || s.tx.setLocally)): // deferred triggers need the settings
		_, err = s.exec(p, p.takeGuards()...)
	case !votes && p.begun && p.drew: // or a failover could hand out again a value that another store has kept
		err = s.sendCommit(p, syncQuery, s.beforeCommit(p))
	}
	return err
}

// beforeCommit is the last statement of a transaction that wrote one store.
func (s *session) beforeCommit(p *participant) wire.Query {
	state := p.store.Last().State
	return s.committer.BeforeCommit(slices.ContainsFunc(p.wrote, func(table string) bool { return xact.Joined(state, table) }))
}

func (s *session) commitOne(p *participant) error {
	if err := s.awaitWindowsToCommit(p); err != nil {
		return err
	}
	if err := s.connect(p); err != nil {
		return err
	}
	if !p.writer && !p.drew {
		return s.sendCommit(p)
	}
	last, r := s.withReceipt(p)
	err := s.sendCommit(p, last)
	if err != nil && sqlstate.Of(err) == "" {
		return s.findOutcome(p, r, err)
	}
	return err
}

// withReceipt is beforeCommit, with a receipt if the store's log can be read and the session can outlive its connection.
//
// A draw from a sequence may rest on log records of a transaction that never waited for the standbys, and write nothing
// itself. So its commit is made to write.
func (s *session) withReceipt(p *participant) (wire.Query, receipt.Receipt) {
	last := s.beforeCommit(p)
	if !p.store.External && !p.conn.Pinned() {
		return receipt.Issue(p.store, last, p.mustDecide || p.drew)
	}
	if p.drew {
		last.SQL += ", " + strings.TrimPrefix(store.SyncSQL, "SELECT ")
	}
	return last, receipt.Receipt{}
}

// findOutcome follows a single-store commit that was not confirmed. It returns nil if the transaction is committed
// after all, and doubt if it never will be.
func (s *session) findOutcome(p *participant, r receipt.Receipt, doubt error) error {
	if r == (receipt.Receipt{}) {
		return outcomeUnknown(p.store, doubt)
	}
	ctx, cancel := context.WithTimeout(s.life, store.HoldLimit)
	defer cancel()
	p.conn.Close()
	committed, err := s.receipts.Committed(ctx, r, p.conn.Primary, p.conn.PID)
	switch {
	case err != nil:
		return outcomeUnknown(p.store, fmt.Errorf("%w; %w", doubt, err))
	case committed:
		s.attempt.commit = commitDone
		return nil
	}
	s.attempt.commit = commitUnsent
	return doubt
}

// sendCommit runs queries and then COMMIT, where no cancel request can reach them.
func (s *session) sendCommit(p *participant, queries ...wire.Query) error {
	for i := range queries {
		p.conn.QueueSilent(&queries[i])
	}
	p.conn.Queue(&commitQuery)
	p.conn.QueueSync()
	results, err := p.conn.Receive(&s.relay, nil)
	if err == nil {
		err = xact.CheckCommit(results[0])
	}
	if s.noteCommitReply(p, err); err != nil {
		return err
	}
	for _, n := range results[0].Notices { // from deferred triggers
		s.relay.Notice(n)
	}
	return nil
}

func (s *session) commitAcross(voters []*participant) error {
	decider := chooseDecider(voters, s.tx.deferral.study.tables)
	prepared := slices.DeleteFunc(slices.Clone(voters), func(p *participant) bool { return p == decider })
	var readers sync.WaitGroup
	defer readers.Wait()
	return s.commitWith(prepared, decider, func(_ context.Context, id xact.ID) error {
		defer s.tx.deferral.queue.End() // the decider's rows are free
		err := s.sendCommit(decider, s.committer.Decide(id))
		if err == nil {
			s.endAfterDecision(voters, &readers)
		}
		return err
	})
}

// endAfterDecision starts to end the participants that have only read, while the prepared ones commit. Their table locks had to outlast the decision.
func (s *session) endAfterDecision(voters []*participant, ended *sync.WaitGroup) {
	for _, p := range s.tx.participants {
		if !slices.Contains(voters, p) && !s.tx.changedSettings && p.conn != nil && !p.conn.Pinned() && !p.lost() && p.conn.TxStatus == 'T' {
			ended.Go(func() { _, _ = p.conn.Exec(context.Background(), commitQuery) })
		}
	}
}

// commitWith prepares some participants, lets decide commit the decider's with the decision, and finishes the rest.
func (s *session) commitWith(prepared []*participant, decider *participant, decide func(context.Context, xact.ID) error) error {
	var waits []*participant
	for _, p := range append(prepared, decider) {
		if s.writesCrossed(p) {
			s.startBarrier(p)
			waits = append(waits, p)
		}
	}
	participants := make([]xact.Participant, len(prepared))
	for i, p := range prepared {
		participants[i] = xact.Participant{Store: p.store, Conn: p.conn.Conn, Wrote: p.wrote, Release: func() {
			if !s.tx.settingsLast && p.conn.TxStatus == 'I' {
				s.release(p)
			}
		}}
	}
	s.noteCommit(true, 0)
	defer s.noteCommit(false, 0)
	return s.committer.Commit(s.life, participants, decider.store, func(ctx context.Context, id xact.ID) error {
		s.noteCommit(true, id.Serial)
		for _, p := range waits {
			if err := p.ticket.Wait(ctx); err != nil {
				return s.clientError(err)
			}
		}
		return decide(ctx, id)
	})
}

// chooseDecider picks the participant that goes unprepared: one that may not be able to prepare, if there is one. If there are
// two, PostgreSQL says whether the other really cannot. The decider's tables need no barrier for this transaction, so
// otherwise it is best if the same store decides every time: the one whose row it has first updated by key, which will decide once it is hot,
// or else the one whose tables are not yet crossed.
func chooseDecider(voters []*participant, updated []string) *participant {
	score := func(p *participant) (n int) {
		state := p.store.Last().State
		switch {
		case !state.CanPrepare:
			return math.MaxInt
		case p.mustDecide:
			return math.MaxInt - 1
		case len(updated) > 0 && slices.Contains(p.wrote, updated[0]):
			return math.MaxInt - 2
		}
		for _, table := range p.wrote {
			if !xact.Crossed(state, table) {
				n++
			}
		}
		return n
	}
	return slices.MaxFunc(voters, func(a, b *participant) int {
		return cmp.Or(cmp.Compare(score(a), score(b)), b.store.Index-a.store.Index)
	})
}

func (s *session) rollback() {
	if s.tx.state == noTransaction {
		s.forgetPortals()
		return
	}
	s.endParticipants(rollbackQuery)
	if s.setEnv(s.tx.env); s.tx.commitsWithin {
		s.keepSettings()
	}
	s.forget(false)
}

// endParticipants ends the participants that are still open. None of them has anything to keep, so a failure changes nothing.
func (s *session) endParticipants(end wire.Query) {
	var others sync.WaitGroup
	var last *participant
	for _, p := range s.tx.participants {
		if p.conn == nil || p.lost() || p.conn.TxStatus == 'I' {
			continue
		}
		if previous := last; previous != nil {
			others.Go(func() { _, _ = previous.conn.Exec(context.Background(), end) })
		}
		last = p
	}
	if last != nil {
		_, _ = last.conn.Exec(context.Background(), end)
		others.Wait()
	}
}

// forget gives back all that the transaction held.
func (s *session) forget(committed bool) {
	tx := &s.tx
	for _, p := range tx.participants {
		if tx.changedSchema && p.conn != nil {
			p.conn.ForgetPrepared()
		}
		s.release(p)
	}
	s.noteUseOfFirst()
	s.endDeferral()
	s.missDraws()
	s.leaveGroups(0)
	s.forgetPortals()
	maps.DeleteFunc(s.cursors, func(_ string, c cursor) bool { return !c.held || !committed && c.declared.Equal(tx.started) })
	clear(tx.participants)
	*tx = txn{participants: tx.participants[:0], entered: tx.entered, draws: tx.draws}
}
