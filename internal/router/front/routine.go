package front

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/base/shortcut"
	"cleave/internal/cross/routine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Stored code that uses several stores runs as a series of statements, within the client's one. See internal/cross/routine.

const maxNesting = 200

// apart says whether tables are in several stores, or could be by the time that a statement runs.
func (s *session) apart(tables []*catalog.Relation) bool {
	v := s.Tracker.Latest()
	return tables != nil && len(v.Seeded) > 1 && slices.ContainsFunc(tables, func(table *catalog.Relation) bool {
		place := v.Place(table.Group)
		return place.Peer != "" || place.Store == nil || place.Store != v.Place(tables[0].Group).Store
	})
}

// spans says whether a statement has stored code that no one store can run.
func (s *session) spans(st analyze.Statement) (function, triggers bool) {
	if !routine.MayBeTied(st.Plan) || s.Tx.View == nil || s.Tx.Failed {
		return false, false
	}
	ties := routine.TiesOf(s.Tx.View.Analyzer, st)
	return s.apart(ties.Function), slices.ContainsFunc(ties.Triggers, s.apart) || slices.ContainsFunc(ties.Before, s.apart)
}

// dispatchTied is dispatch for a statement that may have such code. One that a router cannot run is still tried where its tables are.
func (s *session) dispatchTied(r *state.Request) (string, error) {
	if r.Kind == analyze.Execute && s.preparedSpans(r.Name) {
		return s.runWithin(r, func() (string, error) { return s.expandAndDispatch(r) })
	}
	function, triggers := s.spans(r.Statement)
	if !function && !triggers {
		return s.run(r, (*call).choose)
	}
	work, obstacle := s.routineFor(r, function)
	if obstacle == nil {
		return s.runWithin(r, work)
	}
	tag, err := s.run(r, (*call).choose)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == sqlstate.Unsupported && e.Detail == "" {
		explained := *e
		explained.Detail = "A router cannot run its code across stores: " + obstacle.Error() + "."
		return tag, &explained
	}
	return tag, err
}

func (s *session) preparedSpans(name string) bool {
	st := s.statements[name]
	if st == nil || st.Plan == nil {
		return false
	}
	latest, err := s.AnalyzeAgain(st.Statement)
	function, triggers := s.spans(latest)
	return err == nil && (function || triggers)
}

// expandAndDispatch runs an EXECUTE as the statement that it stands for.
func (s *session) expandAndDispatch(r *state.Request) (string, error) {
	expansion := program{admissionStage, beginStage, {Name: "execute", Enter: func(c *call) { c.Err = s.expandExecute(r) }}}
	if _, err := s.run(r, func(*call) program { return expansion }); err != nil {
		return "", err
	}
	return s.dispatch(r)
}

func (s *session) routineFor(r *state.Request, function bool) (work func() (string, error), obstacle error) {
	switch {
	case s.Tx.ChangedSchema:
		return nil, errors.New("the transaction has changed the schema")
	case s.Env.Encoding != "UTF8" || !strings.HasPrefix(s.Env.Reported["DateStyle"], "ISO"):
		return nil, errors.New("that takes client_encoding UTF8 and DateStyle ISO")
	case !state.ParamsFit(r):
		return nil, errors.New("the statement lacks parameters")
	}
	analyzer := s.Tx.View.Analyzer
	if function {
		in, err := routine.Invoked(analyzer, r.Statement)
		if err == nil {
			err = s.mayBeOwner(in.Function())
		}
		return func() (string, error) { return s.invoke(r, in) }, err
	}
	before := slices.ContainsFunc(routine.TiesOf(analyzer, r.Statement).Before, s.apart)
	handed, err := routine.Begun(analyzer, r.Statement, before)
	for i := 0; err == nil && i < len(handed.Handed); i++ {
		err = s.mayBeOwner(handed.Handed[i].Function)
	}
	if before {
		return func() (string, error) { return s.fireAround(r, handed) }, err
	}
	return func() (string, error) {
		r.Statement = handed
		return s.fireAfter(r, "", nil)
	}, err
}

type membership struct{ login, role string }

