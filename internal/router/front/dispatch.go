package front

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/ddl"
	"cleave/internal/router/exec"
	"cleave/internal/router/keys"
	"cleave/internal/router/sequences"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// dispatch runs a statement, sends its description and rows to the client, and returns its tag.
//
// One that is a whole transaction is committed here, so that it can run again if a failover takes that commit away.
func (s *session) dispatch(r *state.Request) (string, error) {
	if !r.Simple {
		s.Clock.NextMessage(1)
	}
	if !r.Alone || s.Tx.State != state.NoTransaction {
		return s.dispatchInside(r)
	}
	tries := 0
	return s.executor.Retry(r, nil, func(r *state.Request) (string, error) {
		tries++
		return s.dispatchAlone(r, tries == 1)
	})
}

// dispatchAlone is one try of a statement that is a whole transaction.
func (s *session) dispatchAlone(r *state.Request, first bool) (string, error) {
	start := s.Out.Mark()
	tag, err := s.dispatchOnce(r)
	if err != nil && first && s.Out.Unsent(start) && s.givesWayToChildren(r) {
		s.rollback()
		return "", &exec.AgainError{Cause: err, AsSent: true}
	}
	if err != nil || !s.commitsAtOnce(r) {
		return tag, err
	}
	switch err = s.commit(); {
	case err == nil:
		return tag, nil
	case s.mayRepeat(err) && s.Out.Unsent(start):
		return "", &exec.AgainError{Cause: err, AsSent: true, Waits: true}
	case sqlstate.IsRefusal(err) && !r.Simple: // PostgreSQL would have failed the Sync
		s.sendTag(tag)
	case !sqlstate.IsRefusal(err) && sequences.Draws(r.Plan): // those ids may be given again
		s.Out.RetractRows(start)
	}
	return "", err
}

func (s *session) commitsAtOnce(r *state.Request) bool {
	return s.Tx.Alone && s.Tx.State == state.Implicit && r.Kind < analyze.Maintenance && r.RanAt != nil && r.RanAt.Begun() && !s.Deferral.Any()
}

// givesWayToChildren says whether a lone statement that removes parents has been a deadlock's victim while it held them and waited for
// their children's writers, and can start over. On one PostgreSQL it would have held nothing meanwhile.
func (s *session) givesWayToChildren(r *state.Request) bool {
	return r.Alone && r.ChecksKeys && slices.ContainsFunc(r.Changes, keys.NamesParents) && s.executor.Repeatable(r) && len(s.Pinned) == 0 && s.Tx.Reprieve()
}

// mayRepeat says whether a commit has lost its store, and is known to have left nothing there.
func (s *session) mayRepeat(err error) bool {
	lost := txn.IsLost(err) || errors.Is(err, store.ErrUnreplicated) || errors.Is(err, txn.ErrReadUnsafe)
	return lost && s.Tx.Outcome == txn.NotApplied && len(s.Pinned) == 0 && s.Death() == nil
}

func (s *session) dispatchOnce(r *state.Request) (tag string, err error) {
	s.Attempt, s.Tx.Outcome = state.Attempt{Plan: r.Plan, Before: s.Tx.Uses}, txn.NotApplied
	if s.Tx.Failed && !state.EndsFailure(r.Kind) {
		return "", state.ErrAborted
	}
	if err := s.Tx.Interruption(); err != nil && r.Kind != analyze.Rollback && r.Kind != analyze.Commit {
		return "", err
	}
	if tag := ddl.SkippedMaintenance(r); tag != "" {
		s.NoRows(r)
		return tag, nil
	}
	if r.Private && (!analyze.IsOption(r.Name) || r.Kind != analyze.Set && r.Kind != analyze.Show) {
		return "", state.ErrPrivate
	}
	if limit := s.LimitFor(r); limit > 0 {
		defer s.InterruptAfter(limit, &err)()
	}
	if s.Tx.State == state.NoTransaction {
		if err := s.Keeper.FollowRoles(); err != nil {
			return "", err
		}
	}
	s.Keeper.ForeseeResets(r.Statement, r.Query.Params)
	r.Alone = r.Alone && s.Tx.State == state.NoTransaction
	if s.Tx.Connected() {
		s.Tx.NoteStatement(r.Plan)
		defer s.Tx.NoteStatement(nil)
	}
	defer s.Tx.EndReads()
	defer s.Clock.Answered(r)
	s.BeginImplicit()
	s.Tx.Alone = r.Alone && r.Kind != analyze.Begin
	s.Deferral.Meet(r)
	hot := !r.Alone || planOf(r.Plan).mayBeHot
	if hot {
		if tag, err := s.answerOrQueue(r); tag != "" || err != nil {
			return tag, err
		}
	}
	if tag, err = s.follow(r); !hot && !planOf(r.Plan).mayBeHot { // a schema change may have given it another plan
		return tag, err
	}
	if err == nil {
		s.Deferral.Disturb(r)
	}
	return tag, s.Deferral.EndTurn(r, tag, err)
}

