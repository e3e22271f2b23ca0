package txn

import (
	"context"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A store's time is that at which it hears of BEGIN. A participant is reserved if its store has heard that, and nothing else of
// the transaction. It counts as not begun until it is opened, so nothing waits for that store or fails with it.

// Reserve gives a participant a connection on which the transaction's BEGIN has run.
func (tx *Tx) Reserve(p *Participant, conn *pool.Conn, began time.Time) {
	p.conn, p.progress = conn, progress{reserved: true, began: began, heard: heardOf{tx.View, p.Store.Last()}, opened: 1, stamp: conn.Stamp, owed: p.owed}
}

// Reserved says whether it still is.
func (p *Participant) Reserved() bool { return p.reserved }

// endReserve rolls back, and waits for that only if the session keeps the connection.
func (tx *Tx) endReserve(p *Participant) {
	conn := p.conn
	if tx.ChangedSettings {
		tx.session.Settle(p)
	}
	p.conn, p.progress = nil, progress{}
	tx.session.Dropped(p)
	if conn.Pinned() {
		tx.rollBack(conn)
	} else {
		tx.rollBackAside(conn)
	}
}

func (tx *Tx) rollBack(conn *pool.Conn) {
	ctx, cancel := context.WithTimeout(tx.cluster.life, store.HoldLimit)
	defer cancel()
	_, _ = conn.Exec(ctx, rollbackQuery) // a connection that fails this is closed
}

// rollBackAside starts to give back a connection that no participant has.
func (tx *Tx) rollBackAside(conn *pool.Conn) {
	contain.Go(func() {
		defer tx.GiveBack(conn) // which closes one that is still in its transaction
		tx.rollBack(conn)
	})
}
