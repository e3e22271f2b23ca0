package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/commit/receipt"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// run runs a statement where its tables are. If a flip or a failover gets in the way before the statement's store has
// anything of the transaction to lose, and the client has seen nothing, it runs it again.
func (s *session) run(r *request) (string, error) {
	sent, flushes, entered := len(s.out), s.flushes, len(s.tx.entered)
	var failedAt time.Time
	for {
		var buf [4]*store.Store
		planned := s.view // routing and running may each move on to a later one
		homes, err := s.route(r.Plan, buf[:0])
		if err == nil {
			err = s.isolate(r, homes)
		}
		if err != nil {
			return "", err
		}
		var tag string
		untouched := s.untouched(homes)
		switch {
		case len(homes) == 1 && homes[0].Index != 0 && s.signalled() != nil:
			p := s.tx.participant(homes[0])
			tag, err = s.hearingSignals(s.signalled(), func() (string, error) { return s.runWatched(p, r) })
		case len(homes) == 1:
			tag, err = s.runWatched(s.tx.participant(homes[0]), r)
		case r.Kind == analyze.Truncate:
			tag, err = s.truncateAcross(homes, r)
		default:
			tag, err = s.runAcross(slices.Clone(homes), r)
		}
		if err == nil {
			return tag, s.withoutRows(r, sent, flushes, s.afterStatement(r))
		}
		if failedAt.IsZero() {
			failedAt = time.Now()
		}
		passing, err := s.diagnose(err, homes, planned)
		if passing && r.Commits && r.alone {
			return "", outcomeUnknown(homes[0], err)
		}
		if !passing || !untouched || s.flushes != flushes || !s.pauseSince(failedAt) {
			return "", s.explainViolation(r, s.explainPlaceholder(homes[0], r, err))
		}
		for _, at := range homes {
			s.drop(s.tx.participant(at))
		}
		s.leaveGroups(entered)
		s.forgetParents()
		s.out, r.convoy = s.out[:sent], nil
		if r.Statement, err = s.analyzeAgain(r.Statement); err != nil {
			return "", err
		}
	}
}

// untouched says whether the stores hold nothing of this session.
func (s *session) untouched(homes []*store.Store) bool {
	return !slices.ContainsFunc(homes, func(at *store.Store) bool { return s.tx.participant(at).begun || s.pinned[at] != nil })
}

// diagnose says whether an error comes from a change that the router has since caught up with, or soon will.
func (s *session) diagnose(err error, homes []*store.Store, planned *view.View) (passing bool, _ error) {
	if sqlstate.Of(err) != sqlstate.StaleEpoch {
		return isLost(err) || wire.IsStalePlan(err), err
	}
	ctx, cancel := context.WithTimeout(s.ctx, store.HoldLimit)
	defer cancel()
	for _, at := range append([]*store.Store{s.anyStore()}, homes...) {
		if _, err := at.Refresh(ctx); err != nil {
			return false, err
		}
	}
	// A flip does not wait for a router that has lost its lease, so a group can move from under an open transaction.
	left := func(e entry) bool { return s.tracker.Latest().Place(e.group).Store != e.store }
	if s.tracker.ChangedSince(planned) || slices.ContainsFunc(s.tx.entered, left) {
		return true, err
	}
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	e := *refusal
	e.Code = sqlstate.Unsupported
	e.Hint = "The router could not see that the statement uses this table. Name it in the statement, or keep it in the group of the tables that it is used with."
	return false, &e
}

// runWatched is runAt under the marks that the statement needs.
func (s *session) runWatched(p *participant, r *request) (string, error) {
	return s.watching(p, r, func() (string, error) { return s.runAt(p, r) })
}

// runAt runs a statement whose tables are all in one store.
func (s *session) runAt(p *participant, r *request) (string, error) {
	if s.mayRunAhead(p, r) {
		return s.runAhead(p, r)
	}
	if c := s.convoyFor(p, r); c != nil {
		return s.runConvoy(p, r, c)
	}
	if tag, done, err := s.runProbed(p, r); done {
		return tag, err
	}
	if err := s.awaitWindows(p, r); err != nil {
		return "", err
	}
	return s.runWithoutBarrier(p, r)
}

func (s *session) runWithoutBarrier(p *participant, r *request) (string, error) {
	s.noteUse(p, r)
	if hasRuleRows(r) {
		return s.runSimple(p, r)
	}
	if r.alone && !p.begun && !s.mayNote(r) && !s.needsFollowUp(r) && (r.NoTransaction || !s.outlivesLocks(p)) && r.Kind != analyze.CopyIn {
		return s.runAlone(p, r)
	}
	return s.runInside(p, r)
}

// needsFollowUp says whether afterStatement has queries to run, which may fail and so must come before the commit.
func (s *session) needsFollowUp(r *request) bool {
	return !r.Commits && !r.NoTransaction && (r.SessionState || r.Temp || r.Opaque && len(s.pinned) > 0)
}

// noteUse records what a statement may do to a participant.
func (s *session) noteUse(p *participant, r *request) {
	for _, rel := range r.Writes {
		p.noteWrite(rel.Qualified)
	}
	if r.Opaque && r.MayWrite {
		p.noteWrite(store.AllTables)
	}
	p.writer = p.writer || r.MayWrite || r.Notifies
	p.drew = p.drew || len(r.Sequences) > 0 || r.State.Nextval
	s.tx.changedSettings = s.tx.changedSettings || r.SessionState
	s.tx.settingsLast = s.tx.settingsLast || r.SessionState && !r.State.SetsLocally
	p.locker = p.locker || len(r.Locks) > 0 || r.Advisory && !r.SessionLock
	p.mustDecide = p.mustDecide || r.Notifies || r.Temp || r.Hold || s.usesTemporary(r.Plan)
}

