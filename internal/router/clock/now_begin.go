package clock

import (
	"cmp"
	"context"
	"time"

	"cleave/internal/router/state"
	"cleave/internal/router/txn"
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
	pauses := func() bool {
		c.prompt = clientSpeaks(max(time.Until(tx.Started.Add(pauseLimit)), clockSlack))
		return !c.prompt
	}
	if !c.late {
		if c.late = !clientSpeaks(clockSlack); !c.late {
			return
		}
		unlikely := !c.mayNeedOwnTime() || !c.usedFirst && c.deferral.Crowded() // or too many would guess at once
		if first := c.Stores.First(); c.lateFor == nil && c.Pinned[first] == nil && tx.Isolation != txn.Serializable && c.mightNeedFirst() {
			c.reserve(first)
			c.ahead = c.from != nil
		} else if len(tx.Participants()) == 0 && (c.lateFor != nil || !c.avoidedFirst && (!unlikely || pauses())) {
			c.from = c.beginAhead(cmp.Or(c.lateFor, c.Stores.First()), false)
			c.ahead = c.from != nil
		}
	}
	for needed := range c.neededClocks.Range {
		at, _ := needed.(*store.Store)
		if tx.BegunAt(at) {
			continue
		}
		if c.paused = c.paused || pauses(); !c.paused {
			return
		}
		likely := at == c.lateFor || at == c.lastNeeded
		if !likely && tx.Last != nil && time.Since(tx.Started) > lateLimit { // a LOCK has waited; any other delay is the router's own
			continue
		}
		if p := c.beginAhead(at, likely); p != nil {
			c.spares = append(c.spares, p)
		}
	}
}

// beginAhead returns nil if the store cannot be had in time. Only a likely need is worth a wait for a connection.
func (c *Clock) beginAhead(at *store.Store, likely bool) *txn.Participant {
	inTime, cancel := context.WithTimeout(c.Tx.Context(), max(time.Until(c.Tx.Started.Add(lateLimit)), pauseLimit)) // the client's statement waits behind this guess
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

// chooseSpare takes the time of the spare that the transaction's habit names, if it is wanted, and gives up the others.
func (c *Clock) chooseSpare(wanted bool) {
	for _, p := range c.spares {
		if wanted && p.Store == c.habit.ownTime.Load() && !p.Lost() {
			c.from = p
		} else if p.OnlyBegun() {
			c.Tx.Drop(p)
		}
	}
	c.spares = nil
}

// missed says whether the client's pause has made it too late to take a store's time.
func (c *Clock) missed(at *store.Store) bool {
	return c.paused && time.Since(c.Tx.Started) > lateLimit && !c.Tx.BegunAt(at)
}

// delayIsOwn says, at a transaction's first statement, whether only the router has taken any time since it began.
func (c *Clock) delayIsOwn() bool {
	tx := &c.Tx
	return tx.Alone || !tx.Connected() && (tx.State == state.Implicit || (!c.late || c.prompt) && tx.Last == nil && len(tx.Log) == 0)
}

// tooLateFor says whether a participant's own time can no longer become the transaction's.
func (c *Clock) tooLateFor(p *txn.Participant) bool {
	return c.from != p && (c.read || c.asked > lateLimit && (!p.Begun() || p.Began().Sub(c.Tx.Started) > lateLimit && p.Began().After(c.second)))
}
