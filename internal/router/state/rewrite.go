package state

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// RewriteTree makes a request run what edit makes of its statement, if that reports a change.
func (s *Session) RewriteTree(r *Request, edit func(*pg.Node) (bool, error)) error {
	tree, err := r.Tree()
	if err != nil {
		return err
	}
	if changed, err := edit(tree); !changed || err != nil {
		return err
	}
	q := r.Query
	if q.SQL, err = analyze.Print(tree); err != nil {
		return err
	}
	q.Once = true
	return s.Rewrite(r, q)
}

// Rewrite makes a request run another query.
func (s *Session) Rewrite(r *Request, q wire.Query) error {
	found, err := s.Analyze(q.SQL)
	if err != nil {
		return err
	}
	if len(found) != 1 {
		return unsupported.Syntax.Errorf("the statement is empty")
	}
	if q.Promise != nil && !r.State.Facts { // the statistics of other stores have other types
		q.Promise = &wire.Promise{SQL: q.SQL, Fields: q.Promise.Fields}
	}
	r.Statement, r.Query, r.Rewritten = found[0], q, true
	return nil
}

// Parameterized returns a request's query with its literals turned into parameters, so that its text is the same
// every time. It fails if the client's parameters do not fit the statement, which a store will then say.
func Parameterized(r *Request) (q wire.Query, ok bool) {
	q = r.Query
	if ok = ParamsFit(r); !ok || len(q.Params) > r.Params { // the literals' numbers are taken
		return q, ok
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

// ParamsFit says whether the client has sent the parameters that its statement takes.
func ParamsFit(r *Request) bool {
	q := &r.Query
	return len(q.Params) >= r.Params && len(q.ParamOIDs) <= len(q.Params) && (len(q.ParamFormats) <= 1 || len(q.ParamFormats) == len(q.Params)) &&
		(len(q.Params) == r.Params || len(q.Params) == len(q.ParamOIDs))
}
