// Package front speaks the PostgreSQL protocol with clients.
//
// session.go and extended.go decode messages. program.go takes each statement from there to its tag. dispatch.go answers
// transaction control itself, and hands the rest to a part or to package exec.
package front

import (
	"cmp"
	"errors"
	"io"
	"net"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/contain"
	"cleave/internal/base/crashpoint"
	"cleave/internal/base/shortcut"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/router/ddl"
	"cleave/internal/router/deferral"
	"cleave/internal/router/exec"
	"cleave/internal/router/keys"
	"cleave/internal/router/sequences"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// session speaks the protocol with one client, and hands its statements to the mechanisms that serve them. Other
// goroutines only interrupt its transaction, and send it mail.
type session struct {
	state.Session
	*server

	client    net.Conn // the socket, or TLS over it
	in        *wire.Reader
	fields    wire.Fields // of the present message
	mail      mailbox
	lookout   lookout
	cancelKey []byte

	held       holdings
	statements map[string]*statement
	portals    map[string]*portal
	unnamed    portal
	skipping   bool // after an error in the extended protocol, until Sync

	committedEarly bool // a procedure since the last Sync has been committed to its end

	forgone shortcut.Set // what is off only until an upgrade has ended

	executor *exec.Executor
	exec.Parts
	all []state.Part // in the order in which they hear of a transaction's end

	afloat  []floating // see routine_order.go
	landing bool       // one of those is running

	together      *state.Request      // the statement that is under way, if one store owns all that its code uses
	guarded       []*catalog.Relation // that it only reads, and has entered as a writer
	suitability   suitability
	droppedBlocks bool // a statement has failed under savepoints of its stored code, which its stores still have
}

func newSession(r *server, conn net.Conn) *session {
	s := &session{server: r, client: conn, in: wire.NewReader(conn, startupLimit), statements: map[string]*statement{}}
	own, x, d := &s.Session, &exec.Executor{}, &deferral.Deferral{}
	own.Init(r.router, borrower{s}, x.Sink())
	s.executor, s.Deferral = x, d
	s.Keeper = settings.New(own, r.common.settings)
	s.Clock = clock.New(own, r.common.clock, d)
	s.Sequences = sequences.New(own, r.common.sequences, x.Evaluate, d)
	s.Keys = keys.New(own, r.common.prober, x)
	s.DDL = ddl.New(own, x, s.Keeper, s.Keys, s.Sequences, s.Clock, d.PauseDeferring)
	d.Init(own, r.common.hot, x.Run, s.Keeper, s.Clock, s.Sequences, s.Keys)
	x.Init(own, s.Parts, s, r.common.joins, r.common.lanes)
	s.all = []state.Part{s.Clock, d, s.Sequences, s.Keeper, s.Keys, s.DDL, x}
	s.lookout.socket, s.lookout.gone = conn, func() { s.Kill(errClientGone) }
	s.mail.setDeadline, s.Out.To, s.Out.HasHoles = conn.SetReadDeadline, s.lookout.writer(conn), d.HasHoles
	return s
}

func (s *session) Reader() *wire.Reader { return s.in }

func (s *session) SetReadDeadline(t time.Time) error { return s.client.SetReadDeadline(t) }

// close takes each step even if another panics, since flips and hot rows would wait for good for what the session has kept.
func (s *session) close() {
	s.lookout.watch(0)
	_ = s.client.Close()
	if s.PID != 0 {
		s.sessions.Delete(s.PID)
		sessionsOpen.Dec()
	}
	if !contain.Runs(func() { crashpoint.Hit("session/closing"); s.rollback() }) {
		contain.Runs(s.Abandon)
		for _, part := range s.all {
			contain.Runs(func() { part.End(false) })
		}
		contain.Runs(s.Tx.Forget)
		contain.Runs(func() { s.Tx.LeaveGroups(0) })
	}
	for _, step := range []func(){s.UnpinAll, s.unlistenAll, s.releaseAll, s.Tx.Close} {
		contain.Runs(step)
	}
}

var errShutdown = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection because the router is stopping")

// serve handles messages until the connection must end.
func (s *session) serve() error {
	for midway := false; ; {
		s.Tx.AwaitsClient()
		if !s.in.HasMessage() && s.Out.Empty() {
			s.lookout.watch(0)
			if err := s.idle(); err != nil {
				return err
			}
		}
		kind, body, err := s.in.Next()
		s.Tx.HeardClient()
		if !midway { // as in PostgreSQL, a cancel means nothing while the session waits for its client
			s.Tx.Rearm()
		}
		if err != nil && errors.Is(err, wire.ErrLong) {
			body, err = s.readLong(kind, body)
		}
		// An error would deny a commit whose client has yet to get its ReadyForQuery.
		if err == nil && (s.Tx.Outcome != txn.Committed || !endsExecution(kind)) {
			err = cmp.Or(s.Death(), s.CheckPinned())
		}
		if err == nil {
			s.lookout.watch(s.Env.Timeouts.ClientCheck)
			if err = s.handle(kind, body); s.held.message != (messageHold{}) {
				s.releaseMessage()
			}
			midway = extendedHandlers[kind] != nil && !s.skipping && s.in.Buffered() > 0
		}
		if err != nil {
			return err
		}
	}
}

// endsExecution says whether a message may come between a statement's Execute and its ReadyForQuery, and runs nothing.
func endsExecution(kind byte) bool { return kind == 'S' || kind == 'H' || kind == 'C' }

// handle returns an error only if the session cannot go on.
func (s *session) handle(kind byte, body []byte) error {
	s.fields = wire.Fields{Rest: body}
	switch {
	case kind == 'X':
		return io.EOF
	case kind == 'S':
		s.skipping = false
		err := s.endImplicit()
		if s.Out.MayHaveHoles {
			err = cmp.Or(err, s.Deferral.FillHoles())
		}
		if err != nil && s.fail(err) {
			return s.Death()
		}
		return s.ready()
	case s.skipping, kind == 'd', kind == 'c', kind == 'f': // the rest of a COPY that has failed
		return nil
	case kind == 'H' || kind == 'Q' && s.Out.MayHaveHoles && s.Deferral.HasHoles():
		if err := s.Deferral.FillHoles(); err != nil {
			if s.skipping = true; s.fail(err) {
				return s.Death()
			}
		} else if kind == 'Q' {
			return s.handle(kind, body)
		}
		return s.Out.Flush()
	case kind == 'Q' || kind == 'F':
		if err := s.query(kind, &s.fields); err != nil && s.fail(err) {
			return s.Death()
		}
		return s.ready()
	}
	handler := extendedHandlers[kind]
	if handler == nil {
		return sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid frontend message type %d", kind)
	}
	if !endsExecution(kind) {
		s.Attempt, s.Tx.Outcome = state.Attempt{}, txn.NotApplied
	}
	if s.Env.Timeouts.Transaction > 0 && kind != 'E' && kind != 'C' {
		defer s.timeFrom(cmp.Or(s.Parsing, time.Now()))
	}
	err := s.held.message.refusal
	if err == nil {
		err = handler(s, &s.fields)
	}
	if err != nil {
		s.Parsing = time.Time{}
		if s.skipping = true; s.fail(err) {
			return s.Death()
		}
		return s.Out.Flush()
	}
	return s.Out.FlushIfFull()
}

// query runs a string of statements in the simple protocol.
func (s *session) query(kind byte, f *wire.Fields) error {
	if kind == 'F' {
		return unsupported.Protocol.Errorf("a router takes no fast-path function calls; call the function in SQL")
	}
	sql, err := wire.Decode(string(f.CString()), s.Env.Encoding)
	if err = cmp.Or(s.held.message.refusal, f.Err(), err); err != nil {
		return err
	}
	if len(s.statements) > 0 {
		s.dropStatement("")
	}
	if s.closePortal(&s.unnamed); len(sql) > analyze.NoTurn {
		if err := s.awaitTurn(sql); err != nil {
			return err
		}
	}
	statements, err := s.Analyze(sql)
	if err != nil {
		return err
	}
	if len(statements) == 0 {
		if s.Env.Reported["server_version"] < "18" { // from then on, a pipeline with no Sync stays open
			if err := s.endImplicit(); err != nil {
				return err
			}
		}
		s.Out.Message('I', nil)
	}
	s.Clock.NextMessage(len(statements))
	for i, st := range statements {
		if i > 0 && st.Kind != analyze.Commit && st.Kind != analyze.Rollback { // an earlier statement may have changed what names mean
			if st, err = s.AnalyzeAgain(st); err != nil {
				return err
			}
		}
		s.lookout.watch(s.Env.Timeouts.ClientCheck)
		r := state.Request{
			Statement: st, Sent: sql, Simple: true, Alone: len(statements) == 1,
			Query: wire.Query{SQL: st.SQL, Once: true}, Portal: wire.Portal{Describe: true},
		}
		tag, err := s.dispatch(&r)
		if err == nil && i == len(statements)-1 {
			err = s.endImplicit()
		}
		if err != nil {
			return shiftPosition(err, utf8.RuneCountInString(sql[:st.Offset]))
		}
		s.Waited = 0
		s.sendTag(tag)
	}
	return nil
}

func shiftPosition(err error, by int) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Position > 0 {
		shifted := *e
		shifted.Position += int32(by)
		return &shifted
	}
	return err
}

