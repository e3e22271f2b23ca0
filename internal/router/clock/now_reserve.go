package clock

import (
	"context"
	"slices"
	"time"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// Where the first store has code that reads its own time, a transaction takes that time in case it comes to such code. Most never do, so
// it only reserves a participant there, and does without if the store's lease runs out meanwhile or half of the pool is in use.

// leaseCheck is how soon a wait notices that.
const leaseCheck = 20 * time.Millisecond

// mayReserve is false where a snapshot would come too early, or the session has its own connection.
func (c *Clock) mayReserve(at *store.Store) bool {
	tx := &c.Tx
	return !tx.Alone && !tx.KeepsSnapshot() && c.Pinned[at] == nil && !slices.ContainsFunc(tx.Log, func(l state.Logged) bool { return l.Mode })
}

// mightNeedFirst says whether any transaction is worth a reserve.
func (c *Clock) mightNeedFirst() bool {
	return len(c.Tx.View.Owners) > 1 && c.mayNeedOwnTime() && !c.deferral.Crowded() && c.Pools.Ample(c.Stores.First(), c.Login)
}

// reserve makes a store's time the transaction's, if it can. The last of any queries is NowQuery.
func (c *Clock) reserve(at *store.Store, queries ...wire.Query) {
	if !at.Last().Valid() || c.Tx.Participant(at).Conn() != nil {
		return
	}
	ctx, stop := c.whileLeased(at)
	defer stop()
	began, login, settings, schema := time.Now(), c.Login, c.Settings, c.Tx.View.Catalog.Schema
	lent := make(chan *pool.Conn)
	go func() { // since a change of settings heeds no context
		defer close(lent)
		conn, err := c.Pools.Get(ctx, at, login, settings, pool.Starting)
		if err != nil {
			return
		}
		if conn.UseUnder(schema, settings) == nil {
			select {
			case lent <- conn:
				return
			case <-ctx.Done():
			}
		}
		conn.Release()
	}()
	var conn *pool.Conn
	select {
	case conn = <-lent:
	case <-ctx.Done():
	}
	if conn == nil {
		return
	}
	if c.Defaults.Changed(conn.Defaults) != nil { // which the session must be shielded from before it begins
		conn.Release()
		return
	}
	results, err := conn.Exec(ctx, append([]wire.Query{{SQL: c.Tx.Begin}}, queries...)...)
	if err != nil {
		conn.Release()
		return
	}
	c.from = c.Tx.Participant(at)
	c.Tx.Reserve(c.from, conn, began)
	c.GiveBodiesIn(at, conn.Primary)
	if c.KeepAwake(conn); queries != nil {
		c.now = results[len(queries)].Rows[0][0]
	}
}

// readReserved gives the reserve up if its store does not answer.
func (c *Clock) readReserved() {
	p := c.from
	ctx, stop := c.whileLeased(p.Store)
	defer stop()
	results, err := p.Conn().Exec(ctx, NowQuery)
	if err != nil {
		c.Tx.Drop(p)
		return
	}
	c.KeepAwake(p.Conn())
	c.now = results[0].Rows[0][0]
}

// useReserved comes before a statement counts on a store's having the transaction's time, which a lost reserve would not.
func (c *Clock) useReserved(at *store.Store) (err error) {
	if p := c.from; p != nil && p.Store == at && p.Reserved() {
		_, err = c.Tx.Exec(p)
	}
	return err
}

func (c *Clock) whileLeased(at *store.Store) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(c.Tx.Context())
	var check func()
	check = func() {
		if ctx.Err() == nil && at.Last().Valid() {
			time.AfterFunc(leaseCheck, check)
		} else {
			stop()
		}
	}
	check()
	return ctx, stop
}
