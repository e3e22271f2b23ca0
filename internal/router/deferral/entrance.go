package deferral

import (
	"context"
	"slices"
	"time"

	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/router/state"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// Nobody is refused for the length of a hot row's line. But those in it may have connections, and keep a flip waiting. So a transaction of a kind
// that queues waits before it has taken either: for the router's hot.Quota at its first statement, and ahead of a flip for queue.Entry at its first write.

// entrance is a transaction's part in that.
type entrance struct {
	first           *hot.Opening // of its first statement, while the quota is in force
	counted, blocks bool

	writes          *hot.Opening // of its first write, in a move
	named           []string     // the rows of that
	queued, strayed bool
}

func (h *HotRows) opening(r *state.Request) *hot.Opening {
	o, known := h.openings.Get(r.Shape)
	if !known {
		o = &hot.Opening{}
		h.openings.Add(r.Shape, o)
	}
	return o
}

// awaitEntrance comes before each statement.
func (d *Deferral) awaitEntrance(r *state.Request) error {
	if d.hot.heat.Kindled.Load() == 0 || d.Tx.Entered() > 0 || d.Tx.IsLate() {
		return nil
	}
	writes := r.MayWrite || len(r.Locks)+len(r.Sequences) > 0
	if d.entrance.first == nil && (writes || !r.Alone && len(r.Reads) > 0) && !d.holdsLocks() && d.hot.quota.InForce() {
		d.awaitQuota(r)
	}
	if d.entrance.writes == nil && writes && d.Tracker.Latest().AnyMoving() {
		d.awaitEntry(r)
	}
	return d.Tx.Interruption()
}

// timeToRun is what an entrance leaves of a client's timeout. It would have waited as long for its row.
const timeToRun = 300 * time.Millisecond

// entranceLimit is 0 for none.
func (d *Deferral) entranceLimit() time.Duration {
	timeout := state.Soonest(d.Env.Timeouts.Lock, d.Env.Timeouts.Statement)
	return max(timeout/2, timeout-timeToRun)
}

func (d *Deferral) awaitQuota(r *state.Request) {
	e, ctx := &d.entrance, d.Tx.Context()
	if e.first = d.hot.opening(r); !e.first.Blocks.Often() {
		return
	}
	if limit := d.entranceLimit(); limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	e.counted = d.hot.quota.Await(ctx) == nil
}

func (d *Deferral) leaveQuota() {
	if d.entrance.counted {
		d.entrance.counted = false
		d.hot.quota.Leave()
	}
}

// isJammed says whether those who wait in the queue may have all the connections to a store.
func (h *HotRows) isJammed() bool { return int(h.blocking.Load()) >= pool.Size(h.Cluster) }

// beginBlocking comes before a request to the queue by a transaction that has a connection.
func (d *Deferral) beginBlocking() time.Time {
	d.hot.blocking.Add(1)
	return time.Now()
}

func (d *Deferral) endBlocking(began time.Time) {
	if d.hot.blocking.Add(-1); d.hot.quota.Served(time.Since(began)) && !d.entrance.blocks {
		if d.entrance.blocks = true; d.entrance.first != nil { // its end may be long in coming
			d.entrance.first.Blocks.Note(true)
		}
	}
}

func (d *Deferral) awaitEntry(r *state.Request) {
	e, v := &d.entrance, d.Tracker.Latest()
	if e.writes, e.named = d.hot.opening(r), d.use.rows; v.Imminent() == nil || !e.writes.Queues.Often() {
		return
	}
	want := queue.Request{Want: queue.Entry, Limit: d.entranceLimit()}
	if !e.writes.Strays.Often() {
		want.Rows = e.named
	}
	var stores []*store.Store
	for _, rel := range slices.Concat(r.Writes, r.Locks) {
		if at := v.Place(rel.Group).Store; at != nil && !isDown(at) {
			stores = append(stores, at)
		}
	}
	_, _ = d.question(&d.queue, stores, &batch.Request{Request: want})() // nothing rests on it
}

// beginQueueing comes before a wait for hot rows, and says whether a flip could come to wait for the transaction.
func (d *Deferral) beginQueueing(want queue.Want, rows []string) (moving bool) {
	if want == queue.Approach && !d.Tx.Connected() {
		d.leaveQuota()
	}
	if d.held == nil && (want == queue.Hold || d.Tx.Entered() > 0) {
		d.enterSequel()
	}
	if moving = d.Tx.WritesMovingGroup() || d.use.rows != nil && d.Tx.View.Place(d.use.Table.Group).Peer != ""; moving {
		e := &d.entrance
		e.queued, e.strayed = true, e.strayed || slices.ContainsFunc(rows, func(row string) bool { return !slices.Contains(e.named, row) })
	}
	return moving
}

func (d *Deferral) leaveEntrance() {
	e := &d.entrance
	if d.leaveQuota(); e.first != nil && !e.blocks {
		e.first.Blocks.Note(false)
	}
	if e.writes != nil {
		e.writes.Queues.Note(e.queued)
		e.writes.Strays.Note(e.strayed)
	}
}
