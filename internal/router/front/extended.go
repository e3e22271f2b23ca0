package front

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/room"
	"cleave/internal/cross/routine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/deferral"
	"cleave/internal/router/reply"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// The router keeps a client's statements and portals itself. A store hears of one when it is executed or described. But a
// query takes its snapshot at Bind, so one whose Execute does not follow at once is bound in its store.

var extendedHandlers = map[byte]func(*session, *wire.Fields) error{
	'P': (*session).parse, 'B': (*session).bind, 'D': (*session).describe, 'E': (*session).execute, 'C': (*session).closeObject,
}

// statement is a client's prepared statement.
type statement struct {
	analyze.Statement // its Plan is nil if it is empty

	name     string
	text     string
	oids     []uint32          // the client's, and those that a store has since chosen
	reading  state.TimeReading // under which its constants were given, unless its text no longer depends on that
	types    []string          // of its parameters, if PREPARE made it
	analyzer *analyze.Cache    // that made its plan
	source   string            // as the client sent it
	fromSQL  bool
	made     time.Time
	runs     int
	kept     *keptText // once it counts among the router's

	description *state.Description // always there for a named statement that PostgreSQL analyses
	checked     txn.SchemaMark     // the last under which that is known to hold
	promise     *wire.Promise
}

// portal is a statement with its parameters.
type portal struct {
	name        string
	statement   *statement
	query       wire.Query
	message     []byte           // that query points into
	share       *room.Share      // of a long one
	describe    bool             // a Describe waits to go with the Execute
	participant *txn.Participant // where it has run
	tag         string           // once it has run to its end
	savepoint   int              // the number of the transaction's last one, when it was bound
	env         *state.Env       // the session's, then
}

func readParse(f *wire.Fields) *statement {
	return &statement{name: string(f.Name()), text: string(f.CString()), oids: f.OIDs()}
}

func (s *session) parse(f *wire.Fields) error {
	st := readParse(f)
	var err error
	if st.text, err = wire.Decode(st.text, s.Env.Encoding); f.Err() != nil || err != nil {
		return cmp.Or(f.Err(), err)
	}
	if st.name == "" {
		s.dropStatement("")
	} else if err := s.Deferral.FillHoles(); err != nil { // an earlier failure would have skipped this
		return err
	} else if s.statements[st.name] != nil {
		return sqlstate.Errorf(sqlstate.DuplicateStatement, "prepared statement %q already exists", st.name)
	}
	if err := s.plan(st); err != nil {
		return err
	}
	s.Keeper.ForeseeResets(st.Statement, nil)
	if !s.Tx.Queried && !s.isBoundNext(st) {
		if err := s.countAsQuery(st); err != nil {
			return err
		}
	}
	// PostgreSQL reports a bad statement now, and fixes the types of a good one. An unnamed one that is bound at once can do without.
	if next, _, err := s.in.Peek(); state.IsAnalysed(st.Plan) && (st.name != "" || err != nil || next != 'B') {
		if err := s.beginningNothing(func() error { return s.describeStatement(st) }); err != nil {
			return err
		}
	}
	if err := s.keep(st, st.text); err != nil {
		return err
	}
	s.Out.Message('1', nil)
	return nil
}

// keep adds a statement to the session's.
func (s *session) keep(st *statement, source string) error {
	if st.source = source; st.name == "" {
		s.held.unnamed, s.held.message.share = s.held.message.share, nil
	} else if err := s.retain(st); err != nil {
		return err
	} else {
		st.made = time.Now()
	}
	if s.statements[st.name] = st; st.description != nil {
		st.reading = s.Env.Reading
	}
	return nil
}

// beginningNothing asks the stores about a statement, and ends a transaction that only this has begun. Or else the
// statement could not be the first of its own, as a procedure that commits must be.
func (s *session) beginningNothing(ask func() error) error {
	idle := s.Tx.State == state.NoTransaction && len(s.portals) == 0 && s.unnamed.statement == nil
	err := ask()
	if idle && err == nil {
		s.rollback()
	}
	return err
}

