package front

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"cleave/internal/base/room"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// A long message stays in its socket until there is room for it and for its copies. It keeps that room while its statement waits in a store,
// perhaps for a lock of a session that wants room. By then it has dropped a copy, so an annex takes it out of the others' way.
// If that is full too, the wait of a session that holds anything has a limit.

const (
	longMessage = 128 << 10

	textCopies, valueCopies = 4, 2

	roomPatience = 10 * time.Second
	annex        = 256 << 20

	// Prepared statements stay for as long as their clients like, so there is no waiting for them. A session may always keep ownKept bytes.
	maxKept, ownKept = 256 << 20, 4 << 20
	statementBytes   = 512
)

var (
	errNoRoom      = sqlstate.Errorf(sqlstate.OutOfMemory, "the router has no room for so long a message, since other long statements have not ended in %v", roomPatience)
	errKeptTooMuch = sqlstate.Errorf(sqlstate.OutOfMemory, "prepared statements have filled the router's %d MiB for them; close those that are no longer used", maxKept>>20)
)

// memory is what a router's sessions share. A statement's text keeps its room while its values wait, so they must not have the same.
type memory struct {
	texts, values room.Rooms

	mu        sync.Mutex
	kept      map[string]*keptText
	keptBytes int
}

func newMemory() memory {
	rooms := func(largest int64) room.Rooms {
		return room.Rooms{
			{UpTo: 2 << 20, Size: 48 << 20, Annex: annex / 2, Patience: roomPatience},
			{UpTo: 16 << 20, Size: 80 << 20, Annex: annex, Patience: roomPatience},
			{Size: largest, Annex: annex, Patience: roomPatience},
		}
	}
	return memory{texts: rooms(128 << 20), values: rooms(384 << 20), kept: map[string]*keptText{}}
}

// keptText counts once for all the statements that have it, since they share their plan.
type keptText struct {
	text          string
	weight, users int
}

// holdings are what a session has of that.
type holdings struct {
	room.Holder
	message     messageHold
	unnamed     *room.Share // of the unnamed statement, until the next ReadyForQuery
	lostUnnamed bool        // it could not be kept beyond that
	portals     []*portal   // those with a share
	kept        int
}

// messageHold lasts until the present message has been handled.
type messageHold struct {
	share   *room.Share
	turn    *func() // ends it
	refusal error   // the message has been dropped for this
}

// readLong returns the body of a message that begins with start, or only that if it has no use for more. Its error ends the session.
func (s *session) readLong(kind byte, start []byte) ([]byte, error) {
	start, size := slices.Clone(start), int64(s.in.Open())
	rooms, bytes, unnamed := s.memory.texts, textCopies*size, start[0] == 0
	switch {
	case s.skipping || kind != 'Q' && kind != 'P' && kind != 'B':
		return start, nil
	case kind == 'B':
		if rooms, bytes = s.memory.values, valueCopies*size; unnamed {
			s.closePortal(&s.unnamed)
		}
	case kind == 'Q' || unnamed:
		s.dropStatement("")
	}
	s.held.Awaited = s.Tx.Connected() || s.Deferral.Any() || len(s.Pinned) > 0 || len(s.held.portals) > 0 || s.held.unnamed != nil && kind != 'B'
	m := &s.held.message
	m.refusal = s.awaitMemory(func() (err error) {
		if m.share, err = rooms.For(bytes).Take(s.Tx.Context(), bytes, &s.held.Holder); errors.Is(err, room.ErrStuck) {
			return errNoRoom
		}
		return err
	})
	if m.refusal != nil {
		s.Attempt, s.Tx.Outcome = state.Attempt{}, txn.NotApplied
		return start, nil
	}
	return s.readWhole()
}

// readWhole counts the wait for the rest of a message as idleness, as PostgreSQL does.
func (s *session) readWhole() ([]byte, error) {
	limit, cause := s.Env.Timeouts.Idle, state.ErrIdleSession
	if s.Tx.State != state.NoTransaction {
		limit, cause = state.Soonest(s.Env.Timeouts.IdleInTransaction, s.TimeLeft()), state.ErrIdleTransaction
		if limit != s.Env.Timeouts.IdleInTransaction {
			cause = state.ErrLongTransaction
		}
	}
	if limit > 0 {
		_ = s.client.SetReadDeadline(time.Now().Add(limit))
		defer s.client.SetReadDeadline(time.Time{}) //nolint:errcheck // the next read reports any error
	}
	s.Tx.AwaitsClient()
	body, err := s.in.Whole()
	if s.Tx.HeardClient(); errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, cause
	}
	return body, err
}