// mayBeOwner says why the session cannot take the role that a function runs as. Its stores have the last word.
func (s *session) mayBeOwner(f *catalog.Function) error {
	key, known := membership{s.Login.User, f.Definer}, &s.Tx.View.Analyzer.Copies
	if f.Definer == "" || f.Definer == s.Env.Role {
		return nil
	}
	_, may := known.Load(key)
	if may {
		return nil
	}
	db, err := s.Stores.First().Pool(s.Tx.Context())
	if err == nil {
		err = db.QueryRow(s.Tx.Context(), `SELECT pg_has_role($1, $2, `+routine.MayTake+`)`, key.login, key.role).Scan(&may)
	}
	if err == nil && !may {
		return routine.Stranger(f, key.login)
	} else if may {
		known.Store(key, nil)
	}
	return nil
}

// runWithin does work as one statement, whose rows are sent only if all of it succeeds.
func (s *session) runWithin(r *state.Request, work func() (string, error)) (tag string, err error) {
	if s.Tx.Nesting >= maxNesting {
		return "", sqlstate.Errorf(sqlstate.TooComplex, "stack depth limit exceeded")
	}
	if s.Tx.Nesting == 0 {
		if err := s.Deferral.BeginCalls(false); err != nil {
			return "", err
		}
		if !r.Simple {
			s.Clock.NextMessage(1)
		}
		if limit := s.StatementLimit(); limit > 0 {
			defer s.InterruptAfter(limit, &err)()
		}
	}
	if r.Alone = false; !r.EndsPipeline() {
		r.Next = 0
	}
	start, savepoints := s.Out.Mark(), len(s.Tx.Savepoints())
	s.Tx.Nesting++
	err = s.Out.Provided(func() (bool, error) { return false, nil }, func() (_ bool, err error) {
		if tag, err = work(); err == nil && s.Tx.Nesting == 1 {
			err = caller{s, r}.Land()
		}
		return true, err
	})
	if s.Deferral.EndCall(); err != nil {
		s.afloat = nil
	}
	if s.Tx.Nesting--; err != nil {
		s.Out.RetractRows(start)
		s.dropBlocks(savepoints)
		return "", err
	}
	return tag, err
}

// dropBlocks forgets the savepoints of a function that has failed. The rollback that follows takes them away.
func (s *session) dropBlocks(kept int) {
	for at := s.Tx.Savepoints(); len(at) > kept; at = at[:len(at)-1] {
		s.Tx.Log = slices.Delete(s.Tx.Log, at[len(at)-1], at[len(at)-1]+1)
		s.Keys.Enforcer().Release(routine.Savepoint)
	}
}

func (s *session) invoke(r *state.Request, in *routine.Invocation) (string, error) {
	result, err := in.Run(caller{s, r}, r.Query)
	if err == nil {
		err = s.Rewrite(r, result)
	}
	if err != nil {
		return "", err
	}
	return s.run(r, (*call).choose)
}

// caller is a session as a routine.Session, within one of its statements.
type caller struct {
	s     *session
	outer *state.Request
}

// send runs a call now.
func (c caller) send(q wire.Query) (routine.Answer, error) {
	a, _, err := c.sendCounting(q, false)
	return a, err
}

// sendCounting returns too how often a counted call has called cleave.note_row. Those of its triggers are not its own.
func (c caller) sendCounting(q wire.Query, counted bool) (a routine.Answer, stored int, _ error) {
	s := c.s
	defer func(outer int) { s.StoredRows = outer }(s.StoredRows)
	s.StoredRows = 0
	found, err := s.Analyze(q.SQL)
	if err == nil && found[0].Kind == analyze.Savepoint {
		err = s.Deferral.BeginCalls(true)
	} else if err == nil {
		err = s.Tx.RenewRowTypes(nil)
	}
	if err != nil {
		return a, 0, err
	}
	q.Once = q.Once || found[0].Time.Words || found[0].State.Folds || s.HasOwnSchema()
	r := &state.Request{Statement: found[0], Sent: c.outer.Sent, Query: q, Portal: wire.Portal{Describe: true}, Next: 'S', OnlyDeferred: c.Waits(), Counted: counted}
	a, err = c.captured(func() (string, error) { return s.dispatch(r) })
	return a, s.StoredRows, err
}

