package router

import (
	"cleave/internal/analyze"
	"cleave/internal/sqlstate"
	"cleave/internal/wire"
)

// adapt rewrites a statement that asks for what the session has and a pooled connection lacks.
func (s *session) adapt(r *request) error {
	if executes(r.Plan) {
		if err := s.expandExecute(r); err != nil {
			return err
		}
	}
	if r.LastValue && r.Kind != analyze.DDL && r.Kind != analyze.Prepare {
		if err := s.supplySequences(r); err != nil {
			return err
		}
	}
	if err := s.replan(r); err != nil {
		return err
	}
	return s.shareTime(r)
}

// rewrite makes a request run another query.
func (s *session) rewrite(r *request, q wire.Query) error {
	found, err := s.analyze(q.SQL)
	if err != nil {
		return err
	}
	if len(found) != 1 {
		return sqlstate.Errorf(sqlstate.Unsupported, "the statement is empty")
	}
	r.Statement, r.query, r.rewritten = found[0], q, true
	return nil
}

// parameterized returns a request's query with its literals turned into parameters, so that its text is the same
// every time. It fails if the client's parameters do not fit the statement, which a store will then say.
func parameterized(r *request) (q wire.Query, ok bool) {
	q = r.query
	if len(q.Params) < r.Params || len(q.ParamOIDs) > len(q.Params) || len(q.ParamFormats) > 1 && len(q.ParamFormats) != len(q.Params) {
		return q, false
	}
	if len(q.Params) > r.Params { // the literals' numbers are taken
		return q, len(q.Params) == len(q.ParamOIDs)
	}
	sql, literals := r.Parameterized()
	if len(literals) > 0 {
		q = q.Extensible(len(literals))
		q.SQL = sql
		for _, l := range literals {
			q.Append([]byte(l.Text), l.OID, 0)
		}
	}
	return q, true
}
