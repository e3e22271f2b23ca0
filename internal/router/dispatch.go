package router

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// dispatch runs a statement, sends its description and rows to the client, and returns its tag.
//
// One that is a whole transaction is committed here, so that it can run again if a failover takes that commit away.
func (s *session) dispatch(r *request) (string, error) {
	if !r.alone || s.tx.state != noTransaction {
		return s.dispatchInside(r)
	}
	asSent, start := *r, s.out.Mark()
	for failedAt := (time.Time{}); ; *r = asSent {
		tag, err := s.dispatchOnce(r)
		if err != nil && failedAt.IsZero() && s.out.Unsent(start) && s.givesWayToChildren(r) {
			failedAt = time.Now()
			s.rollback()
		} else if err != nil || !s.commitsAtOnce(r) {
			return tag, err
		} else if err = s.commit(); err == nil {
			return tag, nil
		} else if failedAt = cmp.Or(failedAt, time.Now()); !s.mayRepeat(err) || !s.out.Unsent(start) || !s.tx.PauseSince(failedAt) {
			if !r.simple && sqlstate.IsRefusal(err) { // PostgreSQL would have failed the Sync
				s.sendTag(tag)
			} else if !sqlstate.IsRefusal(err) && draws(r.Plan) { // those ids may be given again
				s.out.RetractRows(start)
			}
			return "", err
		}
		s.out.Retract(start)
		if asSent.Statement, err = s.analyzeAgain(asSent.Statement); err != nil {
			return "", err
		}
	}
}

func (s *session) commitsAtOnce(r *request) bool {
	return s.tx.Alone && s.tx.state == implicit && r.Kind < analyze.Maintenance && r.ranAt != nil && r.ranAt.Begun() && !s.deferral.any()
}

// givesWayToChildren says whether a lone statement that removes parents has been a deadlock's victim while it held them and waited for
// their children's writers, and can start over. On one PostgreSQL it would have held nothing meanwhile.
func (s *session) givesWayToChildren(r *request) bool {
	return r.alone && r.checksKeys && slices.ContainsFunc(r.Changes, namesParents) && s.executor.repeatable(r) && len(s.pinned) == 0 && s.tx.Reprieve()
}

// mayRepeat says whether a commit has lost its store, and is known to have left nothing there.
func (s *session) mayRepeat(err error) bool {
	return (txn.IsLost(err) || errors.Is(err, store.ErrUnreplicated)) && s.tx.Outcome == txn.NotApplied && len(s.pinned) == 0 && s.death() == nil
}

