package router

import (
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// notes are what the router's mechanisms know of one participant.
type notes struct {
	settings changes
	notifies bool // it may have sent a notification
	connectionNotes
}

// connectionNotes last only as long as the participant's present connection.
type connectionNotes struct {
	ranAhead      int    // inserts that did not wait for the barrier
	roleWrites    string // what cleave.role_writes gave after its last DDL
	ranOpaque     bool   // it has run a statement whose tables are not all known
	firesLate     bool   // it may have a deferred trigger that must not wait for the commit
	toldTime      bool   // its stored code has the transaction's time
	ownsSequences bool   // its connection has no currval from another transaction
	noted         bool   // it may have one, and has noted it before its last draw
	readBack      bool   // the session has that connection's lastval
}

func (s *sessionState) notes(p *txn.Participant) *notes { return &s.tx.notes[p.Store.Index] }

// borrower is a session as a txn.Session.
type borrower struct{ s *session }

func (b borrower) Borrow(at *store.Store, claim pool.Claim) (conn *pool.Conn, err error) {
	s := b.s
	if conn = s.pinned[at]; conn != nil {
		err = conn.Use(s.settings)
	} else {
		for {
			if conn, err = s.pools.Get(s.tx.Context(), at, s.login, s.settings, claim); err != nil || !s.shuns(conn) {
				break
			}
			conn.Close()
			conn.Release()
		}
		if v := s.tx.View; err == nil && v != nil && v.Catalog != nil {
			err = conn.UseUnder(v.Catalog.Version, s.settings)
		}
	}
	if err != nil {
		return conn, err
	}
	s.giveBodiesIn(at, conn.Primary)
	return conn, s.keepDefaults(conn)
}

func (b borrower) Pinned(at *store.Store) bool { return b.s.pinned[at] != nil }

func (b borrower) CatchUp(p *txn.Participant) {
	for _, l := range b.s.tx.log {
		if l.subscription == nil {
			p.Conn().QueueSilent(&l.query)
		}
	}
}

func (b borrower) Opened(p *txn.Participant) {
	s := b.s
	if s.clock.queueTime(p); s.tx.ChangedSettings {
		p.Conn().Scope, p.Conn().Encoding = s.env.scope, s.env.encoding
	}
}

func (b borrower) Answered(conn *pool.Conn) {
	b.s.noticeTimeout(conn)
	b.s.keepAwake(conn)
}

func (b borrower) Executed(results []wire.Result) { b.s.keys.noteKeys(results) }
func (b borrower) Moving(place view.Place)        { b.s.readyForFlip(place) }
func (b borrower) Settle(p *txn.Participant)      { b.s.keeper.settle(p) }

func (b borrower) Dropped(p *txn.Participant) {
	b.s.notes(p).connectionNotes = connectionNotes{}
	if c := b.s.clock; c.from == p {
		c.from, c.own = nil, false
	}
}
