package router

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// The router sees where a DECLARE runs. Once a function may have opened a cursor, it asks the stores for theirs, but only
// when a statement needs one and more than one store could have it.

var cursorsQuery = wire.Text(`SELECT name, is_holdable FROM pg_catalog.pg_cursors WHERE name OPERATOR(pg_catalog.<>) ''`)

func (s *session) declare(r *request) (string, error) {
	if r.alone && !r.Hold {
		return "", outsideBlock("DECLARE CURSOR")
	}
	if _, known := s.cursors[r.Name]; known || s.unseenCursors { // a rollback to a savepoint may have closed it
		if err := s.surveyCursors(); err != nil {
			return "", err
		}
	}
	if _, known := s.cursors[r.Name]; known || s.portals[r.Name] != nil {
		return "", errCursorExists(r.Name)
	}
	tag, err := s.executor.run(r)
	if err == nil {
		if s.cursors == nil {
			s.cursors = map[string]cursor{}
		}
		s.cursors[r.Name] = cursor{store: r.ranAt.Store, held: r.Hold, declared: s.tx.Started, source: r.Statement}
	}
	return tag, err
}

func errCursorExists(name string) error {
	return sqlstate.Errorf(sqlstate.DuplicateCursor, "cursor %q already exists", name)
}

// cursorHolders returns the participants that could have a cursor.
func (s *session) cursorHolders() []*txn.Participant {
	for at := range s.pinned {
		s.tx.Participant(at)
	}
	return slices.DeleteFunc(slices.Clone(s.tx.Participants()), func(p *txn.Participant) bool { return !p.Begun() && s.pinned[p.Store] == nil })
}

// surveyCursors brings the session's cursors up to date.
func (s *session) surveyCursors() error {
	found := map[string]cursor{}
	for _, p := range s.cursorHolders() {
		if err := s.tx.BeforeSnapshot(p); err != nil {
			return err
		}
		results, err := s.tx.Exec(p, cursorsQuery)
		if err != nil {
			return err
		}
		for _, row := range results[0].Rows {
			name := string(row[0])
			c := s.cursors[name]
			if c.store != p.Store {
				c = cursor{store: p.Store}
			}
			_, c.twice = found[name]
			if c.held = isTrue(row[1]); s.portals[name] == nil || s.portals[name].participant != p {
				found[name] = c
			}
		}
	}
	s.cursors, s.unseenCursors = found, false
	return nil
}

// useCursor handles FETCH, MOVE and CLOSE.
func (s *session) useCursor(r *request) (string, error) {
	closes := r.Kind == analyze.CloseCursor
	if closes {
		s.doubtPins()
	}
	if r.Name == "" {
		return s.closeCursors(r)
	}
	bound := s.portals[r.Name]
	if bound != nil && closes {
		s.closePortal(bound)
		s.noRows(r)
		return "CLOSE CURSOR", nil
	}
	p, source, err := s.findCursor(r.Name)
	if err != nil {
		return "", err
	}
	defer s.tx.Revealed(nil) // see resume
	tag, err := s.goOn(p, source, func() (string, error) { return s.executor.runInside(p, r) })
	if err == nil && closes {
		delete(s.cursors, r.Name)
	} else if err == nil {
		err = s.checkKeysOfCursor(r.Name)
	}
	_, err = s.tx.Diagnose(s.explainPlaceholder(p.Store, r, err), []*store.Store{p.Store}, s.tx.View)
	return tag, err
}

func (s *session) checkKeysOfCursor(name string) error {
	if bound := s.portals[name]; bound != nil {
		name = bound.storeName()
	}
	if err := s.executor.excludeForPortal(name); err != nil {
		return err
	}
	return s.keys.checkKeys()
}

func (s *session) closeCursors(r *request) (string, error) {
	for _, p := range s.cursorHolders() {
		if _, err := s.tx.Exec(p, r.plain()); err != nil {
			return "", err
		}
	}
	clear(s.cursors)
	clear(s.portals)
	s.noRows(r)
	return "CLOSE CURSOR ALL", nil
}

