package router

import (
	"slices"

	"cleave/internal/pg/wire"
)

// A deferred update whose client can wait for the real result leaves a hole in the session's output, and nothing is sent
// while there is one. If a deferred statement fails before the client has been sent its answer, the output is cut there.
// So the client sees what PostgreSQL would have sent: the error, and nothing of the later statements.

// holeTag stands for the tag of a statement that has left a hole.
const holeTag = "\x00hole"

func isHole(item *deferred) bool { return item.hole }

func (s *session) hasHoles() bool { return s.tx.deferral.has(isHole) }

// fillHoles makes the session's output whole, for a client that is about to wait for it.
func (s *session) fillHoles() error {
	if !s.hasHoles() {
		return nil
	}
	err := s.turnHolder(errReturns)
	s.cutAtHole()
	return err
}

func (s *session) fillHole(item *deferred, rows [][][]byte, tag string) {
	var messages wire.Buffer
	for _, row := range rows {
		messages.Row(row)
	}
	messages.Strings('C', tag)
	s.out.Insert(item.mark, messages)
	item.hole, item.tag = false, tag
	items := s.tx.deferral.items
	for _, later := range items[slices.Index(items, item)+1:] {
		later.mark.Shift(messages)
	}
}

// retract takes back a statement's answer with all that follows, unless the client has been sent it.
func (s *session) retract(item *deferred) bool {
	if len(s.tx.savepoints()) > 0 && !item.hole || !s.out.Retract(item.mark) {
		return false
	}
	d := &s.tx.deferral
	s.outputCut, d.items = true, d.items[:slices.Index(d.items, item)]
	return true
}

func (s *session) cutAtHole() {
	if i := slices.IndexFunc(s.tx.deferral.items, isHole); i >= 0 {
		s.retract(s.tx.deferral.items[i])
	}
}
