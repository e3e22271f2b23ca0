package front

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/cross/routine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Stored code that uses several stores runs as a series of statements, within the client's one. See internal/cross/routine.

const maxNesting = 200

// apart says whether tables are in several stores. With early, it says so from the start of a move that will part them.
func (s *session) apart(tables []*catalog.Relation, early bool) bool {
	v := s.Tracker.Latest()
	return tables != nil && len(v.Seeded) > 1 && slices.ContainsFunc(tables, func(table *catalog.Relation) bool {
		place := v.Place(table.Group)
		return early && place.Peer != "" || place.Store == nil || place.Store != v.Place(tables[0].Group).Store
	})
}

// spanning is which of a statement's stored code no one store can run.
type spanning struct{ function, after, before bool }

func (which spanning) any() bool { return which != spanning{} }

func (s *session) spans(st analyze.Statement) spanning {
	if !routine.MayBeTied(st.Plan) || s.Tx.View == nil || s.Tx.Failed {
		return spanning{}
	}
	// From the start of a move a router checks the keys across its border. Code that one store ran would go on past a violation.
	ties, early := routine.TiesOf(s.Tx.View.Analyzer, st), st.Notes
	apart := func(tables []*catalog.Relation) bool { return s.apart(tables, early) }
	return spanning{apart(ties.Function), slices.ContainsFunc(ties.Triggers, apart), slices.ContainsFunc(ties.Before, apart)}
}

// settleTypes has PostgreSQL choose the type of a parameter that a statement uses twice. That goes by its first use, which the
// statement's translation may drop or move.
func (s *session) settleTypes(p *portal) error {
	st := p.statement
	if s.Tx.View == nil || len(s.Tx.View.Seeded) < 2 || s.Tx.Failed || len(st.oids) >= st.Params && !slices.Contains(st.oids, 0) {
		return nil
	}
	ties := routine.TiesOf(s.Tx.View.Analyzer, st.Statement)
	if !slices.ContainsFunc(append([][]*catalog.Relation{ties.Function}, ties.Before...), func(tables []*catalog.Relation) bool { return s.apart(tables, true) }) {
		return nil
	}
	tree, err := st.Tree()
	uses, numbers := analyze.Find[*pg.ParamRef](tree), map[int32]bool{}
	for _, use := range uses {
		numbers[use.Number] = true
	}
	if err != nil || len(numbers) == len(uses) {
		return err
	}
	err = s.describeStatement(st)
	p.query.ParamOIDs = st.oids
	return err
}

// dispatchTied is dispatch for a statement that may have such code. One that a router cannot run is still tried where its tables are.
func (s *session) dispatchTied(r *state.Request) (string, error) {
	if r.Kind == analyze.Execute && s.preparedSpans(r.Name) {
		return s.runWithin(r, func() (string, error) { return s.expandAndDispatch(r) })
	}
	which := s.spans(r.Statement)
	if !which.any() {
		planned := r.Statement
		tag, err := s.runTogether(r)
		return tag, s.unlessNowSpans(planned, err)
	}
	work, obstacle := s.routineFor(r, which)
	if obstacle == nil {
		return s.runWithin(r, work)
	}
	tag, err := s.run(r, (*call).choose)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == sqlstate.Unsupported && e.Detail == "" {
		explained := *e
		explained.Detail = "A router cannot run its code across stores: " + obstacle.Error() + "."
		return tag, &explained
	} else if err == nil {
		s.recordHindrance(r.Statement)
	}
	return tag, err
}

// unlessNowSpans takes the outcome of a statement whose code was all in one store. It may have waited while that changed, and is then no longer refused.
func (s *session) unlessNowSpans(planned analyze.Statement, err error) error {
	if sqlstate.Of(err) != sqlstate.Unsupported || s.Tx.Nesting > 0 {
		return err
	}
	if latest, failure := s.AnalyzeAgain(planned); failure == nil && !s.spans(planned).any() && s.spans(latest).any() {
		return errTriggersChanged
	}
	return err
}

func (s *session) preparedSpans(name string) bool {
	st := s.statements[name]
	if st == nil || st.Plan == nil {
		return false
	}
	latest, err := s.AnalyzeAgain(st.Statement)
	return err == nil && s.spans(latest).any()
}

// expandAndDispatch runs an EXECUTE as the statement that it stands for.
func (s *session) expandAndDispatch(r *state.Request) (string, error) {
	expansion := program{admissionStage, beginStage, {Name: "execute", Enter: func(c *call) { c.Err = s.expandExecute(r) }}}
	if _, err := s.run(r, func(*call) program { return expansion }); err != nil {
		return "", err
	}
	return s.dispatch(r)
}

func (s *session) routineFor(r *state.Request, which spanning) (work func() (string, error), obstacle error) {
	if err := s.hindrance(); err != nil {
		return nil, err
	} else if !state.ParamsFit(r) {
		return nil, errors.New("the statement lacks parameters")
	}
	analyzer := s.Tx.View.Analyzer
	if which.function {
		in, err := routine.Invoked(analyzer, r.Statement, r.Query.ParamOIDs)
		if err == nil {
			err = s.mayBeOwner(in.Function())
		}
		return func() (string, error) { return s.invoke(r, in) }, err
	}
	handed, err := routine.Begun(analyzer, r.Statement, which.before)
	if err == nil && s.Keys.Retimed() {
		err = routine.Overtaken(analyzer, handed.Plan, true)
	}
	for i := 0; err == nil && i < len(handed.Handed); i++ {
		err = s.mayBeOwner(handed.Handed[i].Function)
	}
	if which.before {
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
	err := s.askAside(s.NearestStore(), &may, `SELECT pg_has_role($1, $2, `+routine.MayTake+`)`, key.login, key.role)
	if err == nil && !may {
		return routine.Stranger(f, key.login)
	} else if may {
		known.Store(key, nil)
	}
	return nil
}

// askAside asks a store for one value, outside the transaction.
func (s *session) askAside(at *store.Store, value any, sql string, arguments ...any) error {
	ctx, cancel := context.WithTimeout(s.Tx.Context(), store.HoldLimit)
	defer cancel()
	db, err := at.Pool(ctx)
	if err != nil {
		return err
	}
	return db.QueryRow(ctx, sql, arguments...).Scan(value)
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
		s.droppedBlocks = true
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
