package deferral

import (
	"slices"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/store"
)

// Near the end of a product's stock, an update waits to learn whether those ahead of it leave it anything. Most then find
// that they do not. Had they all queued for the row, each would find that out in a turn of its own.

const (
	scarceWait   = time.Second // after which an update would rather lock the row
	longestYield = scarceWait / 8
)

// shouldYield says whether an update should go on waiting. Of a router's that have waited long, or that want the last of
// the stock, one at a time locks the row. So does any whose rivals could be waiting for it.
func (d *Deferral) shouldYield(item *deferred, since time.Time) bool {
	if item.place > 0 { // holders would wait for its ticket meanwhile
		return false
	}
	waited := time.Since(since)
	last := slices.IndexFunc(item.steps, func(step shape.Step) bool { return step.Matches && !step.Repeats })
	if last < 0 && waited < scarceWait {
		return true
	}
	if item.hole || waited > store.HoldLimit/2 || d.holdsLocks() || len(d.held) > 0 || d.ticket.taken || d.Env.Timeouts.Lock > 0 {
		return false
	}
	row := item.steps[max(last, 0)].Row
	_, another := d.hot.scarce.LoadOrStore(row, nil)
	if !another {
		d.scarce = append(d.scarce, row)
	}
	return another
}

// yieldToRivals stands aside for a while, and then counts the rivals anew. It returns false if the wait was interrupted.
func (d *Deferral) yieldToRivals(u *hotUse, item *deferred, pause time.Duration) bool {
	d.Contention.Leave(d.contended...)
	slept := sleep.For(d.Tx.Context(), pause)
	u.rivals = 0
	for i, row := range d.counted {
		if others := d.meetOn(item.table.Table, row, d.contended[i]); u.rows == nil || slices.Contains(u.rows, row) {
			u.rivals = max(u.rivals, others)
		}
	}
	return slept
}

// keepPlace takes a ticket for a row that is running low, so that the holders who take the last of it wait for this
// transaction. It does not rely on that ticket, and so loses nothing if it is passed. It also learns of its rivals at other routers.
func (d *Deferral) keepPlace(item *deferred) error {
	if item.hole || d.ticket.taken || d.held != nil || d.Env.Timeouts.Lock > 0 || !item.runsLow() {
		return nil
	}
	stores, specs := d.places()
	ticket := queue.Request{Want: queue.Ticket, Rows: append(d.updatedRows(), rowsOf(item)...), Counts: true}
	reply, err := d.askQueue(append(stores, item.at), &batch.Request{Request: ticket}, append(specs, item.script.spec)...)
	item.place = reply.Ahead + 1
	return err
}