// findCursor returns the participant that has a cursor or portal, or else one that can say that there is none.
func (s *session) findCursor(name string) (p *txn.Participant, source analyze.Statement, err error) {
	if name == "" {
		return nil, source, sqlstate.Errorf(sqlstate.UndefinedCursor, `portal "" does not exist`)
	}
	s.beginImplicit()
	if bound := s.portals[name]; bound != nil {
		if bound.participant == nil {
			return nil, source, sqlstate.Errorf(sqlstate.Unsupported, "a router cannot use portal %q as a cursor; send Execute for it", name)
		}
		return bound.participant, bound.statement.Statement, nil
	}
	holders := s.cursorHolders()
	if s.unseenCursors && len(holders) > 1 {
		if err := s.surveyCursors(); err != nil {
			return nil, source, err
		}
	}
	switch c, known := s.cursors[name]; {
	case c.twice:
		return nil, source, errCursorTwice(name)
	case known:
		return s.tx.Participant(c.store), c.source, nil
	case len(holders) > 0:
		return holders[0], source, nil
	}
	return s.tx.Participant(s.tracker.AnyStore()), source, nil
}

func errCursorTwice(name string) error {
	e := sqlstate.Errorf(sqlstate.Unsupported, "functions in two stores have each opened a cursor named %q", name)
	e.Hint = "Give the refcursor variables names of their own before OPEN, or close one cursor before the next is opened."
	return e
}

// goOn has more run a query that has begun earlier, and follows what that may do to the session.
func (s *session) goOn(p *txn.Participant, source analyze.Statement, more func() (string, error)) (string, error) {
	more = s.sequences.keepingDraws(source.Plan, more)
	if !s.tx.failed && (source.Plan == nil || source.State.Calls || source.Opaque || source.SequenceList) {
		if err := s.refuseOvertaken(p.Store, source.Plan); err != nil {
			return "", err
		}
		if err := s.tx.AwaitBarrier(p, cmp.Or(source.Plan, &analyze.Plan{Opaque: true})); err != nil { // its functions read afresh
			return "", err
		}
		more = s.confirmingRereads(p.Store, source.Plan, more)
	}
	if source.Plan == nil && !s.tx.failed {
		s.sequences.noteFetch(p)
	}
	if source.Plan == nil || source.State.SetsLocally || s.tx.failed {
		return more()
	}
	if s.sequences.noteDraw(p, source.Plan); !source.SessionState {
		return more()
	}
	r := &request{Statement: source, ranAt: p}
	s.keeper.riskSettings(p, r)
	tag, err := more()
	if err != nil {
		return "", err
	}
	return tag, s.executor.followSessionState(r)
}

// followCursors comes before a statement whose functions may use a cursor that they are given, or that lists cursors.
func (s *session) followCursors(r *request) error {
	if (r.Kind == analyze.Update || r.Kind == analyze.Delete) && r.Name != "" { // WHERE CURRENT OF
		p, _, err := s.findCursor(r.Name)
		if err == nil {
			err = s.refuseOvertaken(p.Store, r.Plan)
		}
		if err != nil {
			return err
		}
	}
	if !r.State.TakesCursor && !r.State.ListsCursors || !runsQuery(r) {
		return nil
	}
	if err := s.surveyCursors(); err != nil {
		return err
	}
	s.tx.cursorAt = nil
	for name, c := range s.cursors {
		given := strings.Contains(r.SQL, name) || slices.ContainsFunc(r.query.Params, func(p []byte) bool { return bytes.Equal(p, []byte(name)) })
		if !given && !r.State.ListsCursors {
			continue
		}
		if c.twice {
			return errCursorTwice(name)
		}
		if given {
			if err := s.refuseOvertaken(c.store, c.source.Plan); err != nil {
				return err
			}
		}
		s.tx.cursorAt = cmp.Or(s.tx.cursorAt, c.store)
		if homes, err := s.route(r.Plan, nil); err != nil {
			return err
		} else if len(homes) > 1 || homes[0] != c.store {
			e := sqlstate.Errorf(sqlstate.Unsupported, "cursor %q is in store %s, and the statement that needs it runs in another", name, c.store.Name)
			e.Hint = "FETCH from the client, or keep the statement's tables with the cursor's."
			return e
		}
	}
	return nil
}

func (s *session) describeCursor(name string) error {
	p, _, err := s.findCursor(name)
	if err == nil {
		err = s.tx.Open(p)
	}
	if err != nil {
		return err
	}
	return s.executor.describePortal(p, name)
}

func (s *session) fetchCursor(name string, maxRows uint32) error {
	p, source, err := s.findCursor(name)
	if err != nil {
		return err
	}
	tag, err := s.goOn(p, source, func() (string, error) { return s.executor.resume(p, wire.Portal{Name: name, MaxRows: maxRows}) })
	if err == nil {
		s.sendTag(tag)
	}
	return err
}
