package front

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// The router sees where a DECLARE runs. Once a function may have opened a cursor, it asks the stores for theirs, but only
// when a statement needs one and more than one store could have it.

var cursorsQuery = wire.Text(`SELECT name, is_holdable FROM pg_catalog.pg_cursors WHERE name OPERATOR(pg_catalog.<>) ''`)

func (s *session) declare(r *state.Request) (string, error) {
	if _, known := s.Cursors[r.Name]; known || s.UnseenCursors { // a rollback to a savepoint may have closed it
		if err := s.surveyCursors(); err != nil {
			return "", err
		}
	}
	if _, known := s.Cursors[r.Name]; known || s.portals[r.Name] != nil {
		return "", errCursorExists(r.Name)
	}
	tag, err := s.executor.Try(r)
	if err == nil {
		if s.Cursors == nil {
			s.Cursors = map[string]state.Cursor{}
		}
		elsewhere := func(rel *catalog.Relation) bool { return s.Tx.View.Place(rel.Group).Store != r.RanAt.Store }
		s.Cursors[r.Name] = state.Cursor{
			Store: r.RanAt.Store, Held: r.Hold, Binary: isBinary(r), Declared: s.Tx.Started, Source: r.Statement,
			Fetched: slices.ContainsFunc(r.Reads, elsewhere), LoggedAt: len(s.Tx.Log), Role: s.Env.Role, Origins: r.Origins,
		}
	}
	return tag, err
}

func isBinary(declare *state.Request) bool {
	const option = 1          // CURSOR_OPT_BINARY
	tree, _ := declare.Tree() // it has been parsed before
	return tree.GetDeclareCursorStmt().GetOptions()&option != 0
}

func errCursorExists(name string) error {
	return sqlstate.Errorf(sqlstate.DuplicateCursor, "cursor %q already exists", name)
}

// cursorHolders returns the participants that could have a cursor.
func (s *session) cursorHolders() []*txn.Participant {
	for at := range s.Pinned {
		s.Tx.Participant(at)
	}
	return slices.DeleteFunc(slices.Clone(s.Tx.Participants()), func(p *txn.Participant) bool { return !p.Begun() && s.Pinned[p.Store] == nil })
}

// surveyCursors brings the session's cursors up to date.
func (s *session) surveyCursors() error {
	s.BeginImplicit()
	found := map[string]state.Cursor{}
	for _, p := range s.cursorHolders() {
		if err := s.Tx.BeforeSnapshot(p); err != nil {
			return err
		}
		results, err := s.Tx.Exec(p, cursorsQuery)
		if err != nil {
			return err
		}
		for _, row := range results[0].Rows {
			name := string(row[0])
			c := s.Cursors[name]
			if c.Store != p.Store {
				c = state.Cursor{Store: p.Store}
			}
			_, c.Twice = found[name]
			if c.Held = state.IsTrue(row[1]); s.portals[name] == nil || s.portals[name].participant != p {
				found[name] = c
			}
		}
	}
	s.Cursors, s.UnseenCursors = found, false
	return nil
}

// useCursor handles FETCH, MOVE and CLOSE.
func (s *session) useCursor(r *state.Request) (string, error) {
	closes := r.Kind == analyze.CloseCursor
	if closes {
		s.DoubtPins()
	}
	if r.Name == "" {
		return s.closeCursors(r)
	}
	bound := s.portals[r.Name]
	if bound != nil && closes {
		s.closePortal(bound)
		s.NoRows(r)
		return "CLOSE CURSOR", nil
	}
	p, source, err := s.findCursor(r.Name)
	if err == nil && !closes {
		err = s.BeginReading(r.Name)
	}
	if err != nil {
		return "", err
	}
	if r.Simple && s.Cursors[r.Name].Binary { // a Bind overrides the cursor's format
		r.Query.ResultFormats = []int16{1}
	}
	r.Query.Origins = s.Cursors[r.Name].Origins
	defer s.Tx.Revealed(nil) // see resume
	tag, err := s.goOn(p, source, func() (string, error) { return s.executor.RunInside(p, r) })
	if err == nil && closes {
		delete(s.Cursors, r.Name)
	} else if err == nil {
		err = s.checkKeysOfCursor(r.Name)
	}
	_, err = s.Tx.Diagnose(s.ExplainPlaceholder(p.Store, r, err), []*store.Store{p.Store}, s.Tx.View)
	return tag, err
}

func (s *session) checkKeysOfCursor(name string) error {
	if bound := s.portals[name]; bound != nil {
		name = bound.storeName()
	}
	if err := s.executor.ExcludeForPortal(name); err != nil {
		return err
	}
	return s.Keys.CheckKeys()
}

func (s *session) closeCursors(r *state.Request) (string, error) {
	for _, p := range s.cursorHolders() {
		if _, err := s.Tx.Exec(p, r.Plain()); err != nil {
			return "", err
		}
	}
	clear(s.Cursors)
	clear(s.portals)
	s.NoRows(r)
	return "CLOSE CURSOR ALL", nil
}