// runInside runs a statement in the participant's transaction, and relays its results.
func (s *session) runInside(p *participant, r *request) (string, error) {
	if err := s.open(p); err != nil {
		return "", err
	}
	s.queueStatement(p, r)
	if r.Kind != analyze.CopyIn {
		p.conn.QueueSync()
	}
	return s.relay.receive(p, r)
}

// queueAhead queues what must precede a statement, unless that has been done.
func (s *session) queueAhead(p *participant, r *request) {
	r.ranAt, s.tx.last = p, p
	s.pinFor(p, r)
	for _, rel := range unfenced(r.Plan) {
		if rel.Group != 0 && !slices.Contains(p.guarded, rel.Group) {
			p.guarded, p.unguarded = append(p.guarded, rel.Group), append(p.unguarded, rel.Group)
		}
	}
	if takesSnapshot(r.Kind) || !s.tx.keepsSnapshot() { // a snapshot that follows LOCK must see what the lock waited for
		for _, enter := range p.takeGuards() {
			p.conn.QueueSilent(&enter)
		}
	}
	s.queueSequenceReset(p, r)
	s.queueBeforeUses(p, r)
}

func (s *session) queueStatement(p *participant, r *request) {
	s.queueAhead(p, r)
	if r.probe != nil {
		p.conn.Queue(&r.probe.Query)
	}
	p.conn.QueueRelay(&r.query, r.portal)
	s.queueAfterUses(p, r)
	if r.readsTime = r.Kind != analyze.CopyIn && s.startClock(p, r); r.readsTime {
		p.conn.Queue(&nowQuery)
	}
	if r.readsDrawn = s.readsBackAtOnce(r); r.readsDrawn {
		drawn := drawnQuery(r.Plan)
		p.conn.Queue(&drawn)
	}
	if c := s.relay.convoy; c != nil {
		c.queue(p.conn.Conn)
	}
}

// unfenced returns what a statement locks or changes without firing a trigger: row locks, and sequences by themselves.
func unfenced(plan *analyze.Plan) []*catalog.Relation {
	relations := slices.Clip(plan.Locks)
	for _, sequence := range plan.Sequences {
		if plan.Kind != analyze.DDL && !slices.ContainsFunc(plan.Writes, func(table *catalog.Relation) bool { return table.Group == sequence.Group }) {
			relations = append(relations, sequence)
		}
	}
	return relations
}

// takeGuards returns the calls of cleave.enter that the participant has yet to make.
func (p *participant) takeGuards() (queries []wire.Query) {
	for _, group := range p.unguarded {
		queries = append(queries, enterQuery(group))
	}
	p.unguarded = p.unguarded[:0]
	return queries
}

// runAlone runs a statement that is a whole transaction, in one pipeline.
func (s *session) runAlone(p *participant, r *request) (string, error) {
	if err := s.awaitWindowsToCommit(p); err != nil {
		return "", err
	}
	if err := s.connect(p); err != nil {
		return "", err
	}
	if err := s.queueEpochs(p); err != nil {
		return "", err
	}
	if r.Commits { // from PostgreSQL 18, a procedure can commit only if it comes first in its pipeline
		s.queueAhead(p, r)
		if _, err := s.send(p, nil); err != nil {
			return "", err
		}
	}
	s.queueStatement(p, r)
	s.queueMarksCheck(p, r)
	var issued receipt.Receipt
	if (p.writer || p.drew) && !r.NoTransaction {
		var last wire.Query
		last, issued = s.withReceipt(p)
		p.conn.QueueSilent(&last)
	}
	p.conn.QueueSync()
	tag, err := s.relay.receive(p, r)
	if !r.NoTransaction {
		s.noteCommitReply(p, err)
	}
	switch {
	case p.writer && isLost(err) && r.Commits:
		err = outcomeUnknown(p.store, err)
	case p.writer && isLost(err):
		err = cmp.Or[error](s.findOutcome(p, issued, err), errResultsLost)
	// A cancel may have cut the wait for the standbys short, and the others can commit without it.
	case r.Commits, err == nil && (s.relay.unreplicated || p.writer && (r.NoTransaction || r.SessionState)):
		err = cmp.Or(s.awaitStandbys(p), err)
	}
	return tag, err
}

// awaitStandbys returns once all that the participant's connection has committed survives a failover.
func (s *session) awaitStandbys(p *participant) error {
	if err := s.sendCommit(p, wire.Query{SQL: "BEGIN"}, syncQuery, s.committer.BeforeCommit(false)); err != nil {
		return outcomeUnknown(p.store, err)
	}
	return nil
}

// afterStatement does what a statement that has succeeded leaves to the router.
func (s *session) afterStatement(r *request) error {
	s.recordStatement(r)
	s.noteLearnt(r)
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
func (s *session) resume(p *participant, portal wire.Portal) (string, error) {
	if s.tx.failed {
		return "", errAborted
	}
	if err := s.open(p); err != nil {
		return "", err
	}
	fetch := &request{Statement: analyze.Statement{Plan: &analyze.Plan{Kind: analyze.Fetch}}}
	s.queueBeforeUses(p, fetch)
	p.conn.QueueResume(portal)
	s.queueAfterUses(p, fetch)
	p.conn.QueueSync()
	tag, err := s.relay.receive(p, &request{})
	if err != nil {
		return "", err
	}
	s.revealed(nil) // a portal that locks rows, or calls functions, sees past its snapshot
	return tag, s.checkKeys()
}