// plan brings a statement's analysis up to date with the catalog and the search_path.
func (s *session) plan(st *statement) error {
	var err error
	if s.Tx.View, err = s.Tracker.Current(s.Tx.Context()); err != nil {
		return err
	}
	if st.analyzer != s.Tx.View.Analyzer || st.Plan != nil && !slices.Equal(st.Path, s.Env.Path) {
		if len(st.text) > analyze.NoTurn {
			if err := s.awaitTurn(st.text); err != nil {
				return err
			}
		}
		if err := st.analyze(s.Tx.View.Analyzer, s.Env.Path); err != nil { // it outlasts the transaction's own schema
			return err
		}
	}
	st.Converted = wire.NeedsConverting(st.text, s.Env.Encoding)
	if s.Tx.Failed && st.Plan != nil && !state.EndsFailure(st.Kind) {
		return state.ErrAborted
	}
	return nil
}

func (st *statement) analyze(by *analyze.Cache, path []string) error {
	found, err := by.Get(st.text, path)
	if err != nil {
		return err
	}
	if len(found) > 1 {
		return sqlstate.Errorf(sqlstate.SyntaxError, "cannot insert multiple commands into a prepared statement")
	}
	if st.analyzer = by; len(found) == 1 {
		st.Statement = found[0]
	}
	return nil
}

func (s *session) statement(name []byte) (*statement, error) {
	st := s.statements[string(name)]
	switch {
	case st != nil:
		return st, s.plan(st)
	case len(name) == 0 && s.held.lostUnnamed:
		return nil, errKeptTooMuch
	case len(name) == 0:
		return nil, sqlstate.Errorf(sqlstate.UndefinedStatement, "unnamed prepared statement does not exist")
	}
	return nil, sqlstate.Errorf(sqlstate.UndefinedStatement, "prepared statement %q does not exist", name)
}

func (s *session) bind(f *wire.Fields) error {
	p := &s.unnamed
	if name := string(f.Name()); name != "" {
		if _, declared := s.Cursors[name]; declared {
			if err := s.surveyCursors(); err != nil {
				return err
			}
		}
		if _, declared := s.Cursors[name]; declared || s.portals[name] != nil {
			return errCursorExists(name)
		}
		p = &portal{name: name}
	}
	s.closePortal(p)
	name := p.readArguments(f, s.held.message.share == nil)
	if err := f.Err(); err != nil {
		return err
	}
	st, err := s.statement(name)
	if err == nil && !s.standsAsDescribed(st) {
		err = s.beginningNothing(func() error { return s.revalidate(st) })
	}
	if n := len(p.query.Params); err == nil && (st.Plan == nil || n != max(st.Params, len(st.oids)) || n > len(st.oids) && st.Kind > analyze.Merge) {
		err = s.countArguments(st, n)
	}
	if err != nil {
		return err
	}
	p.use(st)
	p.query.Once = p.query.Once || s.HasOwnSchema()
	if p.savepoint, p.env = s.Tx.LastSavepoint, s.Env; !s.comesNext('E', "", p) && !s.comesNext('D', "P", p) {
		if err := s.bindInStore(p); err != nil {
			return err
		}
	}
	if p.name != "" {
		if s.portals == nil {
			s.portals = map[string]*portal{}
		}
		s.portals[p.name] = p
	}
	if s.held.message.share != nil {
		s.holdFor(p)
	}
	s.Out.Message('2', nil)
	return nil
}

// countArguments checks a Bind, which no store may ever see.
func (s *session) countArguments(st *statement, given int) error {
	if state.IsAnalysed(st.Plan) {
		if err := s.beginningNothing(func() error { return s.describeStatement(st) }); err != nil {
			return err
		}
	}
	if given == len(st.oids) {
		return nil
	}
	return sqlstate.Errorf(sqlstate.ProtocolViolation, "bind message supplies %d parameters, but prepared statement %q requires %d", given, st.name, len(st.oids))
}

