package front

import (
	"bytes"
	"slices"
	"strings"

	"cleave/internal/pg/unsupported"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// A function finds none of the session's prepared statements, nor its cursors in other stores. It could catch the store's error
// and go on as if there were none, so the router refuses before it runs.

func (s *session) refuseUnseenStatement(r *state.Request) error {
	if len(s.statements) == 0 || !state.RunsQuery(r) {
		return nil
	}
	sought := r.State.Statements
	if r.State.FreeSQL {
		sought = slices.Concat(sought, analyze.QuotedStatements(r.SQL))
		for _, param := range r.Query.Params {
			sought = append(sought, analyze.QuotedStatements(string(param))...)
		}
	}
	for _, start := range sought {
		for name, st := range s.statements {
			if name != "" && (name == start || st.fromSQL && strings.HasPrefix(name, start)) {
				e := unsupported.InFunction.Errorf("a function may use prepared statement %q, which only the router has", name)
				e.Hint = "Send EXECUTE and DEALLOCATE from the client, or give the function the query itself."
				return e
			}
		}
	}
	return nil
}

// refuseUnseenCursor is for the cursors whose names the statement does not give. followCursors has the rest.
func (s *session) refuseUnseenCursor(r *state.Request) error {
	hidesLack := r.State.TakesCursor && r.State.HidesLack || slices.Contains(r.State.CursorNames, "")
	if r.State.CursorNames == nil && !hidesLack || len(s.Cursors) == 0 && !s.UnseenCursors || !state.RunsQuery(r) || r.Kind == analyze.DDL {
		return nil
	}
	home, err := s.surveyIfAway(r)
	if home == nil || err != nil {
		return err
	}
	for name := range s.Cursors {
		hidesLack = hidesLack && !strings.Contains(r.SQL, "'"+name+"'") && !slices.ContainsFunc(r.Query.Params, func(p []byte) bool { return bytes.Equal(p, []byte(name)) })
	}
	for name, c := range s.Cursors {
		if c.Store != home && (hidesLack || slices.Contains(r.State.CursorNames, strings.ToLower(name))) {
			e := unsupported.Cursor.Errorf("a function may use cursor %q, which is in store %s, and it runs in another", name, c.Store.Name)
			e.Hint = "Pass the cursor's name as an argument, and keep the function's tables with the cursor's."
			return e
		}
	}
	return nil
}

// listDecoys comes before a statement.
func (s *session) listDecoys(r *state.Request) error {
	if !r.State.FreeSQL || !state.RunsQuery(r) || r.Kind == analyze.DDL || r.Kind == analyze.CopyIn {
		return nil
	}
	for name, st := range s.statements {
		if st.fromSQL {
			r.Decoys.Statements = append(r.Decoys.Statements, name)
		}
	}
	if r.Commits && r.Alone || len(s.Cursors) == 0 && (!s.UnseenCursors || !r.State.HidesLack) {
		return nil
	}
	if home, err := s.surveyIfAway(r); home == nil || err != nil {
		return err
	}
	for name, c := range s.Cursors {
		if !c.Twice {
			r.Decoys.Cursors = append(r.Decoys.Cursors, name)
		}
	}
	return nil
}

// surveyIfAway returns the store that a statement runs in, if another could have a cursor. The session's cursors are then up to date.
func (s *session) surveyIfAway(r *state.Request) (*store.Store, error) {
	home, err := s.MainHome(r)
	if err != nil || !slices.ContainsFunc(s.cursorHolders(), func(p *txn.Participant) bool { return p.Store != home }) {
		return nil, err
	}
	return home, s.surveyCursors()
}
