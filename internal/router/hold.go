package router

import (
	"context"
	"slices"
	"time"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

var errLockTimeout = sqlstate.Errorf(sqlstate.LockNotAvailable, "canceling statement due to lock timeout")

// minLockTimeout keeps a short lock_timeout from taking the queue's own delays for a client's lock.
const minLockTimeout = 100 * time.Millisecond

// askQueue makes a request that may wait as a lock would.
func (d *deferral) askQueue(stores []*store.Store, r *batch.Request, specs ...*batch.Interned) (reply batch.Reply, err error) {
	origin, err := d.queueOrigin()
	if err != nil {
		return reply, err
	}
	r.Origin, r.Late = origin.Ref, d.tx.isLate()
	for _, spec := range specs {
		if r.Deferred == nil {
			r.Tables = append(r.Tables, spec.Ref)
		}
	}
	indexes := make([]int, len(stores))
	for i, at := range stores {
		indexes[i] = at.Index
	}
	ctx := d.tx.Context()
	if limit := d.env.timeouts.lock; limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, max(limit, minLockTimeout), errLockTimeout)
		defer cancel()
	}
	if r.Want != queue.Claim && len(r.Rows) > 0 {
		table, _ := shape.SplitRowName(r.Rows[0])
		waiting := hotWaiting.WithLabelValues(table)
		waiting.Inc()
		defer waiting.Dec()
	}
	reply, err = d.hot.queue.Ask(ctx, &d.queue, indexes, r, append(slices.Clip(specs), origin))
	if err == nil && reply.Verdict == queue.Withdrawn && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return reply, err
}

// hold waits until the queue grants the transaction rows that it is about to lock. It returns their versions, if it has a ticket.
func (d *deferral) hold(stores []*store.Store, rows []string, leaves ...uint32) ([]uint32, error) {
	if !d.sole && !d.ticket.taken && !slices.ContainsFunc(rows, func(row string) bool { return !slices.Contains(d.held, row) }) {
		return nil, nil
	}
	reply, err := d.askQueue(stores, &batch.Request{Request: queue.Request{Want: queue.Hold, Rows: rows, Ticketed: d.ticket.taken,
		Last: d.isLast(), Writes: d.writtenTables(), Leaves: leaves,
	}})
	if err == nil && reply.Verdict == queue.Passed {
		err = errPassed
	}
	d.held, d.sole = append(d.held, rows...), false
	return reply.Versions, err
}

// holdSole waits until the transaction has an update's rows to itself, without locking them.
func (d *deferral) holdSole(item *deferred) (bool, error) {
	reply, err := d.askQueue([]*store.Store{item.at}, &batch.Request{Request: queue.Request{Want: queue.Hold, Rows: rowsOf(item), Sole: true}})
	if err != nil || reply.Verdict != queue.Granted {
		return false, err
	}
	d.recordHolder(d.attempt.plan, item.table.Table, errScarce)
	d.held, d.sole = append(d.held, rowsOf(item)...), true
	return true, nil
}

// takeTurn comes before a statement that runs, and queues it if it locks rows of a hot table.
func (d *deferral) takeTurn(r *request) error {
	if r.disturbsFirst() {
		r.alone, d.tx.Alone = false, false
	}
	u := &r.hot
	if u.template == nil || u.Kind == shape.Insert || u.Kind == shape.Read || !u.exact {
		for _, table := range slices.Concat(r.Locks, r.Writes) {
			if !r.Blind && d.hot.heat.Hot(table.Qualified) {
				d.recordHolder(r.Plan, table.Qualified, "it locks rows that no key names")
				if slices.Contains(r.Locks, table) && !slices.Contains(d.skipped, table) {
					d.skipped = append(d.skipped, table)
				}
			}
		}
		return nil
	}
	if !d.hot.heat.Hot(u.Table.Qualified) || !d.stores.First().Last().State.Watched ||
		!slices.ContainsFunc(u.rows, func(row string) bool { return !slices.Contains(d.held, row) }) {
		return nil
	}
	at, err := d.tx.Locate(u.Table, true) // it must not hold the row while it waits for a flip
	if err != nil {
		return err
	}
	if len(u.Table.Triggers) > 0 && d.any() {
		if err := d.clock.retime(at); err != nil {
			return err
		}
	}
	if err := d.runAllDeferred(); err != nil { // nor while it catches up with itself
		return err
	}
	reason := u.obstacle
	if reason == "" {
		reason = "it locks or deletes the row"
	}
	d.recordHolder(r.Plan, u.Table.Qualified, reason)
	u.rows, _ = u.Rows(at.Name, &u.query)
	_, err = d.hold([]*store.Store{at}, u.rows)
	return err
}