// captured returns the answer to a statement, of which the client is sent only the notices.
func (c caller) captured(statement func() (string, error)) (a routine.Answer, _ error) {
	s := c.s
	var sent capture
	own := s.Out
	s.Out = reply.Output{To: &sent, HasHoles: own.HasHoles}
	tag, err := statement()
	err = cmp.Or(err, s.Out.Send())
	own.MayHaveHoles = own.MayHaveHoles || s.Out.MayHaveHoles
	s.Out = own
	s.Deferral.EndCall()
	for messages := (wire.Fields{Rest: sent.Bytes()}); len(messages.Rest) > 0; {
		switch kind, body := messages.Message(); kind {
		case 'T':
			a.Columns = wire.Columns(body.Rest)
		case 'D':
			a.Rows = append(a.Rows, body.Values(nil))
		case 'N':
			s.Out.Message(kind, body.Rest)
		}
	}
	if sent.full {
		err = sqlstate.Errorf(sqlstate.TooLarge, "a function that uses several stores has read more than %d MiB", routine.MaxBytes>>20)
	}
	a.Count = pgconn.NewCommandTag(tag).RowsAffected()
	return a, err
}

// capture takes a call's output, up to a limit.
type capture struct {
	bytes.Buffer
	full bool
}

func (c *capture) Write(messages []byte) (int, error) {
	if c.full = c.full || c.Len() > routine.MaxBytes; c.full {
		return len(messages), nil
	}
	return c.Buffer.Write(messages)
}

func (c caller) Evaluate(queries ...wire.Query) ([]*pgconn.Notice, error) {
	s := c.s
	if err := s.Tx.Interruption(); err != nil {
		return nil, err
	}
	var heard notices
	p := s.Tx.Participant(s.NearestStore())
	if err := s.Tx.RenewRowTypes(p.Store); err != nil {
		return nil, err
	}
	if err := s.Tx.BeforeSnapshot(p); err != nil {
		return nil, err
	}
	_, err := s.Tx.ExecAnd(p, nil, &heard, func() {
		heard = nil
		for i := range queries {
			p.Conn().QueueSilent(&queries[i])
		}
	})
	return heard, err
}

func (c caller) Describe(sql string) ([]pgproto3.FieldDescription, error) {
	found, err := c.s.Analyze(sql)
	if err != nil {
		return nil, err
	}
	d, err := c.s.askDescription(&statement{Statement: found[0], text: sql})
	if err != nil {
		return nil, err
	}
	return d.Fields(), nil
}

// notices is a wire.Sink for those alone.
type notices []*pgconn.Notice

func (*notices) Message(byte, []byte) error { return nil }

func (all *notices) Notice(n *pgconn.Notice) { *all = append(*all, n) }

func (c caller) Tell(n *pgconn.Notice) error {
	if err := cmp.Or(c.Land(), c.s.Sequences.KeepDraws()); err != nil { // it may show an id
		return err
	}
	c.s.Out.Notice(n)
	return nil
}

// Catch keeps from a handler all that one PostgreSQL would not have raised, and whatever may have cost the transaction a store.
func (c caller) Catch(err error) *pgconn.PgError {
	s := c.s
	e := s.Tx.Explain(err)
	if s.IsOwnError(err) || s.Tx.Interruption() != nil || slices.ContainsFunc(s.Tx.Participants(), (*txn.Participant).Lost) ||
		slices.Contains([]string{"08", "0A", "40", "53", "57", "58", "XX"}, e.Code[:2]) {
		return nil
	}
	s.Tx.Revealed(nil)
	return e
}

type typeKey struct {
	oid      uint32
	modifier int32
}

func (c caller) TypeName(oid uint32, modifier int32) (name string, err error) {
	s := c.s
	known := &s.Tx.View.Analyzer.Copies
	if name, ok := known.Load(typeKey{oid, modifier}); ok {
		return name.(string), nil //nolint:forcetypeassert // the key has nothing else
	}
	db, err := s.Stores.First().Pool(s.Tx.Context())
	if err == nil {
		err = db.QueryRow(s.Tx.Context(), `SELECT pg_catalog.format_type($1, $2)`, oid, modifier).Scan(&name)
	}
	if err != nil {
		return "", cmp.Or[error](s.Tx.Interruption(), sqlstate.Errorf(sqlstate.Retry, "the first store could not name a type: %v", err))
	}
	known.Store(typeKey{oid, modifier}, name)
	return name, nil
}

func (c caller) Standing() (role string, path []string) { return c.s.Env.Role, c.s.Env.Path }

func (c caller) Takes(which shortcut.Set) bool { return !c.s.Off.Has(which) }
