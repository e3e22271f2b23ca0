package router

import (
	"cmp"
	"errors"
	"io"
	"net"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// session speaks the protocol with one client, and hands its statements to the mechanisms that serve them. Other
// goroutines only interrupt its transaction, and send it mail.
type session struct {
	sessionState
	*server

	client    net.Conn // the socket, or TLS over it
	in        *wire.Reader
	mail      mailbox
	lookout   lookout
	cancelKey [4]byte

	statements map[string]*statement
	portals    map[string]*portal
	unnamed    portal
	skipping   bool // after an error in the extended protocol, until Sync

	committedEarly bool // a procedure since the last Sync has been committed to its end

	executor *executor
	parts
	all []part // in the order in which they hear of a transaction's end
}

func newSession(r *server, conn net.Conn) *session {
	s := &session{server: r, client: conn, in: wire.NewReader(conn, startupLimit), statements: map[string]*statement{}}
	own, x, d := &s.sessionState, &executor{}, &deferral{}
	own.start(r.router, borrower{s}, x.sink())
	s.executor, s.deferral = x, d
	s.keeper = newKeeper(own, r.common.settings)
	s.clock = newClock(own, r.common.clock, d)
	s.sequences = newSequences(own, r.common.sequences, x.evaluate, d)
	s.keys = newForeignKeys(own, r.common.prober, x)
	s.ddl = newDDL(own, x, s.keys, s.sequences)
	d.start(own, r.common.hot, x.run, s.keeper, s.clock, s.sequences, s.keys)
	x.start(own, s.parts, s, r.common.joins)
	s.all = []part{s.clock, d, s.sequences, s.keeper, s.keys, s.ddl, x}
	s.lookout.socket, s.lookout.gone = conn, func() { s.kill(errClientGone) }
	s.mail.setDeadline, s.out.To, s.out.HasHoles = conn.SetReadDeadline, s.lookout.writer(conn), d.hasHoles
	return s
}

func (s *session) reader() *wire.Reader { return s.in }

func (s *session) setReadDeadline(t time.Time) error { return s.client.SetReadDeadline(t) }

func (s *session) close() {
	s.lookout.watch(0)
	_ = s.client.Close()
	if s.pid != 0 {
		s.sessions.Delete(s.pid)
		sessionsOpen.Dec()
	}
	s.rollback()
	s.unpinAll()
	s.unlistenAll()
	s.tx.Close()
}

var errShutdown = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection because the router is stopping")

// serve handles messages until the connection must end.
func (s *session) serve() error {
	for midway := false; ; {
		if !s.in.HasMessage() && s.out.Empty() {
			s.lookout.watch(0)
			if err := s.idle(); err != nil {
				return err
			}
		}
		kind, body, err := s.in.Next()
		if !midway { // as in PostgreSQL, a cancel means nothing while the session waits for its client
			s.tx.Rearm()
		}
		// An error would deny a commit whose client has yet to get its ReadyForQuery.
		if err == nil && (s.tx.Outcome != txn.Committed || !endsExecution(kind)) {
			err = cmp.Or(s.death(), s.checkPinned())
		}
		if err == nil {
			s.lookout.watch(s.env.timeouts.clientCheck)
			err = s.handle(kind, body)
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
	f := wire.Fields{Rest: body}
	switch {
	case kind == 'X':
		return io.EOF
	case kind == 'S':
		s.skipping = false
		if err := cmp.Or(s.endImplicit(), s.deferral.fillHoles()); err != nil && s.fail(err) {
			return s.death()
		}
		return s.ready()
	case s.skipping, kind == 'd', kind == 'c', kind == 'f': // the rest of a COPY that has failed
		return nil
	case kind == 'H' || kind == 'Q' && s.deferral.hasHoles():
		if err := s.deferral.fillHoles(); err != nil {
			if s.skipping = true; s.fail(err) {
				return s.death()
			}
		} else if kind == 'Q' {
			return s.handle(kind, body)
		}
		return s.out.Flush()
	case kind == 'Q' || kind == 'F':
		if err := s.query(kind, &f); err != nil && s.fail(err) {
			return s.death()
		}
		return s.ready()
	}
	handler := extendedHandlers[kind]
	if handler == nil {
		return sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid frontend message type %d", kind)
	}
	if !endsExecution(kind) {
		s.attempt, s.tx.Outcome = attempt{}, txn.NotApplied
	}
	if err := handler(s, &f); err != nil {
		if s.skipping = true; s.fail(err) {
			return s.death()
		}
		return s.out.Flush()
	}
	return s.out.FlushIfFull()
}

// query runs a string of statements in the simple protocol.
func (s *session) query(kind byte, f *wire.Fields) error {
	if kind == 'F' {
		return sqlstate.Errorf(sqlstate.Unsupported, "a router takes no fast-path function calls; call the function in SQL")
	}
	sql, err := wire.Decode(string(f.CString()), s.env.encoding)
	if err = cmp.Or(f.Err(), err); err != nil {
		return err
	}
	delete(s.statements, "")
	s.closePortal(&s.unnamed)
	statements, err := s.analyze(sql)
	if err != nil {
		return err
	}
	if len(statements) == 0 {
		if s.env.reported["server_version"] < "18" { // from then on, a pipeline with no Sync stays open
			if err := s.endImplicit(); err != nil {
				return err
			}
		}
		s.out.Message('I', nil)
	}
	for i, st := range statements {
		if i > 0 && st.Kind != analyze.Commit && st.Kind != analyze.Rollback { // an earlier statement may have changed what names mean
			if st, err = s.analyzeAgain(st); err != nil {
				return err
			}
		}
		s.lookout.watch(s.env.timeouts.clientCheck)
		r := request{
			Statement: st, sent: sql, simple: true, alone: len(statements) == 1,
			query: wire.Query{SQL: st.SQL, Once: true}, portal: wire.Portal{Describe: true},
		}
		tag, err := s.dispatch(&r)
		if err == nil && i == len(statements)-1 {
			err = s.endImplicit()
		}
		if err != nil {
			return shiftPosition(err, utf8.RuneCountInString(sql[:st.Offset]))
		}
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
	err = cmp.Or(s.deferral.fillHoles(), err) // a statement that left a hole came earlier
	e := s.tx.Explain(s.sequences.concealLostIDs(err))
	s.countError(err, e)
	if s.committedEarly {
		e = afterEarlyCommit(e)
	}
	if e.Code == sqlstate.InvalidPassword && e.Routine == "auth_failed" { // the key from the client's login opens no more connections
		s.doomed = sqlstate.Errorf(e.Code, "terminating connection because the password of user %q has changed", s.login.User)
	}
	start, committed := s.out.Mark(), s.tx.Outcome == txn.Committed
	s.out.Error(wire.Encoded(e, s.env.encoding))
	s.abort()
	return s.death() != nil && !committed && s.out.Retract(start)
}

func (s *session) ready() error {
	s.out.Message('Z', []byte{s.tx.status()})
	s.attempt, s.tx.Outcome, s.committedEarly = attempt{}, txn.NotApplied, false
	s.reviewPins()
	return s.out.Flush()
}
