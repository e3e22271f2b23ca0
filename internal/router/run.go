package router

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// run runs a statement where its tables are. If a flip or a failover gets in the way before the statement's store has
// anything of the transaction to lose, and the client has seen nothing, it runs it again.
func (x *executor) run(r *request) (string, error) {
	start, entered := x.out.Mark(), x.tx.Entered()
	var failedAt time.Time
	for {
		var buf [4]*store.Store
		planned := x.tx.View // routing and running may each move on to a later one
		waited := x.awaitingStores()
		homes, err := x.route(r.Plan, buf[:0])
		err = waited(err)
		if err == nil && x.tx.View.Stamp != planned.Stamp { // the plan, or the route of its first tables, is out of date
			if r.Statement, err = x.analyzeAgain(r.Statement); err == nil {
				continue
			}
		}
		if err == nil {
			err = cmp.Or(x.tx.Isolate(r.Plan, r.alone, homes), x.enterForHold(r), x.enterForHiddenReads(r, homes[0]))
		}
		if err != nil {
			return "", err
		}
		untouched, marked := x.untouched(homes), x.bookmarkRead(r, homes)
		routed := x.tx.View
		tag, err := x.excludingChildren(homes, r, func() (string, error) { return x.runIn(homes, r) })
		if mayComeOfRows(err) {
			err = cmp.Or(x.tx.ConfirmRereads(routed, r.Plan), err)
		}
		if err == nil {
			marked.release()
			return tag, x.keys.withoutRows(r, start, x.afterStatement(r))
		}
		if failedAt.IsZero() {
			failedAt = time.Now()
		}
		passing, err := x.diagnose(r, err, homes, planned)
		if passing && r.Commits && r.alone && r.ranAt != nil {
			return "", txn.OutcomeUnknown(homes[0], err)
		}
		if !passing || !x.out.Unsent(start) || !untouched && !x.takeBack(marked, err) || !x.tx.PauseSince(failedAt) {
			return "", x.keys.explainViolation(r, x.explainPlaceholder(homes[0], r, err))
		}
		x.dropUnmarked(homes, marked)
		x.tx.LeaveGroups(entered)
		x.keys.forgetParents()
		x.out.Retract(start)
		r.convoy = nil
		wrote := r.SeenToWrite.Load()
		if r.Statement, err = x.analyzeAgain(r.Statement); err != nil {
			return "", err
		}
		if wrote {
			r.SeenToWrite.Store(true)
		}
	}
}

func (x *executor) runIn(homes []*store.Store, r *request) (string, error) {
	switch {
	case len(homes) > 1:
		return x.runInSeveral(slices.Clone(homes), r)
	case homes[0].Index != 0 && x.signalled() != nil:
		p := x.tx.Participant(homes[0])
		return x.hearingSignals(x.signalled(), func() (string, error) { return x.runWatched(p, r) })
	}
	return x.runWatched(x.tx.Participant(homes[0]), r)
}

// diagnose says whether a statement that has failed may succeed if its stores begin again.
func (x *executor) diagnose(r *request, err error, homes []*store.Store, planned *view.View) (passing bool, _ error) {
	switch {
	case sqlstate.Of(err) == sqlstate.Wrote:
		r.SeenToWrite.Store(true)
		x.keys.enforcer().Abandon()
		return true, errWrote
	case errors.Is(err, txn.ErrMarksChanged):
		return x.tx.Frozen == nil && len(x.pinned) == 0, err
	}
	return x.tx.Diagnose(err, homes, planned)
}

var errWrote = sqlstate.Errorf(sqlstate.Retry, "the query was taken for a read, and has been rolled back because it writes; run it again")

// untouched says whether the stores hold nothing of this session.
func (x *executor) untouched(homes []*store.Store) bool {
	return !slices.ContainsFunc(homes, func(at *store.Store) bool { return x.tx.Participant(at).Begun() || x.pinned[at] != nil })
}

