package router

import (
	"cmp"
	"slices"
	"time"

	"cleave/internal/commit/receipt"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// run runs a statement where its tables are. If a flip or a failover gets in the way before the statement's store has
// anything of the transaction to lose, and the client has seen nothing, it runs it again.
func (s *session) run(r *request) (string, error) {
	start, entered := s.out.Mark(), s.tx.Entered()
	var failedAt time.Time
	for {
		var buf [4]*store.Store
		planned := s.tx.View // routing and running may each move on to a later one
		homes, err := s.route(r.Plan, buf[:0])
		if err == nil {
			err = s.tx.Isolate(r.Plan, r.alone, homes)
		}
		if err != nil {
			return "", err
		}
		var tag string
		untouched, marked := s.untouched(homes), s.bookmarkRead(r, homes)
		switch {
		case len(homes) == 1 && homes[0].Index != 0 && s.signalled() != nil:
			p := s.tx.Participant(homes[0])
			tag, err = s.hearingSignals(s.signalled(), func() (string, error) { return s.runWatched(p, r) })
		case len(homes) == 1:
			tag, err = s.runWatched(s.tx.Participant(homes[0]), r)
		case r.Kind == analyze.Truncate:
			tag, err = s.truncateAcross(homes, r)
		default:
			tag, err = s.runAcross(slices.Clone(homes), r)
		}
		if err == nil {
			marked.release()
			return tag, s.withoutRows(r, start, s.afterStatement(r))
		}
		if failedAt.IsZero() {
			failedAt = time.Now()
		}
		passing, err := s.tx.Diagnose(err, homes, planned)
		if passing && r.Commits && r.alone {
			return "", txn.OutcomeUnknown(homes[0], err)
		}
		if !passing || !s.out.Unsent(start) || !untouched && !s.takeBack(marked, err) || !s.tx.PauseSince(failedAt) {
			return "", s.explainViolation(r, s.explainPlaceholder(homes[0], r, err))
		}
		s.dropUnmarked(homes, marked)
		s.tx.LeaveGroups(entered)
		s.forgetParents()
		s.out.Retract(start)
		r.convoy = nil
		if r.Statement, err = s.analyzeAgain(r.Statement); err != nil {
			return "", err
		}
	}
}

// untouched says whether the stores hold nothing of this session.
func (s *session) untouched(homes []*store.Store) bool {
	return !slices.ContainsFunc(homes, func(at *store.Store) bool { return s.tx.Participant(at).Begun() || s.pinned[at] != nil })
}

// runWatched is runAt under the marks that the statement needs.
func (s *session) runWatched(p *txn.Participant, r *request) (string, error) {
	return s.watching(p, r, func() (string, error) { return s.runAt(p, r) })
}

// runAt runs a statement whose tables are all in one store.
func (s *session) runAt(p *txn.Participant, r *request) (string, error) {
	if s.mayRunAhead(p, r) {
		return s.runAhead(p, r)
	}
	if c := s.convoyFor(p, r); c != nil {
		return s.runConvoy(p, r, c)
	}
	if tag, done, err := s.runProbed(p, r); done {
		return tag, err
	}
	if err := s.tx.AwaitBarrier(p, r.Plan); err != nil {
		return "", err
	}
	return s.runWithoutBarrier(p, r)
}

func (s *session) runWithoutBarrier(p *txn.Participant, r *request) (string, error) {
	s.noteUse(p, r)
	if hasRuleRows(r) {
		return s.runSimple(p, r)
	}
	if r.alone && !p.Begun() && !s.mayNote(r) && !s.needsFollowUp(r) && (r.NoTransaction || !s.outlivesLocks(p)) && r.Kind != analyze.CopyIn {
		return s.runAlone(p, r)
	}
	return s.runInside(p, r)
}

// needsFollowUp says whether afterStatement has queries to run, which may fail and so must come before the commit.
func (s *session) needsFollowUp(r *request) bool {
	return !r.Commits && !r.NoTransaction && (r.SessionState || r.Temp || r.Opaque && len(s.pinned) > 0)
}

// noteUse records what a statement may do to a participant.
func (s *session) noteUse(p *txn.Participant, r *request) {
	s.tx.NoteUse(p, r.Plan)
	p.MustDecide = p.MustDecide || s.usesTemporary(r.Plan)
}

// runInside runs a statement in the participant's transaction, and relays its results.
func (s *session) runInside(p *txn.Participant, r *request) (string, error) {
	if err := s.tx.Open(p); err != nil {
		return "", err
	}
	s.queueStatement(p, r)
	if r.Kind != analyze.CopyIn {
		p.Conn().QueueSync()
	}
	return s.relay.receive(p, r)
}

// queueAhead queues what must precede a statement, unless that has been done.
func (s *session) queueAhead(p *txn.Participant, r *request) {
	r.ranAt, s.tx.last = p, p
	s.pinFor(p, r)
	s.tx.QueueGuards(p, r.Plan)
	s.queueSequenceReset(p, r)
	s.queueBeforeUses(p, r)
}

func (s *session) queueStatement(p *txn.Participant, r *request) {
	s.queueAhead(p, r)
	if r.probe != nil {
		p.Conn().Queue(&r.probe.Query)
	}
	p.Conn().QueueRelay(&r.query, r.portal)
	s.queueAfterUses(p, r)
	if r.readsTime = r.Kind != analyze.CopyIn && s.startClock(p, r); r.readsTime {
		p.Conn().Queue(&nowQuery)
	}
	if r.readsDrawn = s.readsBackAtOnce(r); r.readsDrawn {
		drawn := drawnQuery(r.Plan)
		p.Conn().Queue(&drawn)
	}
	if c := s.relay.convoy; c != nil {
		c.queue(p.Conn().Conn)
	}
}

// runAlone runs a statement that is a whole transaction, in one pipeline.
func (s *session) runAlone(p *txn.Participant, r *request) (string, error) {
	if err := s.tx.AwaitBarrierToCommit(p); err != nil {
		return "", err
	}
	if err := s.tx.OpenAlone(p); err != nil {
		return "", err
	}
	if r.Commits { // from PostgreSQL 18, a procedure can commit only if it comes first in its pipeline
		s.queueAhead(p, r)
		if _, err := s.tx.Send(p, nil); err != nil {
			return "", err
		}
	}
	s.queueStatement(p, r)
	s.queueMarksCheck(p, r)
	var issued receipt.Receipt
	if (p.Writer || p.Drew) && !r.NoTransaction {
		var last wire.Query
		last, issued = s.tx.WithReceipt(p)
		p.Conn().QueueSilent(&last)
	}
	p.Conn().QueueSync()
	tag, err := s.relay.receive(p, r)
	if !r.NoTransaction {
		s.tx.NoteCommitReply(p, err)
	}
	switch {
	case p.Writer && txn.IsLost(err) && r.Commits:
		err = txn.OutcomeUnknown(p.Store, err)
	case p.Writer && txn.IsLost(err):
		err = cmp.Or[error](s.tx.FindOutcome(p, issued, err), txn.ErrResultsLost)
	// A cancel may have cut the wait for the standbys short, and the others can commit without it.
	case r.Commits, err == nil && (s.relay.unreplicated || p.Writer && (r.NoTransaction || r.SessionState)):
		err = cmp.Or(s.tx.AwaitStandbys(p), err)
	}
	return tag, err
}

// afterStatement does what a statement that has succeeded leaves to the router.
func (s *session) afterStatement(r *request) error {
	s.recordStatement(r)
	s.tx.NoteLearnt(r.ranAt, r.Plan)
	if err := s.confirmCopy(r); err != nil {
		return err
	}
	if r.SessionState {
		if err := s.learnSettings(r); err != nil {
			return err
		}
	}
	if err := s.sendSignals(); err != nil {
		return err
	}
	if err := s.noteTemporary(r); err != nil {
		return err
	}
	return s.checkKeysAfter(r)
}

// resume asks an open portal for more rows.
func (s *session) resume(p *txn.Participant, portal wire.Portal) (string, error) {
	if s.tx.failed {
		return "", errAborted
	}
	if err := s.tx.Open(p); err != nil {
		return "", err
	}
	fetch := &request{Statement: analyze.Statement{Plan: &analyze.Plan{Kind: analyze.Fetch}}}
	s.queueBeforeUses(p, fetch)
	p.Conn().QueueResume(portal)
	s.queueAfterUses(p, fetch)
	p.Conn().QueueSync()
	tag, err := s.relay.receive(p, &request{})
	if err != nil {
		return "", err
	}
	s.tx.Revealed(nil) // a portal that locks rows, or calls functions, sees past its snapshot
	return tag, s.checkKeys()
}
