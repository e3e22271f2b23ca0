package front

import (
	"slices"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// borrower is a session as a txn.Session.
type borrower struct{ s *session }

func (b borrower) Borrow(at *store.Store, claim pool.Claim) (conn *pool.Conn, err error) {
	s := b.s
	if conn = s.Pinned[at]; conn != nil {
		err = conn.Use(s.Settings)
	} else {
		conn, err = s.Pools.GetFor(s.Tx.Context(), at, s.Login, s.Settings, claim, s.Tx.GroupUnderWay())
		if v := s.Tx.View; err == nil && v != nil && v.Catalog != nil {
			err = conn.UseUnder(v.Catalog.Schema, s.Settings)
		}
	}
	if err != nil {
		return conn, err
	}
	if !s.Tx.Plain {
		s.GiveBodiesIn(at, conn.Primary)
	}
	return conn, s.Keeper.KeepDefaults(conn)
}

func (b borrower) Pinned(at *store.Store) bool { return b.s.Pinned[at] != nil }

func (b borrower) CatchUp(p *txn.Participant) {
	var missed []wire.Query
	for _, l := range b.s.Tx.Log {
		if l.Query.SQL != "" {
			missed = append(missed, l.Query)
		}
	}
	b.s.Tx.QueueOwed(p, missed)
}

func (b borrower) KeepsLocks(p *txn.Participant) bool { return b.s.PinUnforeseenLocks(p) }

func (b borrower) ModeMayEnd() bool {
	open := b.s.Tx.Savepoints()
	return open != nil && slices.ContainsFunc(b.s.Tx.Log[open[0]:], func(l state.Logged) bool { return l.Mode })
}

func (b borrower) Opened(p *txn.Participant) {
	s := b.s
	if s.Tx.Plain {
		return
	}
	if s.Clock.QueueTime(p); s.Tx.ChangedSettings {
		p.Conn().Scope, p.Conn().Encoding = s.Env.Scope, s.Env.Encoding
	}
}

func (b borrower) Answered(conn *pool.Conn) {
	if s := b.s; s.Tx.Timed || s.Env.Timeouts != (state.Timeouts{}) {
		s.NoticeTimeout(conn)
		s.KeepAwake(conn)
	}
}

func (b borrower) Executed(results []wire.Result) { b.s.Keys.NoteKeys(results) }
func (b borrower) Moving(place view.Place)        { b.s.Deferral.ReadyForFlip(place) }
func (b borrower) Settle(p *txn.Participant)      { b.s.Keeper.Settle(p) }

func (b borrower) Committing(p *txn.Participant) {
	if !b.s.Tx.Plain {
		b.s.Keeper.ForeseeLasting(p)
	}
}

func (b borrower) Dropped(p *txn.Participant) {
	for _, part := range b.s.all {
		part.Dropped(p)
	}
}
