package batch

import (
	"context"
	"slices"
	"sync"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/hot/queue"
	"cleave/internal/store"
)

// A router that is cut off from a store may still reach the queue. Its holders would wait for that store with their rows in hand, and all other
// routers' orders for them. So it gives those rows back. A holder that gets to lock them after all is then a foreigner, as after a lost coordinator.

// lapse is when a store's last grant was first found to have run out.
type lapse struct {
	contact store.Contact

	mu    sync.Mutex
	grant *store.Grant
	since time.Time
}

func (c *Client) hasLost(index int) bool {
	at := c.own.Stores.At(index)
	g, l := at.Want(), c.lapses.Of(at)
	if l.contact.Holds(at) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.grant != g {
		l.grant, l.since = g, time.Now()
	}
	return time.Since(l.since) > cutOffAfter
}

// watchHolder follows a grant of rows in some stores, until the transaction leaves the queue.
func (c *Client) watchHolder(t *Txn, stores []int) {
	ctx, stop := context.WithCancel(c.own.Stores.Context())
	t.watches = append(t.watches, stop)
	holder := Txn{id: t.id, at: t.at}
	contain.Go(func() {
		for sleep.For(ctx, reachEvery) {
			if slices.ContainsFunc(stores, c.hasLost) {
				holder.End()
				return
			}
		}
	})
}

const renewalEvery = 200 * time.Millisecond

// KeepRenewing follows a request. If others may wait for what that has got, they do so for as long as the transaction's activity shows that to be no deadlock.
func (c *Client) KeepRenewing(t *Txn, want queue.Want, stores []int, activity func() (goesOn, blocked bool)) {
	if t.renews || t.at == nil || !slices.Contains([]queue.Want{queue.Ticket, queue.Hold, queue.Claim, queue.Interest}, want) {
		return
	}
	ctx, stop := context.WithCancel(c.own.Stores.Context())
	t.watches, t.renews = append(t.watches, stop), true
	id, at := t.id, t.at
	contain.Go(func() {
		for sleep.For(ctx, renewalEvery) {
			if goesOn, blocked := activity(); (goesOn || blocked) && !slices.ContainsFunc(stores, c.hasLost) {
				at.Tell(method, encode(&Request{Txn: id, Renewal: &Renewal{Blocked: blocked}}))
			}
		}
	})
}

// reset leaves only how long the transaction has had its rows.
func (t *Txn) reset(had time.Duration) {
	for _, stop := range t.watches {
		stop()
	}
	*t = Txn{had: had}
}