// awaitMemory counts a wait toward the statement's timeout.
func (s *session) awaitMemory(wait func() error) (err error) {
	began := time.Now()
	if limit := s.StatementLimit(); limit > 0 {
		defer s.InterruptAfter(limit, &err)()
	}
	s.lookout.watch(s.Env.Timeouts.ClientCheck)
	err = wait()
	s.Waited += time.Since(began)
	return err
}

// awaitTurn comes before a long text may be parsed.
func (s *session) awaitTurn(sql string) error {
	if s.held.message.turn != nil {
		return nil
	}
	return s.awaitMemory(func() error {
		end, err := analyze.AwaitTurn(s.Tx.Context(), sql, &s.held.Busy)
		if err == nil {
			s.held.message.turn = &end
		}
		return err
	})
}

func (s *session) releaseMessage() {
	if m := s.held.message; m.turn != nil {
		(*m.turn)()
	}
	s.held.message.share.Release()
	s.held.message, s.fields = messageHold{}, wire.Fields{}
}

// holdFor gives the present message's room to a portal.
func (s *session) holdFor(p *portal) {
	if p.share, s.held.message.share = s.held.message.share, nil; p.participant != nil {
		s.dropArguments(p)
	} else {
		s.held.portals = append(s.held.portals, p)
	}
}

// dropArguments is for a portal that is closed, or whose store has them.
func (s *session) dropArguments(p *portal) {
	p.share.Release()
	p.share, p.message, p.query.Params = nil, nil, nil
	s.held.portals = slices.DeleteFunc(s.held.portals, func(other *portal) bool { return other == p })
}

func (st *statement) ownBytes() int { return statementBytes + len(st.source) - len(st.kept.text) }

// retain counts a statement among the router's, unless that has too many.
func (s *session) retain(st *statement) error {
	m, weight := &s.memory, 2*len(st.text) // with a rewrite
	if st.Plan != nil {
		weight += st.Weight()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	kept := m.kept[st.text]
	if kept == nil {
		kept = &keptText{text: st.text, weight: weight}
	}
	st.kept, weight = kept, kept.weight
	more := st.ownBytes()
	if kept.users == 0 {
		more += weight
	}
	if s.held.kept+weight > ownKept && m.keptBytes+more > maxKept {
		st.kept = nil
		return errKeptTooMuch
	}
	if st.source == st.text { // so that it has no copy of its own
		st.source = kept.text
	}
	if st.SQL == st.text {
		st.SQL = kept.text
	}
	if st.promise != nil {
		st.promise.SQL = kept.text
	}
	st.text, m.kept[kept.text] = kept.text, kept
	kept.users, m.keptBytes, s.held.kept = kept.users+1, m.keptBytes+more, s.held.kept+weight
	return nil
}

// retainUnnamed takes a long unnamed statement out of its room, since its client may now be idle for good. Few use it again.
func (s *session) retainUnnamed() {
	if s.retain(s.statements[""]) != nil {
		s.dropStatement("")
		s.held.lostUnnamed = true
	}
	s.held.unnamed.Release()
	s.held.unnamed = nil
}

func (s *session) dropStatement(name string) {
	st := s.statements[name]
	if delete(s.statements, name); name == "" {
		if s.held.lostUnnamed = false; s.held.unnamed != nil {
			s.held.unnamed.Release()
			s.held.unnamed = nil
		}
	}
	if st == nil || st.kept == nil {
		return
	}
	m, kept := &s.memory, st.kept
	m.mu.Lock()
	defer m.mu.Unlock()
	m.keptBytes, s.held.kept, st.kept = m.keptBytes-st.ownBytes(), s.held.kept-kept.weight, nil
	if kept.users--; kept.users == 0 {
		m.keptBytes -= kept.weight
		delete(m.kept, kept.text)
	}
}

// releaseAll follows the session's last rollback.
func (s *session) releaseAll() {
	s.releaseMessage()
	for name := range s.statements {
		s.dropStatement(name)
	}
}