// findCursor returns the participant that has a cursor or portal, or else one that can say that there is none.
func (s *session) findCursor(name string) (p *txn.Participant, source analyze.Statement, err error) {
	if name == "" {
		return nil, source, sqlstate.Errorf(sqlstate.UndefinedCursor, `portal "" does not exist`)
	}
	s.BeginImplicit()
	if bound := s.portals[name]; bound != nil {
		if bound.participant == nil {
			return nil, source, unsupported.Cursor.Errorf("a router cannot use portal %q as a cursor; send Execute for it", name)
		}
		return bound.participant, bound.statement.Statement, nil
	}
	holders := s.cursorHolders()
	if s.UnseenCursors && len(holders) > 1 {
		if err := s.surveyCursors(); err != nil {
			return nil, source, err
		}
	}
	switch c, known := s.Cursors[name]; {
	case c.Twice:
		return nil, source, errCursorTwice(name)
	case known:
		return s.Tx.Participant(c.Store), c.Source, nil
	case len(holders) > 0:
		return holders[0], source, nil
	}
	return s.Tx.Participant(s.Tracker.AnyStore()), source, nil
}

func errCursorTwice(name string) error {
	e := unsupported.Cursor.Errorf("functions in two stores have each opened a cursor named %q", name)
	e.Hint = "Give the refcursor variables names of their own before OPEN, or close one cursor before the next is opened."
	return e
}

// goOn has more run a query that has begun earlier, and follows what that may do to the session.
func (s *session) goOn(p *txn.Participant, source analyze.Statement, more func() (string, error)) (string, error) {
	more = s.Sequences.KeepingDraws(source.Plan, more)
	if !s.Tx.Failed && (source.Plan == nil || source.State.Calls || source.Opaque || source.SequenceList || source.SequenceScan) {
		if err := s.RefuseOvertaken(p.Store, source.Plan); err != nil {
			return "", err
		}
		if err := s.Tx.AwaitBarrier(p, cmp.Or(source.Plan, &analyze.Plan{Opaque: true})); err != nil { // its functions read afresh
			return "", err
		}
	}
	more = s.ConfirmingFetch(p.Store, source.Plan, more)
	if source.Plan == nil && !s.Tx.Failed {
		s.Sequences.NoteFetch(p)
	}
	if source.Plan == nil || source.State.SetsLocally || s.Tx.Failed {
		return more()
	}
	if s.Sequences.NoteDraw(p, source.Plan); !source.SessionState {
		return more()
	}
	r := &state.Request{Statement: source, RanAt: p}
	s.Keeper.RiskSettings(p, r)
	tag, err := more()
	if err != nil {
		return "", err
	}
	return tag, s.executor.FollowSessionState(r)
}

// followCursors comes before a statement whose functions may use a cursor that they are given, or that lists cursors.
func (s *session) followCursors(r *state.Request) error {
	if (r.Kind == analyze.Update || r.Kind == analyze.Delete) && r.Name != "" { // WHERE CURRENT OF
		p, _, err := s.findCursor(r.Name)
		if err == nil {
			err = s.RefuseOvertaken(p.Store, r.Plan)
		}
		if err != nil {
			return err
		}
	}
	if !r.State.TakesCursor && !r.State.ListsCursors || !state.RunsQuery(r) {
		return nil
	}
	if err := s.surveyCursors(); err != nil {
		return err
	}
	s.Tx.CursorAt = nil
	for name, c := range s.Cursors {
		given := strings.Contains(r.SQL, name) || slices.ContainsFunc(r.Query.Params, func(p []byte) bool { return bytes.Equal(p, []byte(name)) })
		if !given && !r.State.ListsCursors {
			continue
		}
		if c.Twice {
			return errCursorTwice(name)
		}
		if given {
			if err := s.RefuseOvertaken(c.Store, c.Source.Plan); err != nil {
				return err
			}
		}
		s.Tx.CursorAt = cmp.Or(s.Tx.CursorAt, c.Store)
		if homes, err := s.Route(r.Plan, nil); err != nil {
			return err
		} else if len(homes) > 1 || homes[0] != c.Store {
			e := unsupported.Cursor.Errorf("cursor %q is in store %s, and the statement that needs it runs in another", name, c.Store.Name)
			e.Hint = "FETCH from the client, or keep the statement's tables with the cursor's."
			return e
		}
	}
	return nil
}

func (s *session) describeCursor(name string) error {
	p, _, err := s.findCursor(name)
	if err == nil {
		err = s.Tx.Open(p)
	}
	if err != nil {
		return err
	}
	return s.executor.DescribePortal(p, name)
}

func (s *session) fetchCursor(name string, maxRows uint32) error {
	if err := s.Deferral.MakeWay(&state.Request{Statement: analyze.Statement{Plan: &analyze.Plan{Kind: analyze.Fetch}}}); err != nil {
		return err
	}
	p, source, err := s.findCursor(name)
	if err != nil {
		return err
	}
	tag, err := s.goOn(p, source, func() (string, error) { return s.executor.Resume(p, wire.Portal{Name: name, MaxRows: maxRows}) })
	if err == nil {
		s.sendTag(tag)
	}
	return err
}