// runWatched is runAt under the marks that the statement needs.
func (x *executor) runWatched(p *txn.Participant, r *request) (string, error) {
	return x.watching(p, r, func() (string, error) { return x.runAt(p, r) })
}

// runAt runs a statement whose tables are all in one store.
func (x *executor) runAt(p *txn.Participant, r *request) (string, error) {
	for how := strategy.Strategy(0); ; {
		switch how = x.chooseAt(p, r, how); how { //nolint:exhaustive // runPlainly has the rest
		case strategy.Ahead:
			return x.runAhead(p, r)
		case strategy.PipelinedReads:
			if c := x.client.convoyFor(p, r); c != nil {
				return x.runConvoy(p, r, c)
			}
		case strategy.Optimistic:
			if tag, done, err := x.runProbed(p, r); done {
				return tag, err
			}
		default:
			if err := x.tx.AwaitBarrier(p, r.Plan); err != nil {
				return "", err
			}
			return x.runPlainly(p, r, how)
		}
	}
}

// runPlainly sends a statement that is past the barrier, or needs none.
func (x *executor) runPlainly(p *txn.Participant, r *request, how strategy.Strategy) (string, error) {
	switch x.noteUse(p, r); how { //nolint:exhaustive // no other comes here
	case strategy.Simple:
		return x.runSimple(p, r)
	case strategy.Alone:
		return x.runAlone(p, r)
	case strategy.SelfCommitting:
		tag, err := x.runSelfCommitting(p, r)
		if err == nil {
			x.tx.Outcome = txn.Committed
		}
		return tag, err
	}
	tag, err := x.runInside(p, r)
	if err == nil && r.State.Nextval && len(r.Writes) == 0 && !r.alone && len(x.tx.View.Seeded) > 1 {
		err = x.tx.KeepDraws(p)
	}
	return tag, err
}

func (x *executor) runInSeveral(homes []*store.Store, r *request) (string, error) {
	switch how, why := x.choose(r, strategy.Statement{Stores: len(homes)}); how { //nolint:exhaustive // no other comes here
	case strategy.Refused:
		return "", errRefused(why)
	case strategy.LockAcross:
		return x.lockAcross(r)
	case strategy.TruncateAcross:
		return x.truncateAcross(homes, r)
	}
	return x.runAcross(homes, r)
}

// noteUse records what a statement may do to a participant.
func (x *executor) noteUse(p *txn.Participant, r *request) {
	x.tx.NoteUse(p, r.Plan)
	x.sequences.noteUnkept(r.Plan)
	x.deferral.noteStatement(r)
	p.MustDecide = p.MustDecide || x.usesTemporary(r.Plan)
	x.conns.of(p).firesLate = x.conns.of(p).firesLate || x.firesLate(r.Plan)
}

// runInside runs a statement in the participant's transaction, and relays its results.
func (x *executor) runInside(p *txn.Participant, r *request) (string, error) {
	if err := x.tx.Open(p); err != nil {
		return "", err
	}
	x.queueStatement(p, r)
	if r.Kind != analyze.CopyIn {
		p.Conn().QueueSync()
	}
	return x.relay.receive(p, r)
}

// queueAhead queues what must precede a statement.
func (x *executor) queueAhead(p *txn.Participant, r *request) {
	r.ranAt, x.tx.last = p, p
	x.pinFor(p, r)
	if r.SessionState || r.Kind == analyze.DDL && !r.NoTransaction { // which event triggers and defaults may be behind
		x.keeper.riskSettings(p, r)
	}
	x.queueUnseen(p, r)
	x.queueGuardWait(p, r)
	x.tx.QueueGuards(p, r.Plan)
	x.sequences.queueSequenceReset(p, r)
	queueRecallable(p, r)
	x.queueBeforeUses(p, r)
}

func (x *executor) queueStatement(p *txn.Participant, r *request) {
	x.queueAhead(p, r)
	x.queueDecoys(p, r)
	x.queueItself(p, r)
}