// comesNext says whether the client's next message is of a kind, and names a portal after a prefix.
func (s *session) comesNext(kind byte, prefix string, p *portal) bool {
	next, body, err := s.in.Peek()
	end := len(prefix) + len(p.name)
	return err == nil && next == kind && len(body) > end && body[end] == 0 &&
		string(body[:len(prefix)]) == prefix && string(body[len(prefix):end]) == p.name
}

// bindInStore opens a query's portal without running it. At READ COMMITTED, other statements take their snapshots when they run.
func (s *session) bindInStore(p *portal) error {
	st := p.statement
	if p.participant != nil || p.tag != "" {
		return nil
	}
	if st.Plan == nil || st.Kind != analyze.Select || len(st.Writes) > 0 || st.State.SetsLocally || s.spans(st.Statement).function && !onlyLooks(st.Plan) {
		if err := s.countAsQuery(st); err != nil || st.description != nil || st.Plan == nil || st.Kind < analyze.Select || st.Kind > analyze.Merge {
			return err
		}
		return s.describeStatement(st) // it may never run, so nothing else would find its errors
	}
	if err := s.readyPortal(p); err != nil {
		return err
	}
	r := state.Request{Statement: st.Statement, Sent: st.source, Query: p.query, Portal: wire.Portal{Name: p.storeName(), MaxRows: 1, BindOnly: true}}
	_, err := s.dispatch(&r)
	if errors.Is(err, state.ErrParted) {
		return s.countAsQuery(st)
	} else if err == nil {
		p.participant = r.RanAt
	}
	return err
}

// readyPortal comes before a portal's statement may run.
func (s *session) readyPortal(p *portal) error {
	st := p.statement
	if len(st.text) > analyze.NoTurn && p.participant == nil {
		if err := s.awaitTurn(st.text); err != nil {
			return err
		}
	}
	if st.description == nil && st.Params > 0 && routine.MayBeTied(st.Plan) {
		return s.settleTypes(p)
	}
	return nil
}

// onlyLooks says whether a query's functions go by its own snapshot and have no effect, so that a router can run them at the Bind.
func onlyLooks(p *analyze.Plan) bool { return !p.State.Volatile && !p.MayWrite }

// readArguments reads a Bind from after the portal's name, and returns the statement's name. A message that is borrowed must be copied.
func (p *portal) readArguments(f *wire.Fields, borrowed bool) (name []byte) {
	if borrowed {
		f.Rest = append(p.message[:0], f.Rest...)
	}
	p.message = f.Rest
	name = f.Name()
	q := &p.query
	q.ParamFormats, q.Params, q.ResultFormats = f.Formats(q.ParamFormats[:0]), f.Values(q.Params[:0]), f.Formats(q.ResultFormats[:0])
	return name
}

func (p *portal) use(st *statement) {
	p.statement, p.query.SQL, p.query.ParamOIDs, p.query.Promise = st, st.text, st.oids, st.promise
	p.query.Once = !st.mayStayPrepared()
}

// mayStayPrepared says whether a connection may keep the statement for its next use, by any session.
func (st *statement) mayStayPrepared() bool { return st.name != "" && st.keepsNoValues() }

// keepsNoValues says whether its plan would have nothing of one transaction or session.
func (st *statement) keepsNoValues() bool { return st.Plan != nil && !st.Time.Words && !st.State.Folds }

func (s *session) portal(name []byte) *portal {
	if len(name) == 0 && s.unnamed.statement != nil {
		return &s.unnamed
	}
	return s.portals[string(name)]
}

func errObject(message string, object uint32) error {
	return sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid %s message subtype %d", message, object)
}

func (s *session) describe(f *wire.Fields) error {
	object, name := f.Uint(1), f.Name()
	if err := f.Err(); err != nil {
		return err
	} else if object != 'S' && object != 'P' {
		return errObject("DESCRIBE", object)
	}
	if object == 'S' {
		st, err := s.statement(name)
		if err == nil {
			err = s.describeStatement(st)
		}
		if err == nil {
			s.Out.Message('t', st.description.Params)
			st.description.SendRows(&s.Out.Buffer, nil)
		}
		return err
	}
	p := s.portal(name)
	if p == nil {
		return s.describeCursor(string(name))
	}
	if p.participant == nil && s.comesNext('E', "", p) {
		p.describe = true
		return nil
	}
	if err := s.bindInStore(p); err != nil {
		return err
	}
	if err := s.describeStatement(p.statement); err != nil {
		return err
	}
	p.statement.description.SendRows(&s.Out.Buffer, p.query.ResultFormats)
	return nil
}

