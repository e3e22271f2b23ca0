package front

import (
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/ddl"
	"cleave/internal/router/exec"
	"cleave/internal/router/keys"
	"cleave/internal/router/reply"
	"cleave/internal/router/sequences"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

type (
	program = exec.Program[*call]
	stage   = exec.Stage[*call]
)

var (
	// A statement that is a whole transaction is committed here, so that it can run again if a failover takes that commit away.
	commitStage    = stage{Name: "commit", Restart: exec.AtBegin, Enter: (*call).beginTry, Leave: (*call).commitAlone}
	drawsStage     = stage{Name: "draws", Enter: (*call).noteOutput, Leave: (*call).keepShownDraws}
	admissionStage = stage{Name: "admission", Enter: (*call).admit}
	beginStage     = stage{Name: "begin", Enter: (*call).beginStatement}
	answerStage    = stage{Name: "answer", Enter: func(c *call) { c.s.executor.BeginAnswer(&c.Call) }, Leave: func(c *call) { c.s.executor.EndAnswer(&c.Call) }}

	// generalStages are right for any statement.
	generalStages = program{
		admissionStage,
		{Name: "screening", Enter: (*call).screen},
		{Name: "timeout", Enter: (*call).startTimer, Leave: (*call).stopTimer},
		beginStage,
		{Name: "mechanisms", Enter: (*call).meetMechanisms, Leave: (*call).leaveMechanisms},
		{Name: "hot rows", Enter: (*call).takeTurn, Leave: (*call).endTurn},
		{Name: "outcome", Leave: (*call).followOutcome},
		answerStage,
		{Name: "steps", Restart: exec.AtSteps, Enter: func(c *call) { c.Err = c.s.takeSteps(c.Request) }},
		{Name: "stores", Restart: exec.AtRouting, Enter: func(c *call) { c.Tag, c.Err = c.s.perform(c.Request) }},
	}
	generalAlone  = slices.Concat(program{commitStage}, generalStages)
	generalInside = slices.Concat(program{drawsStage}, generalStages)
)

// call is one statement of the client's, with what each stage keeps from when it is entered until it is left.
type call struct {
	exec.Call
	s     *session
	text  string // before any rewrite
	plain exec.PlainCall

	tries    int        // of its transaction, by the general program
	start    reply.Mark // of its output
	shifts   bool       // that mark may move, as the output has holes
	endTimer func()
	hot      bool       // it has been through the hot-row path
	env      *state.Env // the session's, before it
}

// dispatch runs a statement, sends its description and rows to the client, and returns its tag.
func (s *session) dispatch(r *state.Request) (string, error) {
	if r.AfterTriggers != nil || r.BeforeTriggers != nil || r.State.Calls || r.Kind == analyze.Execute {
		return s.dispatchTied(r)
	}
	planned := r.Statement
	tag, err := s.run(r, (*call).choose)
	if err != nil {
		err = s.unlessNowSpans(planned, err)
	}
	return tag, err
}

// resume has more send further rows of a statement that has begun earlier.
func (s *session) resume(r *state.Request, more func() (string, error)) (string, error) {
	return s.run(r, func(*call) program {
		return program{answerStage, {Name: "more rows", Enter: func(c *call) { c.Tag, c.Err = more() }}}
	})
}

func (s *session) run(r *state.Request, choose func(*call) program) (string, error) {
	if s.Cluster.LogSlow > 0 {
		defer s.trace(r.Shape, r.SQL)()
	}
	c := &call{Call: exec.Call{Request: r}, s: s, text: r.SQL}
	s.executor.Enter(&c.Call)
	defer s.executor.Leave(&c.Call)
	return exec.Run(s.executor, &c.Call, c, choose)
}

// choose returns the program for a try. Only the first can be plain.
func (c *call) choose() program {
	if c.tries > 0 {
		return generalAlone
	}
	alone := c.Alone && c.s.Tx.State == state.NoTransaction
	if alone && c.plain.Plain == nil {
		if plain := c.enterPlain(); plain != nil {
			return plain
		}
	}
	if !c.Simple && c.s.Tx.Nesting == 0 {
		c.s.Clock.NextMessage(1)
	}
	if alone {
		return generalAlone
	}
	return generalInside
}

func (c *call) beginTry() { c.tries, c.start = c.tries+1, c.s.Out.Mark() }

func (c *call) commitAlone() {
	s, r := c.s, c.Request
	if c.Err != nil && c.tries == 1 && s.Out.Unsent(c.start) && s.givesWayToChildren(r) {
		s.rollback()
		c.Tag, c.Err = "", &exec.AgainError{Cause: c.Err, RolledBack: true}
	}
	if c.Err != nil || !s.commitsAtOnce(r) {
		return
	}
	switch c.Err = s.commit(); {
	case c.Err == nil:
		return
	case s.mayRepeat(c.Err) && s.Out.Unsent(c.start):
		c.Err = &exec.AgainError{Cause: c.Err, RolledBack: true, Waits: true}
	case sqlstate.IsRefusal(c.Err) && !r.Simple: // PostgreSQL would have failed the Sync
		s.sendTag(c.Tag)
	case !sqlstate.IsRefusal(c.Err) && sequences.Draws(r.Plan): // those ids may be given again
		s.Out.RetractRows(c.start)
	}
	c.Tag = ""
}

func (s *session) commitsAtOnce(r *state.Request) bool {
	return s.Tx.Alone && s.Tx.State == state.Implicit && r.Kind < analyze.Maintenance && r.RanAt != nil && r.RanAt.Begun() && (s.Tx.Plain || !s.Deferral.Any())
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

func (c *call) noteOutput() { c.start, c.shifts = c.s.Out.Mark(), c.s.Deferral.HasHoles() }

// keepShownDraws holds back an answer inside a transaction, until the ids that it may show would survive a failover.
func (c *call) keepShownDraws() {
	s, r := c.s, c.Request
	if s.Tx.State == state.NoTransaction || r.Followers != nil { // see runWrites and FollowersOf
		return
	}
	if !r.DrawsKept {
		s.Sequences.NoteUnkept(r.Plan)
	}
	if c.Err != nil || r.ShowsNoDraws || !sequences.ShowsRows(r.Plan) && !s.Attempt.Told {
		return
	}
	if c.Err = s.Sequences.KeepDraws(); c.Err != nil {
		if c.Tag = ""; !c.shifts {
			s.Out.RetractRows(c.start)
		}
	}
}

// admit ends a statement whose transaction has failed, or has been interrupted.
func (c *call) admit() {
	s, r := c.s, c.Request
	s.Attempt, s.Tx.Outcome = state.Attempt{Plan: r.Plan, Before: s.Tx.Uses, Began: s.Tx.Started}, txn.NotApplied
	if s.Tx.Failed && !state.EndsFailure(r.Kind) {
		c.Err = state.ErrAborted
	} else if r.Kind != analyze.Rollback && r.Kind != analyze.Commit {
		c.Err = s.Tx.Interruption()
	}
}

// screen ends one that no store is to see.
func (c *call) screen() {
	switch c.Tag = ddl.SkippedMaintenance(c.Request); {
	case c.Tag != "":
		c.s.NoRows(c.Request)
	case c.Kind == analyze.Lock && !c.s.inBlock(c.Request):
		c.Err = state.OutsideBlock("LOCK TABLE")
	case c.Kind == analyze.Declare && !c.Hold && !c.s.inBlock(c.Request):
		c.Err = state.OutsideBlock("DECLARE CURSOR")
	default:
		c.Err = refusePrivate(c.Request)
	}
}

// inBlock says whether PostgreSQL would have a statement in a transaction block. From 18, a pipeline is one after its first statement.
func (s *session) inBlock(r *state.Request) bool {
	return s.Tx.State == state.Explicit || s.Tx.Nesting > 0 || r.Simple && !r.Alone || s.Tx.Pipelined && s.Env.Reported["server_version"] >= "18"
}

// refusePrivate keeps a client from using cleave's schema and settings by mistake. Dynamic SQL and direct clients pass no router's
// check, so what the stores do must not rest on it.
func refusePrivate(r *state.Request) error {
	if r.Private && !r.Counted && (!analyze.IsOption(r.Name) || r.Kind != analyze.Set && r.Kind != analyze.Show) {
		return state.ErrPrivate
	}
	return nil
}

func (c *call) startTimer() {
	if limit := c.s.LimitFor(c.Request); limit > 0 {
		c.endTimer = c.s.InterruptAfter(limit, &c.Err)
	}
}

func (c *call) stopTimer() {
	if c.endTimer != nil {
		c.endTimer()
		c.endTimer = nil
	}
}

// beginStatement begins its transaction too, unless one is open.
func (c *call) beginStatement() {
	s, r := c.s, c.Request
	if s.Tx.State == state.NoTransaction {
		if c.Err = s.Keeper.FollowRoles(); c.Err != nil {
			return
		}
	}
	s.Keeper.ForeseeResets(r.Statement, r.Query.Params)
	r.Alone = r.Alone && s.Tx.State == state.NoTransaction
	s.BeginImplicit()
	s.Tx.Alone, s.Tx.Statement, c.env = r.Alone && r.Kind != analyze.Begin, r.Plan, s.Env
}

func (c *call) meetMechanisms() {
	c.s.Tx.NoteStatement(c.Plan)
	c.meetHotRows()
}

func (c *call) meetHotRows() {
	c.s.Out.MayHaveHoles = true
	c.s.Deferral.Meet(c.Request)
}

func (c *call) leaveMechanisms() {
	c.s.Clock.Answered(c.Request)
	c.s.Tx.EndReads()
	c.s.Tx.NoteStatement(nil)
	if c.s.Deferral.Holds() { // or its commit would begin them, while others wait for its row
		c.s.Tx.HurryReads()
	}
}

func (c *call) takeTurn() {
	if c.hot = !c.Alone || planOf(c.Plan).mayBeHot; c.hot {
		c.Tag, c.Err = c.s.answerOrQueue(c.Request)
		c.env = c.s.Env
	}
}

// answerOrQueue answers a statement early if it can. Otherwise it returns "", once what must not stay deferred has run, and
// the statement has its turn on its hot rows.
func (s *session) answerOrQueue(r *state.Request) (string, error) {
	if t := s.Tx.Trace.Load(); t != nil {
		defer t.Waited("hot_row", time.Now())
	}
	if tag, err := s.tryWithoutRunning(r); tag != "" || err != nil {
		return tag, err
	}
	if err := s.Deferral.MakeWay(r); err != nil {
		return "", err
	} else if r.OnlyDeferred {
		return "", errMustRun
	}
	return "", s.Deferral.TakeTurn(r)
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

func (c *call) endTurn() {
	if !c.hot && !planOf(c.Plan).mayBeHot { // a schema change may have given it another plan
		return
	}
	if c.Err == nil {
		c.s.Deferral.Disturb(c.Request)
	} else if errors.Is(c.Err, errMustRun) { // it keeps its turn, and comes again
		return
	}
	c.Err = c.s.Deferral.EndTurn(c.Request, c.Tag, c.Err)
}

// followOutcome comes once there will be no other try.
func (c *call) followOutcome() {
	s, r := c.s, c.Request
	err := s.executor.ConfirmFailure(c.Err)
	if err == nil {
		err = s.Retime(r, c.env)
	}
	if err == nil {
		err = s.Clock.TellAgain(r)
	}
	if err == nil {
		if r.Notification != "" {
			s.Tx.Log = append(s.Tx.Log, state.Logged{Notification: r.Notification})
		}
		return
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && r.Rewritten && e.Position != 0 {
		e.Position = analyze.PositionIn(c.text, r.Query.SQL, e.Position, e.Message)
	}
	c.Err = s.Sequences.ExplainSequences(err)
}
