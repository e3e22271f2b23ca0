package router

import (
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// cursor is where a DECLARE ran.
type cursor struct {
	store    *store.Store
	held     bool
	declared time.Time // when its transaction started
}

func (s *session) declare(r *request) (string, error) {
	if r.alone && !r.Hold {
		return "", outsideBlock("DECLARE CURSOR")
	}
	tag, err := s.run(r)
	if err == nil {
		if s.cursors == nil {
			s.cursors = map[string]cursor{}
		}
		s.cursors[r.Name] = cursor{r.ranAt.store, r.Hold, s.tx.started}
	}
	return tag, err
}

// useCursor handles FETCH, MOVE and CLOSE. A cursor that a function opened is looked for in the part used last.
func (s *session) useCursor(r *request) (string, error) {
	s.pins.changed = s.pins.changed || r.Kind == analyze.CloseCursor
	if r.Name != "" {
		defer s.revealed(nil) // see resume
		p := s.cursorPart(r.Name)
		tag, err := s.runInside(p, r)
		_, err = s.diagnose(s.explainShell(p.store, r, err), []*store.Store{p.store})
		return tag, err
	}
	for at := range s.pinned {
		s.tx.part(at)
	}
	for _, p := range s.tx.parts {
		if _, err := s.exec(p, r.plain()); err != nil {
			return "", err
		}
	}
	clear(s.cursors)
	s.noRows(r)
	return "CLOSE CURSOR ALL", nil
}

func (s *session) cursorPart(name string) *part {
	s.beginImplicit()
	if c, ok := s.cursors[name]; ok {
		return s.tx.part(c.store)
	}
	if s.tx.last != nil {
		return s.tx.last
	}
	return s.tx.part(s.anyStore())
}

func (s *session) describeCursor(name string) error {
	if name == "" {
		return sqlstate.Errorf("34000", `portal "" does not exist`)
	}
	p := s.cursorPart(name)
	if err := s.open(p); err != nil {
		return err
	}
	p.conn.QueueDescribePortal(name)
	s.relay.simple = false
	_, err := s.fly(p, &s.relay)
	return err
}

func (s *session) fetchCursor(name string, maxRows uint32) error {
	if name == "" {
		return sqlstate.Errorf("34000", `portal "" does not exist`)
	}
	tag, err := s.resume(s.cursorPart(name), wire.Portal{Name: name, MaxRows: maxRows})
	if err == nil {
		s.sendTag(tag)
	}
	return err
}