func (s *session) execute(f *wire.Fields) error {
	name, maxRows := f.Name(), f.Uint(4)
	if err := f.Err(); err != nil {
		return err
	}
	p := s.portal(name)
	if p == nil {
		return s.fetchCursor(string(name), maxRows)
	}
	st := p.statement
	if st.Plan != nil && (st.description == nil && st.Params > 0 || len(st.text) > analyze.NoTurn) {
		if err := s.readyPortal(p); err != nil {
			return err
		}
	}
	r := state.Request{Statement: st.Statement, Sent: st.source, Query: p.query, Portal: wire.Portal{Describe: p.describe, MaxRows: maxRows}}
	p.describe = false
	if st.Plan == nil {
		s.NoRows(&r)
		s.Out.Message('I', nil)
		return nil
	}
	if st.Kind != analyze.CopyIn { // whose data comes first, and makes a Sync ahead of it void
		r.Next, _, _ = s.in.Peek() // the next read reports any error
	}
	early := st.Commits && s.Tx.State == state.NoTransaction && s.onlyFollows('H') // its client waits for it, and sends Sync later
	r.Alone = r.Next == 'S' || st.NoTransaction || st.Commits && s.onlyFollows('S') || early
	if st.name == "" {
		r.Query.Reusable = s.reusable(st, r.Alone && s.Tx.State == state.NoTransaction)
	}
	if r.Commits { // a refusal of its row would come too late
		r.Query.Promise = nil
	}
	if maxRows > 0 {
		r.Portal.Name = p.storeName()
	}
	tag, err := s.runPortal(p, &r)
	if s.Waited = 0; p.share != nil && (p.tag != "" || p.participant != nil) {
		s.dropArguments(p)
	}
	if c := r.Followers; c != nil && c.Settle(err) {
		st.runs++
		s.Tx.Pipelined = s.Tx.State != state.NoTransaction
		return err
	}
	if err == nil && r.Alone && (st.NoTransaction || early) { // PostgreSQL commits the former at once, whatever follows
		err = s.endImplicit()
		s.committedEarly = s.committedEarly || early
	}
	if err == nil {
		st.runs++
		s.sendTag(tag)
	}
	if err == nil && tag != wire.Suspended {
		s.Tx.Pipelined = s.Tx.State != state.NoTransaction
	}
	return err
}

// onlyFollows says whether the client has sent a Sync, or else has stopped at a Flush, with nothing ahead of it that could run or fail.
func (s *session) onlyFollows(last byte) bool {
	for unread := (wire.Fields{Rest: s.in.Unread()}); ; {
		if kind, _ := unread.Message(); kind != 'H' && kind != 'C' || len(unread.Rest) == 0 {
			return kind == last
		}
	}
}

// afterEarlyCommit corrects an error that PostgreSQL would have let undo the end of a procedure, earlier in the pipeline.
func afterEarlyCommit(e *pgconn.PgError) *pgconn.PgError {
	partly := sqlstate.Errorf(sqlstate.OutcomeUnknown, "a statement has failed, and all of the procedure before it in the pipeline has been committed")
	partly.Detail, partly.Hint = e.Error(), "Send Sync after a procedure that commits."
	return partly
}

func (s *session) sendTag(tag string) {
	switch tag {
	case deferral.HoleTag, state.SentTag:
	case wire.Suspended:
		s.Out.Message('s', nil)
	default:
		s.Out.Strings('C', tag)
	}
}

var errRebind = unsupported.Rebind.Errorf(
	"a router reads a write at its Execute, and a setting that decides its meaning has changed since its Bind")