// answerOrQueue answers a statement early if it can. Otherwise it returns "", once what must not stay deferred has run, and
// the statement has its turn on its hot rows.
func (s *session) answerOrQueue(r *state.Request) (string, error) {
	if tag, err := s.tryWithoutRunning(r); tag != "" || err != nil {
		return tag, err
	}
	if err := s.Deferral.MakeWay(r); err != nil {
		return "", err
	}
	return "", s.Deferral.TakeTurn(r)
}

// follow runs a statement by its plan.
func (s *session) follow(r *state.Request) (string, error) {
	before := s.Env
	tag, err := s.executor.Vouching(r, func() (string, error) { return s.executor.Retry(r, s.takeSteps, s.perform) })
	if err = s.executor.ConfirmFailure(err); err == nil {
		err = s.Retime(r, before)
	}
	if err == nil {
		err = s.Clock.TellAgain(r)
	}
	if err == nil {
		if r.Notification != "" {
			s.Tx.Log = append(s.Tx.Log, state.Logged{Notification: r.Notification})
		}
		return tag, nil
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && r.Rewritten && e.Position != 0 {
		e.Position = 0 // is not in the client's text
	}
	return tag, s.Sequences.ExplainSequences(err)
}

// tryWithoutRunning returns "" for a statement that a store must run.
func (s *session) tryWithoutRunning(r *state.Request) (tag string, err error) {
	if r.Kind == analyze.Set || r.State.SetsLocally {
		return s.Keeper.TrySetLocally(r, s.Deferral.Rereads)
	}
	if tag, err = s.Deferral.TryDefer(r); tag != "" && r.Kind == analyze.Select {
		s.Tx.NoteReads(r.Plan)
	}
	return tag, err
}

func (s *session) perform(r *state.Request) (string, error) {
	s.Tx.BeginReads()
	if r.Kind == analyze.DDL || r.Kind == analyze.Prepare || r.Kind == analyze.Discard && r.Name != "" || r.Kind == analyze.Maintenance {
		if err := s.Tx.BeforeSnapshot(s.Tx.Participant(s.Stores.First())); err != nil {
			return "", err
		}
	}
	if r.Kind == analyze.Notify && r.Notification != "" {
		s.NoRows(r)
		return "NOTIFY", nil
	}
	if s.DDL.RefreshesAcross(r) {
		s.NoRows(r)
		return s.DDL.RefreshAcross(r)
	}
	for declined := strategy.Strategy(0); ; {
		switch how, why := s.executor.Choose(r, strategy.Statement{Declined: declined}); how { //nolint:exhaustive // the rest follow Routed
		case strategy.Refused:
			return "", state.ErrRefused(why)
		case strategy.Own:
			s.NoRows(r)
			return ownStatements[r.Kind](s, r)
		case strategy.HiddenDDL:
			return s.DDL.RunHiddenDDL(r)
		case strategy.Setting:
			return s.Keeper.Set(r, s.executor.RunInside)
		case strategy.DDL:
			s.TemporaryRules = s.TemporaryRules || s.UsesTemporary(r.Plan) && strings.Contains(strings.ToLower(r.Shape), " rule ")
			return s.DDL.ChangeSchema(r)
		case strategy.Maintenance:
			return s.DDL.Maintain(r)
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
			tag, err := s.executor.Try(r)
			if r.Kind == analyze.Truncate {
				err = ddl.ExplainUpset(r, err)
			}
			return tag, err
		}
	}
}

// ownStatements are those that the router answers itself.
var ownStatements = map[analyze.Kind]func(*session, *state.Request) (string, error){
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

func (s *session) deallocate(r *state.Request) (string, error) {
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

func (s *session) discard(r *state.Request) (string, error) {
	if r.Name == "sequences" {
		s.Sequences.Discard()
	}
	if r.Name != "" {
		s.DoubtPins()
		if err := s.DDL.DiscardTempElsewhere(r); err != nil {
			return "", err
		}
		results, err := s.Tx.Exec(s.Tx.Participant(s.Stores.First()), r.Query)
		if err != nil {
			return "", err
		}
		return results[0].Tag, nil
	}
	if s.Tx.State == state.Explicit || len(s.Tx.Participants()) > 0 || s.Tx.Queried || r.Simple && !r.Alone {
		return "", sqlstate.Errorf(sqlstate.ActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	s.rollback()
	s.UnpinAll()
	s.unlistenAll()
	s.Sequences.Forget()
	s.forgetStatements()
	return "DISCARD ALL", s.Keeper.Discard()
}

// dispatchInside is dispatch for a statement that is not a whole transaction.
func (s *session) dispatchInside(r *state.Request) (string, error) {
	start, shifts := s.Out.Mark(), s.Deferral.HasHoles()
	tag, err := s.dispatchOnce(r)
	if s.Tx.State == state.NoTransaction || r.Convoy != nil { // see runWrites and ConvoyFor
		return tag, err
	}
	if !r.DrawsKept {
		s.Sequences.NoteUnkept(r.Plan)
	}
	if err != nil || r.ShowsNoDraws || !sequences.ShowsRows(r.Plan) && !s.Attempt.Told {
		return tag, err
	}
	if err = s.Sequences.KeepDraws(); err == nil {
		return tag, nil
	}
	if !shifts {
		s.Out.RetractRows(start)
	}
	return "", err
}