func (x *executor) queueItself(p *txn.Participant, r *request) {
	if r.probe != nil {
		p.Conn().Queue(&r.probe.Query)
	}
	p.Conn().QueueRelay(&r.query, r.portal)
	x.queueAfterDecoys(p, r)
	x.queueAfterUses(p, r)
	x.queueReadBacks(p, r)
	if c := x.relay.convoy; c != nil {
		c.queue(p.Conn().Conn)
	}
}

// runAlone runs a read that is a whole transaction, in one pipeline.
func (x *executor) runAlone(p *txn.Participant, r *request) (string, error) {
	if !strategy.OnlyReads(r.Plan) {
		return x.runInside(p, r)
	}
	if err := x.tx.OpenAlone(p); err != nil {
		return "", err
	}
	x.queueStatement(p, r)
	p.CloseRead()
	return x.relay.receive(p, r)
}

// runSelfCommitting runs a statement outside any transaction block. It leaves the statement's outcome to its caller.
func (x *executor) runSelfCommitting(p *txn.Participant, r *request) (tag string, err error) {
	run := func() (err error) {
		defer forgetRecallable(p, r)
		x.queueAhead(p, r)
		if x.queueDecoys(p, r); r.Commits { // from PostgreSQL 18, a procedure can commit only if it comes first in its pipeline
			if _, err := x.tx.Send(p, nil); err != nil {
				return err
			}
		}
		defer x.claimNotifications(p)()
		x.queueItself(p, r)
		p.Conn().QueueSync()
		tag, err = x.relay.receive(p, r)
		return err
	}
	err = x.tx.SelfCommitting(p, r.Commits, func() error { return x.deferral.asOutsider(p, r, run) })
	return tag, err
}

// afterStatement does what a statement that has succeeded leaves to the router.
func (x *executor) afterStatement(r *request) error {
	x.recordStatement(r, x.deferral.obstacleOf(r))
	x.tx.NoteLearnt(r.ranAt, r.Plan)
	if err := x.confirmCopy(r); err != nil {
		return err
	}
	if r.SessionState {
		if err := x.followSessionState(r); err != nil {
			return err
		}
	}
	if err := x.sendSignals(); err != nil {
		return err
	}
	if err := x.noteTemporary(r); err != nil {
		return err
	}
	return x.keys.checkKeysAfter(r)
}

// resume asks an open portal for more rows.
func (x *executor) resume(p *txn.Participant, portal wire.Portal) (string, error) {
	if x.tx.failed {
		return "", errAborted
	}
	if err := x.tx.Open(p); err != nil {
		return "", err
	}
	fetch := &request{Statement: analyze.Statement{Plan: &analyze.Plan{Kind: analyze.Fetch}}}
	x.queueBeforeUses(p, fetch)
	p.Conn().QueueResume(portal)
	x.queueAfterUses(p, fetch)
	p.Conn().QueueSync()
	tag, err := x.relay.receive(p, &request{})
	if err != nil {
		return "", err
	}
	x.tx.Revealed(nil) // a portal that locks rows, or calls functions, sees past its snapshot
	if err := x.excludeForPortal(portal.Name); err != nil {
		return "", err
	}
	return tag, x.keys.checkKeys()
}

// queueReadBacks ends a statement's pipeline with the queries for its time and its draws, if those are wanted.
func (x *executor) queueReadBacks(p *txn.Participant, r *request) {
	if r.readsTime = r.Kind != analyze.CopyIn && x.clock.startClock(p, r); r.readsTime {
		p.Conn().Queue(&nowQuery)
	}
	if r.readsDrawn = x.sequences.readsBackAtOnce(r); r.readsDrawn {
		drawn := drawnQuery(r.Plan)
		p.Conn().Queue(&drawn)
	}
}

// takeReadBacks takes the results that follow the statement's own.
func (x *executor) takeReadBacks(r *request, results []wire.Result) {
	if r.readsTime {
		x.clock.takeTime(results[0])
	}
	if r.readsDrawn {
		x.sequences.keepDrawn(results[len(results)-1])
	}
}
