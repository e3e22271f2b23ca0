package router

import (
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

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
	return conn, s.keeper.keepDefaults(conn)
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
func (b borrower) Moving(place view.Place)        { b.s.deferral.readyForFlip(place) }
func (b borrower) Settle(p *txn.Participant)      { b.s.keeper.settle(p) }

func (b borrower) Dropped(p *txn.Participant) {
	for _, part := range b.s.all {
		part.dropped(p)
	}
}
