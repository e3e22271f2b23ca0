package router

import (
	"context"
	"slices"
	"strconv"
	"strings"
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

// approachAt is how many of a router's transactions on one row make it worth a round trip to wait without a connection.
const approachAt = 4

const errHolds shape.Obstacle = "its transaction holds a hot row"

var errBacklog = sqlstate.Errorf(sqlstate.Retry, "a hot row is overloaded: more transactions want to lock it than it can serve")

// holding is a transaction's standing as a holder.
type holding struct {
	held   []string     // rows that the queue has granted it
	sole   bool         // it has locked none of them
	quiet  bool         // the queue has no members to put first
	rivals int          // the most of the router's transactions that it has met on a row
	asking func() error // waits for the rows of the statement that is running
}

// holds says whether the transaction has locked a row that the queue has granted it.
func (d *deferral) holds() bool { return d.held != nil && !d.sole }

// hasLocked says whether it is known to have locked any of the rows.
func (d *deferral) hasLocked(rows []string) bool {
	return !d.footing.lost && slices.ContainsFunc(rows, func(row string) bool { return slices.Contains(d.footing.locked, row) })
}

// blocksHolders is also true of a transaction that locked a row just before its table turned hot.
func (d *deferral) blocksHolders() bool {
	return d.holds() || slices.ContainsFunc(d.footing.locked, func(row string) bool {
		table, _ := shape.SplitRowName(row)
		return d.hot.heat.Hot(table)
	})
}

// askQueue makes a request that may wait as a lock would.
func (d *deferral) askQueue(stores []*store.Store, r *batch.Request, specs ...*batch.Interned) (batch.Reply, error) {
	return d.question(stores, r, specs...)()
}

// question returns the rest of askQueue, which touches nothing of the session but its dealings with the queue.
func (d *deferral) question(stores []*store.Store, r *batch.Request, specs ...*batch.Interned) func() (batch.Reply, error) {
	origin, err := d.queueOrigin()
	if err != nil {
		return func() (batch.Reply, error) { return batch.Reply{}, err }
	}
	r.Origin, r.Late, r.Patient = origin.Ref, d.tx.isLate(), d.env.timeouts.lock == 0 && d.env.timeouts.statement == 0
	for _, spec := range specs {
		if r.Deferred == nil {
			r.Tables = append(r.Tables, spec.Ref)
		}
	}
	indexes := make([]int, len(stores))
	for i, at := range stores {
		indexes[i] = at.Index
	}
	ctx, limit := d.tx.Context(), d.env.timeouts.lock
	return func() (batch.Reply, error) {
		if limit > 0 {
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
		reply, err := d.hot.queue.Ask(ctx, &d.queue, indexes, r, append(slices.Clip(specs), origin))
		if err == nil && reply.Verdict == queue.Withdrawn && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return reply, err
	}
}

// approach comes before a transaction runs what it has deferred in order to hold rows. In a crowd it first waits to be
// near their turn, or that crowd would take all of the pools' connections from the orders for other rows.
func (d *deferral) approach(stores []*store.Store, rows []string) error {
	if d.rivals < approachAt || d.held != nil || d.ticket.taken || d.tx.isLate() || d.env.timeouts.lock > 0 {
		return nil
	}
	reply, err := d.askQueue(stores, &batch.Request{Request: queue.Request{Want: queue.Approach, Rows: rows}})
	if err == nil && reply.Verdict == queue.Impatient {
		return errBacklog
	}
	return err
}

// hold waits until the queue grants the transaction rows that it is about to lock. It returns their versions, if it has a ticket.
func (d *deferral) hold(stores []*store.Store, rows []string, leaves ...uint32) ([]uint32, error) {
	if !d.sole && !d.ticket.taken && !slices.ContainsFunc(rows, func(row string) bool { return !slices.Contains(d.held, row) }) {
		return nil, nil
	}
	reply, err := d.askQueue(stores, d.holdRequest(rows, leaves))
	return reply.Versions, d.granted(rows, reply, err)
}

func (d *deferral) holdRequest(rows []string, leaves []uint32) *batch.Request {
	return &batch.Request{Request: queue.Request{
		Want: queue.Hold, Rows: rows, Ticketed: d.ticket.taken, Last: d.isLast(), Further: d.blocksHolders(), Writes: d.writtenTables(), Leaves: leaves,
	}}
}

// granted takes the answer to a holdRequest.
func (d *deferral) granted(rows []string, reply batch.Reply, err error) error {
	switch {
	case err != nil:
	case reply.Verdict == queue.Impatient:
		return d.doom(errBacklog)
	case reply.Verdict == queue.Passed:
		err = errPassed
	}
	d.held, d.sole, d.quiet = append(d.held, rows...), false, reply.Quiet
	return err
}

// holdMeanwhile asks for further rows while the statement locks them.
func (d *deferral) holdMeanwhile(at *store.Store, rows []string) {
	ask, answered := d.question([]*store.Store{at}, d.holdRequest(rows, nil)), make(chan struct{})
	var reply batch.Reply
	var err error
	go func() {
		defer close(answered)
		reply, err = ask()
	}()
	d.asking = func() error {
		<-answered
		return d.granted(rows, reply, err)
	}
}

// endTurn follows a statement for which takeTurn has succeeded, and returns its error.
func (d *deferral) endTurn(r *request, tag string, err error) error {
	if wait := d.asking; wait != nil {
		if d.asking = nil; err == nil {
			err = wait()
		} else {
			_ = wait() // the statement's own error says more
		}
	}
	if err != nil {
		return d.explainFailure(err)
	}
	d.noteLocks(r, tag)
	if u := &r.hot; !r.alone && u.template != nil && u.exact && !u.ChangesKey && strings.HasSuffix(tag, " "+strconv.Itoa(len(u.rows))) &&
		len(d.footing.locked) < maxDeferred {
		d.startFooting()
		d.footing.locked = append(d.footing.locked, u.rows...)
	}
	return nil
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
	if r.disturbsFirst() || d.reportsFirst(r) {
		r.alone, d.tx.Alone = false, false
	}
	u := &r.hot
	if u.template == nil || u.Kind == shape.Insert || u.Kind == shape.Read || !u.exact {
		for _, table := range slices.Concat(r.Locks, r.Writes) {
			if !r.Blind && d.hot.heat.Hot(table.Qualified) {
				d.recordHolder(r.Plan, table.Qualified, "it locks rows that no key names")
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
	u.rows, _ = u.Rows(at.Name, &u.query)
	if err := d.catchUp(u, at); err != nil { // nor while it runs what it has deferred
		return err
	}
	reason := u.obstacle
	if reason == "" {
		reason = "it locks or deletes the row"
	}
	d.recordHolder(r.Plan, u.Table.Qualified, reason)
	if d.quiet && d.holds() && !d.ticket.taken && d.env.timeouts.lock == 0 && r.endsPipeline() {
		d.holdMeanwhile(at, u.rows)
		return nil
	}
	_, err = d.hold([]*store.Store{at}, u.rows)
	return err
}

// catchUp runs what is deferred, ahead of a statement that locks hot rows.
func (d *deferral) catchUp(u *hotUse, at *store.Store) error {
	if !d.any() || d.isRiding() {
		return nil
	}
	if len(u.Table.Triggers) > 0 {
		if err := d.clock.retime(at); err != nil {
			return err
		}
	}
	if !d.ordered() {
		if err := d.doom(d.approach([]*store.Store{at}, u.rows)); err != nil {
			return err
		}
	}
	return d.runAllDeferred()
}