// fail reports an error, which ends an implicit transaction and dooms an explicit one. If the session has been killed,
// that is all that its client will be told, and fatal is true.
func (s *session) fail(err error) (fatal bool) {
	err = cmp.Or(s.Deferral.FillHoles(), err) // a statement that left a hole came earlier
	e := s.Tx.Explain(s.Sequences.ConcealLostIDs(err))
	if e.Code == sqlstate.Retry && errors.Is(s.Tx.Interruption(), state.ErrCanceled) { // it has cut a wait of the router's own short, and must not be run again
		err, e = state.ErrCanceled, s.Tx.Explain(state.ErrCanceled)
	}
	s.CountError(err, e)
	if s.committedEarly {
		e = afterEarlyCommit(e)
	}
	if e.Code == sqlstate.InvalidPassword && e.Routine == "auth_failed" { // the key from the client's login opens no more connections
		s.Doomed = sqlstate.Errorf(e.Code, "terminating connection because the password of user %q has changed", s.Login.User)
	}
	start, committed := s.Out.Mark(), s.Tx.Outcome == txn.Committed
	s.Out.Error(wire.Encoded(e, s.Env.Encoding))
	s.abort()
	return s.Death() != nil && !committed && s.Out.Retract(start)
}

func (s *session) ready() error {
	if s.Parsing, s.Waited = (time.Time{}), 0; s.held.unnamed != nil {
		s.retainUnnamed()
	}
	s.Out.Message('Z', []byte{s.Tx.Status()})
	s.Attempt, s.Tx.Outcome, s.committedEarly = state.Attempt{}, txn.NotApplied, false
	if s.Out.MayHaveHoles { // the hot-row path has met a statement
		s.Deferral.Meet(nil) // or an idle session would keep its last statement in memory
		s.Out.MayHaveHoles = s.Tx.State != state.NoTransaction
	}
	if len(s.Pinned) > 0 {
		s.ReviewPins()
	}
	if s.forgone != 0 {
		s.resumeAfterUpgrade()
	}
	return s.Out.Flush()
}