func (s *session) dispatchOnce(r *request) (tag string, err error) {
	s.attempt, s.tx.Outcome = attempt{plan: r.Plan, before: s.tx.uses}, txn.NotApplied
	if s.tx.failed && !endsFailure(r.Kind) {
		return "", errAborted
	}
	if err := s.tx.Interruption(); err != nil && r.Kind != analyze.Rollback && r.Kind != analyze.Commit {
		return "", err
	}
	if r.Private && (r.Name != barrierSetting || r.Kind != analyze.Set && r.Kind != analyze.Show) {
		return "", errPrivate
	}
	if limit := s.limitFor(r); limit > 0 {
		defer s.interruptAfter(limit, &err)()
	}
	if s.tx.state == noTransaction {
		if err := s.keeper.followRoles(); err != nil {
			return "", err
		}
	}
	s.keeper.foreseeResets(r.Statement, r.query.Params)
	r.alone = r.alone && s.tx.state == noTransaction
	if s.tx.Connected() {
		s.tx.NoteStatement(r.Plan)
		defer s.tx.NoteStatement(nil)
	}
	s.beginImplicit()
	s.tx.Alone = r.alone && r.Kind != analyze.Begin
	s.deferral.meet(r)
	if tag, err := s.tryWithoutRunning(r); tag != "" || err != nil {
		return tag, err
	}
	if err := s.deferral.makeWay(r); err != nil {
		return "", err
	}
	if err := s.deferral.takeTurn(r); err != nil {
		return "", err
	}
	defer func() { err = s.deferral.endTurn(r, tag, err) }()
	if err := s.adapt(r); err != nil {
		return "", err
	}
	if err := s.refuseShadows(r); err != nil {
		return "", err
	}
	before := s.env
	if tag, err = s.perform(r); err == nil {
		err = s.retime(r, before)
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && r.rewritten && e.Position != 0 {
		e.Position = 0
	}
	if err != nil {
		err = s.sequences.explainSequences(err)
	} else {
		s.deferral.disturb(r)
	}
	return tag, err
}

// tryWithoutRunning returns "" for a statement that a store must run.
func (s *session) tryWithoutRunning(r *request) (tag string, err error) {
	if r.Kind == analyze.Set || r.State.SetsLocally {
		return s.keeper.trySetLocally(r, s.deferral.rereads)
	}
	return s.deferral.tryDefer(r)
}

func (s *session) perform(r *request) (string, error) {
	if r.Kind == analyze.DDL || r.Kind == analyze.Prepare || r.Kind == analyze.Discard && r.Name != "" || r.Kind == analyze.Maintenance {
		if err := s.tx.BeforeSnapshot(s.tx.Participant(s.stores.First())); err != nil {
			return "", err
		}
	}
	for declined := strategy.Strategy(0); ; {
		switch how, why := s.executor.choose(r, strategy.Statement{Declined: declined}); how { //nolint:exhaustive // the rest follow Routed
		case strategy.Refused:
			return "", errRefused(why)
		case strategy.Own:
			s.noRows(r)
			return ownStatements[r.Kind](s, r)
		case strategy.HiddenDDL:
			return s.ddl.runHiddenDDL(r)
		case strategy.Setting:
			return s.keeper.set(r, s.executor.runInside)
		case strategy.DDL:
			s.temporaryRules = s.temporaryRules || s.usesTemporary(r.Plan) && strings.Contains(strings.ToLower(r.Shape), " rule ")
			return s.ddl.changeSchema(r)
		case strategy.Maintenance:
			return s.ddl.maintain(r)
		case strategy.Declare:
			return s.declare(r)
		case strategy.Cursor:
			return s.useCursor(r)
		case strategy.PipelinedWrites:
			if tag, done, err := s.runWrites(r); done {
				return tag, err
			}
			declined = how
		default:
			return s.executor.run(r)
		}
	}
}

// ownStatements are those that the router answers itself.
var ownStatements = map[analyze.Kind]func(*session, *request) (string, error){
	analyze.Begin:          (*session).begin,
	analyze.Commit:         (*session).end,
	analyze.Rollback:       (*session).end,
	analyze.Savepoint:      (*session).savepoint,
	analyze.Release:        (*session).releaseSavepoint,
	analyze.RollbackTo:     (*session).rollbackToSavepoint,
	analyze.SetTransaction: (*session).setTransaction,
	analyze.SetConstraints: (*session).setConstraints,
	analyze.Deallocate:     (*session).deallocate,
	analyze.Prepare:        (*session).prepare,
	analyze.Listen:         (*session).listen,
	analyze.Unlisten:       (*session).listen,
	analyze.Discard:        (*session).discard,
}

func (s *session) deallocate(r *request) (string, error) {
	if r.Name == "" {
		s.forgetStatements()
		return "DEALLOCATE ALL", nil
	}
	if s.statements[r.Name] == nil {
		return "", sqlstate.Errorf(sqlstate.UndefinedStatement, "prepared statement %q does not exist", r.Name)
	}
	delete(s.statements, r.Name)
	return "DEALLOCATE", nil
}

func (s *session) forgetStatements() {
	maps.DeleteFunc(s.statements, func(name string, _ *statement) bool { return name != "" })
}

func (s *session) discard(r *request) (string, error) {
	if r.Name == "sequences" {
		s.sequences.discard()
	}
	if r.Name != "" {
		s.doubtPins()
		if err := s.ddl.discardTempElsewhere(r); err != nil {
			return "", err
		}
		results, err := s.tx.Exec(s.tx.Participant(s.stores.First()), r.query)
		if err != nil {
			return "", err
		}
		return results[0].Tag, nil
	}
	if s.tx.state == explicit || len(s.tx.Participants()) > 0 {
		return "", sqlstate.Errorf(sqlstate.ActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	s.rollback()
	s.unpinAll()
	s.unlistenAll()
	s.sequences.forget()
	s.forgetStatements()
	return "DISCARD ALL", s.keeper.discard()
}

// dispatchInside is dispatch for a statement that is not a whole transaction.
func (s *session) dispatchInside(r *request) (string, error) {
	start, shifts := s.out.Mark(), s.deferral.hasHoles()
	tag, err := s.dispatchOnce(r)
	if s.tx.state == noTransaction || r.convoy != nil { // see runWrites and convoyFor
		return tag, err
	}
	if s.sequences.noteUnkept(r.Plan); err != nil || !showsRows(r.Plan) && !s.attempt.told {
		return tag, err
	}
	if err = s.sequences.keepDraws(); err == nil {
		return tag, nil
	}
	if !shifts {
		s.out.RetractRows(start)
	}
	return "", err
}
