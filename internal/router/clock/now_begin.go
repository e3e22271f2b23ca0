package clock

import (
	"cmp"
	"context"
	"slices"
	"time"

	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A store's time is that at which it hears of BEGIN. So the transaction of a client that is slow to follow BEGIN must start,
// before its first statement is known, in each store whose time it may need.

// AwaitFirstQuery comes while a transaction is idle.
func (c *Clock) AwaitFirstQuery(clientSpeaks func(within time.Duration) bool) {
	tx := &c.Tx
	if tx.State != state.Explicit || tx.Failed || c.habit != nil || c.paused {
		return
	}
	if !c.late {
		if c.late = !clientSpeaks(clockSlack); !c.late {
			return
		}
		unlikely := !c.mayNeedOwnTime() || !c.usedFirst && c.deferral.Crowded() // or too many would guess at once
		if c.reserveAhead(); c.from == nil && (c.lateFor != nil || !unlikely) {
			c.guessAhead()
		}
	}
	if c.paused = !clientSpeaks(max(time.Until(tx.Started.Add(pauseLimit)), clockSlack)); !c.paused {
		return
	}
	c.guessAhead()
	for needed := range c.neededClocks.Range {
		at, _ := needed.(*store.Store)
		if p := c.beginAhead(at, at == c.lateFor || at == c.lastNeeded); p != nil {
			c.spares = append(c.spares, p)
		}
	}
	c.getUnderWay()
}

// reserveAhead comes when the first statement that could read the time will be late.
func (c *Clock) reserveAhead() {
	stores := c.foreseen()
	if c.lateFor != nil {
		stores = slices.Insert(stores, 0, c.lateFor)
	}
	c.reserveAll(stores)
	for _, at := range stores {
		switch p := c.Tx.Participant(at); {
		case p.Conn() == nil || p == c.from || c.Tx.Isolation == txn.Serializable:
		case c.from == nil && (at == c.lateFor || at.Index == 0):
			c.from, c.ahead = p, true
		default:
			c.spares = append(c.spares, p)
		}
	}
}

// reserveForLock comes before a first LOCK, which may wait, has no habit, and often begins a migration.
func (c *Clock) reserveForLock() {
	if c.reserveAhead(); len(c.Tx.View.Owners) < 2 {
		return
	}
	stores := []*store.Store{c.Stores.First()}
	for needed := range c.neededClocks.Range {
		at, _ := needed.(*store.Store)
		stores = append(stores, at)
	}
	c.reserveAll(stores)
}

// guessAhead begins in the store that the session's last transactions point to.
func (c *Clock) guessAhead() {
	if c.from == nil && !c.Tx.Connected() && (c.lateFor != nil || !c.avoidedFirst) {
		c.from = c.beginAhead(cmp.Or(c.lateFor, c.Stores.First()), false)
		c.ahead = c.from != nil
	}
}

// beginAhead returns nil if the store cannot be had in time. Only a likely need is worth a wait for a connection.
func (c *Clock) beginAhead(at *store.Store, likely bool) *txn.Participant {
	if c.missed(at) || c.Tx.Participant(at).Conn() != nil {
		return nil
	}
	inTime, cancel := context.WithTimeout(c.Tx.Context(), pauseLimit) // the client's statement waits behind this guess
	defer cancel()
	if at.AwaitUnlessDown(inTime) != nil || !likely && c.Pools.Busy(at, c.Login, pool.Starting) {
		return nil
	}
	p := c.Tx.Participant(at)
	if _, err := c.Tx.Exec(p); err != nil {
		c.Tx.Drop(p)
		return nil
	}
	return p
}

// chooseSpare takes the time of the spare that the transaction's habit names, if it is wanted, and gives up those that nothing points to.
func (c *Clock) chooseSpare(wanted bool, foreseen []*store.Store) {
	for _, p := range c.spares {
		if wanted && p.Store == c.habit.ownTime.Load() && !p.Lost() {
			c.from = p
		} else if p.OnlyBegun() && p != c.from && p != c.Tx.Last && !slices.Contains(foreseen, p.Store) {
			c.Tx.Drop(p)
		}
	}
	c.spares = nil
}

// Answered follows each statement, also one that has failed.
func (c *Clock) Answered(r *state.Request) {
	if c.Tx.State != state.NoTransaction && (c.habit != nil || r.Kind == analyze.Lock && c.Tx.Connected()) {
		c.getUnderWay()
	}
}

func (c *Clock) getUnderWay() {
	if c.underWay.IsZero() {
		c.underWay = time.Now()
	}
}

// missed says whether the transaction got under way without a store. How long the router or the stores have taken plays no part.
func (c *Clock) missed(at *store.Store) bool {
	return !c.underWay.IsZero() && !slices.ContainsFunc(c.Tx.Participants(), func(p *txn.Participant) bool {
		return p.Store == at && (p.Begun() || p.Reserved()) && p.Began().Before(c.underWay)
	})
}

// tooLateFor says whether a participant's own time can no longer become the transaction's.
func (c *Clock) tooLateFor(p *txn.Participant) bool {
	return c.from != p && (c.read || c.missed(p.Store))
}