func (s *session) runPortal(p *portal, r *state.Request) (tag string, err error) {
	switch {
	case p.tag != "" && r.Kind == analyze.Select && p.participant == nil: // in a store, MOVE may have taken it back
		return "SELECT 0", nil
	case p.tag != "" && r.Kind != analyze.Select:
		return s.runFinished(p)
	case p.participant != nil:
		more := func() (string, error) {
			return s.executor.Resume(p.participant, wire.Portal{Name: p.storeName(), MaxRows: r.Portal.MaxRows})
		}
		if limit := s.LimitFor(r); limit > 0 {
			defer s.InterruptAfter(limit, &err)()
		}
		if err = s.Deferral.MakeWay(r); err == nil {
			tag, err = s.resume(r, func() (string, error) { return s.goOn(p.participant, r.Statement, more) })
		}
	case p.env != nil && p.env.Scope != s.Env.Scope && state.IsAnalysed(r.Plan):
		return "", errRebind
	default:
		tag, err = s.dispatch(r)
		if r.Portal.Name != "" && p.statement != nil {
			p.participant = r.RanAt
		}
	}
	if err == nil && tag != wire.Suspended && p.statement != nil {
		p.tag = tag
	}
	return tag, err
}

// runFinished has no more rows for a command that returns them, and refuses any other.
func (s *session) runFinished(p *portal) (string, error) {
	if err := s.describeStatement(p.statement); err != nil {
		return "", err
	}
	if p.statement.description.Rows == nil || p.tag == state.SentTag || p.tag == deferral.HoleTag {
		return "", sqlstate.Errorf(sqlstate.NotInState, "portal %q cannot be run", p.name)
	}
	if command := strings.TrimRight(p.tag, "0123456789"); command != p.tag {
		return command + "0", nil
	}
	return p.tag, nil
}

// storeName is the portal's name in a store, where it has one only if it runs with a row limit.
func (p *portal) storeName() string {
	if p.name == "" {
		return "cleave.unnamed"
	}
	return p.name
}

func (s *session) closeObject(f *wire.Fields) error {
	object, name := f.Uint(1), f.Name()
	if err := f.Err(); err != nil {
		return err
	} else if object != 'S' && object != 'P' {
		return errObject("CLOSE", object)
	}
	if object == 'S' {
		s.dropStatement(string(name))
	} else if p := s.portal(name); p != nil {
		s.closePortal(p)
	} else if c, declared := s.Cursors[string(name)]; declared {
		s.closeDeclared(string(name), c.Store)
	}
	s.Out.Message('3', nil)
	return nil
}

// closeDeclared closes a cursor in its store's next pipeline.
func (s *session) closeDeclared(name string, at *store.Store) {
	conn := s.Pinned[at]
	if conn == nil && s.Tx.BegunAt(at) {
		conn = s.Tx.Participant(at).Conn()
	}
	if conn != nil {
		conn.QueueClosePortal(name)
	}
	delete(s.Cursors, name)
	s.DoubtPins()
}

func (s *session) closePortal(p *portal) {
	if p.participant != nil && p.participant.Conn() != nil {
		p.participant.Conn().QueueClosePortal(p.storeName())
	}
	delete(s.portals, p.name)
	p.statement, p.participant, p.tag, p.describe = nil, nil, "", false
	if cap(p.message) > reply.FlushAt || p.share != nil {
		s.dropArguments(p)
	}
	p.query.SQL, p.query.Promise = "", nil
}

// dropPortalsSince follows a rollback to a savepoint.
func (s *session) dropPortalsSince(savepoint int) {
	for _, p := range s.portals {
		if p.savepoint >= savepoint {
			s.closePortal(p)
		}
	}
	if s.unnamed.savepoint >= savepoint {
		s.closePortal(&s.unnamed)
	}
}

// forgetPortals follows the end of a transaction, which has closed them in the stores.
func (s *session) forgetPortals() {
	for len(s.held.portals) > 0 {
		s.dropArguments(s.held.portals[0])
	}
	clear(s.portals)
	s.unnamed.participant = nil
	s.closePortal(&s.unnamed)
}
