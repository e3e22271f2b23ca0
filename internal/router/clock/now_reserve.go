package clock

import (
	"context"
	"slices"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// Where a store has code that reads its own time, a transaction takes that time in case it comes to such code. Most never do, so
// it only reserves a participant there, and does without if the store's lease runs out meanwhile or it has no connections to spare.

// leaseCheck is how soon a wait notices that.
const leaseCheck = 20 * time.Millisecond

// foreseen returns the stores that have such code, beginning with the first. Only its time is taken before the need, since far less code has that elsewhere.
func (c *Clock) foreseen() (stores []*store.Store) {
	v, first := c.Tx.View, c.Stores.First()
	for _, at := range v.Owners {
		if at != first && v.Analyzer.UnsharedOn(func(table *catalog.Relation) bool { return v.Place(table.Group).Store == at }) {
			stores = append(stores, at)
		}
	}
	if c.mayNeedOwnTime() || v.Analyzer.KeywordOn(c.mayBeInFirst, true) {
		return slices.Insert(stores, 0, first)
	}
	return stores
}

// mayReserve is false where the session has its own connection, or has a snapshot waiting.
func (c *Clock) mayReserve(at *store.Store) bool {
	return !c.Tx.Alone && c.Pinned[at] == nil && !c.Tx.SharesCut()
}

// mayAskTime is false where a reserve's snapshot would come too early.
func (c *Clock) mayAskTime() bool {
	return !c.Tx.KeepsSnapshot() && !slices.ContainsFunc(c.Tx.Log, func(l state.Logged) bool { return l.Mode })
}

// reserveAll keeps it open to the transaction to take any of those stores' time.
func (c *Clock) reserveAll(stores []*store.Store) {
	for _, at := range stores {
		if c.mayReserve(at) {
			c.reserve(at)
		} else if !c.Tx.Alone {
			c.beginAhead(at, true)
		}
	}
}

// takeReserved makes a store's time the transaction's, if it can.
func (c *Clock) takeReserved(at *store.Store) {
	if c.reserve(at, NowQuery); c.Tx.Participant(at).Reserved() {
		c.from = c.Tx.Participant(at)
	}
}

// isUp first takes back a lease that the router has given up for want of use.
func (c *Clock) isUp(at *store.Store) bool {
	for !at.Want().Valid() && at.Resting() && c.Tx.Interruption() == nil {
		time.Sleep(time.Millisecond)
	}
	return at.Last().Valid()
}

// reserve does nothing if it cannot. The last of any queries is NowQuery.
func (c *Clock) reserve(at *store.Store, queries ...wire.Query) {
	if c.missed(at) || !c.isUp(at) || !c.Pools.CanHold(at, c.Login) || c.Tx.Participant(at).Conn() != nil {
		return
	}
	ctx, stop := c.whileLeased(at)
	defer stop()
	began, login, settings, schema := time.Now(), c.Login, c.Settings, c.Tx.View.Catalog.Schema
	lent := make(chan *pool.Conn)
	contain.Go(func() { // since a change of settings heeds no context
		defer close(lent)
		conn, err := c.Pools.Get(ctx, at, login, settings, pool.Holding)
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
	})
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
	results, err := conn.Exec(ctx, append(wire.Ignored(wire.Query{SQL: c.Tx.Begin}), queries...)...)
	if err != nil {
		conn.Release()
		return
	}
	c.Tx.Reserve(c.Tx.Participant(at), conn, began)
	c.GiveBodiesIn(at, conn.Primary)
	if c.KeepAwake(conn); queries != nil {
		c.now = results[len(results)-1].Rows[0][0]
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
