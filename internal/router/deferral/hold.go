package deferral

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

var errLockTimeout = sqlstate.Errorf(sqlstate.LockNotAvailable, "canceling statement due to lock timeout")

// minLockTimeout keeps a short lock_timeout from taking the queue's own delays for a client's lock.
const minLockTimeout = 100 * time.Millisecond

// approachAt is how many of a router's transactions on one row make it worth a round trip to wait without a connection.
const approachAt = 4

// holding is a transaction's standing as a holder.
type holding struct {
	held   []string     // rows that the queue has granted it
	sole   bool         // it has locked none of them
	quiet  bool         // the queue has no members to put first
	rivals int          // the most of the router's transactions that it has met on a row
	asking func() error // waits for the rows of the statement that is running
}

// holds says whether the transaction has locked a row that the queue has granted it.
func (d *Deferral) holds() bool { return d.held != nil && !d.sole }

// mayHaveLocked says whether a store may have rows of a table locked for the transaction. A rehearsal cannot tell such a lock from a rival's.
func (d *Deferral) mayHaveLocked(table *catalog.Relation) bool {
	return slices.Contains(d.lockedIn, table.Qualified) || d.hasReallyWritten(table)
}

// blocksHolders says whether other holders could be waiting in a store for the transaction, which need not have asked the queue.
func (d *Deferral) blocksHolders() bool {
	isHot := func(table string) bool { return table == store.AllTables || d.hot.heat.Hot(table) }
	return d.holds() || slices.ContainsFunc(d.lockedIn, isHot) ||
		slices.ContainsFunc(d.Tx.Participants(), func(p *txn.Participant) bool { return slices.ContainsFunc(p.Wrote, isHot) })
}

// giveBack leaves the queue, for a transaction that may have no lock on a row that it was granted. Its locks still hold.
func (d *Deferral) giveBack() {
	if d.guest { // it has locked them all
		return
	}
	if d.ticket.taken && d.ordered() { // it may roll back to a savepoint and commit
		return
	}
	d.leaveQueue()
	if d.ticket = (ticket{}); !d.Any() || d.sole && !d.ordered() {
		d.held, d.sole = nil, false
	}
}

// askQueue makes a request that may wait as a lock would.
func (d *Deferral) askQueue(stores []*store.Store, r *batch.Request, specs ...*batch.Interned) (batch.Reply, error) {
	if d.Tx.Connected() {
		defer d.endBlocking(d.beginBlocking())
	}
	return d.question(&d.queue, stores, r, specs...)()
}

// meanwhile begins a question, and returns what waits for its answer.
func meanwhile(ask func() (batch.Reply, error)) func() (batch.Reply, error) {
	answer := sync.OnceValues(ask)
	contain.Go(func() { _, _ = answer() }) // the session has any panic again
	return answer
}

// question returns the rest of askQueue, which touches nothing of the session but its dealings with the queue.
func (d *Deferral) question(t *batch.Txn, stores []*store.Store, r *batch.Request, specs ...*batch.Interned) func() (batch.Reply, error) {
	d.noteClaim(r.Request)
	d.use.planned = cmp.Or(d.use.planned, d.Tx.View.Catalog)
	origin, err := d.queueOrigin()
	if err != nil {
		return func() (batch.Reply, error) { return batch.Reply{}, err }
	}
	r.Origin, r.Late = origin.Ref, d.Tx.IsLate()
	r.Patient = (r.Want == queue.Ticket || r.Want == queue.Commit) && d.isPatient()
	if plan := d.Attempt.Plan; plan != nil && (r.Want == queue.Hold || r.Want == queue.Approach) {
		r.Kind = crc32.ChecksumIEEE([]byte(plan.Shape))
	}
	r.Reader = r.Reader || r.Want != queue.Commit && d.holdsLocks()
	for _, spec := range specs {
		if r.Deferred == nil {
			r.Tables = append(r.Tables, spec.Ref)
		}
	}
	indexes := make([]int, len(stores))
	for i, at := range stores {
		indexes[i] = at.Index
	}
	ctx, limit := d.Tx.Context(), d.Env.Timeouts.Lock
	if r.Want == queue.Hold || r.Want == queue.Approach {
		r.Moving = d.beginQueueing(r.Want, r.Rows)
	}
	return func() (reply batch.Reply, err error) {
		if limit > 0 && r.Want != queue.Roam && r.Want != queue.Entry { // which may be waiting for no row of its own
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
		reply, err = d.hot.queue.Ask(ctx, t, indexes, r, append(slices.Clip(specs), origin))
		if err == nil && reply.Verdict == queue.Withdrawn && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		d.hot.queue.KeepRenewing(t, r.Want, indexes, d.Tx.Activity(d.hot.isJammed))
		return reply, err
	}
}

// approach comes before a transaction runs what it has deferred in order to hold rows. In a crowd it first waits to be
// near their turn, or that crowd would take all of the pools' connections from the orders for other rows.
func (d *Deferral) approach(stores []*store.Store, rows []string) error {
	if d.rivals < approachAt || d.held != nil || d.ticket.taken || d.Tx.IsLate() || d.Env.Timeouts.Lock > 0 {
		return nil
	}
	_, err := d.askQueue(stores, &batch.Request{Request: queue.Request{Want: queue.Approach, Rows: rows}})
	return err
}

// approachOutside has a transaction that has yet to enter a group wait for a hot row without doing so, since no flip need then wait for it.
func (d *Deferral) approachOutside(u *hotUse) error {
	if u.template == nil || u.Kind == shape.Insert || u.Kind == shape.Read || u.rows == nil || d.Tx.Entered() > 0 || !d.Tracker.Latest().AnyMoving() || !d.hasQueue(u.Table) {
		return nil
	}
	if at := d.Tx.View.Place(u.Table.Group).Store; at != nil && at.Last().Valid() {
		return d.doom(d.approach([]*store.Store{at}, u.rows))
	}
	return nil
}

// hold waits until the queue grants the transaction rows that it is about to lock. It returns their versions, if it has a ticket.
func (d *Deferral) hold(stores []*store.Store, rows []string, leaves ...uint32) ([]uint32, error) {
	if !d.ticket.taken && d.hasBeenGranted(rows) {
		return nil, nil
	}
	if err := d.keepDrawsAhead(); err != nil {
		return nil, err
	}
	reply, err := d.askQueue(stores, d.holdRequest(rows, leaves))
	return reply.Versions, d.granted(rows, reply, err)
}

// keepDrawsAhead comes before a transaction's first hot row, or its next query would do that while others wait.
func (d *Deferral) keepDrawsAhead() error {
	if d.held != nil || d.Tx.Alone || d.committing {
		return nil
	}
	return d.sequences.KeepDraws()
}

func (d *Deferral) holdRequest(rows []string, leaves []uint32) *batch.Request {
	return &batch.Request{Request: queue.Request{
		Want: queue.Hold, Rows: rows, Ticketed: d.ticket.taken, Last: d.isLast(), Further: d.blocksHolders(), Leaves: leaves,
		Guest: d.guest, Unreported: true, Sequences: d.named, Falters: d.falters(),
	}}
}

// A guess looks at so many of a column's values, and can keep so many rows idle.
const mostListed, mostLikely = 16, 4

// likelyRows guesses at a holder's further rows. A checkout lists its products before it locks them, so those share a column with the first.
func (d *Deferral) likelyRows(at *store.Store, rows []string) []string {
	if d.held != nil || d.rivals == 0 {
		return nil
	}
	type column struct {
		table string
		index int
	}
	lists := map[column][]string{}
	for _, item := range slices.Concat(d.footing.stored, d.items) {
		for _, row := range item.rows {
			for i, c := range item.table.Columns {
				if name, in := d.use.RowWithKey(at.Name, c.BaseOID, row.values[i]), (column{item.table.Table, i}); name != "" && len(lists[in]) < mostListed {
					lists[in] = with(lists[in], name)
				}
			}
		}
	}
	var likely []string
	for _, list := range lists {
		if slices.Contains(list, rows[0]) && len(list) > len(likely) {
			likely = list
		}
	}
	likely = slices.DeleteFunc(likely, func(row string) bool { return slices.Contains(rows, row) })
	return likely[:min(len(likely), mostLikely)]
}

// granted takes the answer to a holdRequest.
func (d *Deferral) granted(rows []string, reply batch.Reply, err error) error {
	if err == nil && reply.Verdict == queue.Passed {
		err = errPassed
	}
	d.held, d.sole, d.quiet = append(d.held, rows...), false, reply.Quiet
	return err
}

// holdMeanwhile asks for further rows while the statement locks them.
func (d *Deferral) holdMeanwhile(at *store.Store, rows []string) {
	answer := meanwhile(d.question(&d.queue, []*store.Store{at}, d.holdRequest(rows, nil)))
	d.asking = func() error {
		reply, err := answer()
		return d.granted(rows, reply, err)
	}
}

// EndTurn follows a statement for which TakeTurn has succeeded, and returns its error.
func (d *Deferral) EndTurn(r *state.Request, tag string, err error) error {
	d.endUnqueued()
	if wait := d.asking; wait != nil {
		if d.asking = nil; err == nil {
			err = wait()
		} else {
			_ = wait() // the statement's own error says more
		}
	}
	if d.Drawn(nil); errors.Is(err, state.ErrParted) { // its transaction goes on, with all that it has
		return err
	} else if err != nil {
		d.giveBack()
		d.failClaims()
		return d.unlessOutread(err)
	}
	d.endContainedWrite(r, tag)
	d.reportLocked()
	if d.noteLocks(r, tag); r.MayWrite && d.holds() && d.rivals > 0 { // it may have been the last
		d.Tx.StartBarriersToCommit()
	}
	u := &d.use
	found, unknown := strconv.Atoi(tag[strings.LastIndexByte(tag, ' ')+1:])
	if d.noteStay(r, found); u.queued && unknown == nil && found < len(u.rows) {
		d.giveBack()
	}
	if !r.Alone && u.template != nil && u.exact && !u.ChangesKey && found == len(u.rows) && len(d.footing.locked) < maxDeferred {
		d.startFooting()
		d.footing.locked = append(d.footing.locked, u.rows...)
	}
	return nil
}

// reportLocked follows a statement that may have locked the transaction's first hot rows. Nobody waits in the store for a guest.
func (d *Deferral) reportLocked() {
	if d.holds() && !d.guest {
		d.queue.Locked()
	}
}

// holdSole waits until the transaction has an update's rows to itself, without locking them.
func (d *Deferral) holdSole(item *deferred) (bool, error) {
	reply, err := d.askQueue([]*store.Store{item.at}, &batch.Request{Request: queue.Request{Want: queue.Hold, Rows: rowsOf(item), Sole: true}})
	if err != nil || reply.Verdict != queue.Granted {
		return false, err
	}
	d.recordHolder(d.Attempt.Plan, item.table.Table, shape.ErrScarce)
	d.held, d.sole = append(d.held, rowsOf(item)...), true
	return true, nil
}

// placeInLine returns the store and the names of the hot rows that a statement is about to lock by a key, if the queue has yet to grant them.
func (d *Deferral) placeInLine(u *hotUse) (at *store.Store, rows []string, err error) {
	if u.template == nil || u.Kind == shape.Insert || u.Kind == shape.Read || u.rows == nil || !d.hasQueue(u.Table) || d.hasBeenGranted(u.rows) {
		return nil, nil, nil
	}
	if at, err = d.Tx.Locate(u.Table, true); err != nil { // it must not hold the row while it waits for a flip
		return nil, nil, err
	}
	if u.rows, _ = u.Rows(at.Name, &u.query); d.findsNoRow(u, at) {
		return nil, nil, nil
	}
	return at, u.rows, nil
}

// findsNoRow says whether a statement's condition is false for all the rows that its key names. PostgreSQL then waits for none of them.
// No answer rests on it: one that finds a row after all has it as a foreigner. A holder does not look, since others would wait for that.
func (d *Deferral) findsNoRow(u *hotUse, at *store.Store) bool {
	if u.probed || u.LocksAllKeys() || d.held != nil || d.ordered() || d.mayHaveLocked(u.Table) || d.Tx.KeepsSnapshot() || !d.keeper.HasPlainSettings() {
		return u.misses
	}
	if u.probed = true; clock.MaySpellTime(d.running.Plan, &u.query) { // the look would have a later time
		return false
	}
	sc, obstacle := d.script(u.template, at, "condition", func(sc *script) error { sc.condition = u.Condition(); return nil })
	if obstacle != "" || sc.condition == "" {
		return false
	}
	p := d.runShared(at, wire.Query{SQL: sc.condition, Params: u.query.Params, ParamFormats: u.query.ParamFormats, ParamOIDs: sc.paramOIDs})
	u.misses = p.err == nil && len(p.results[0].Rows) == 0
	return u.misses
}

func (d *Deferral) hasBeenGranted(rows []string) bool {
	return !d.sole && !slices.ContainsFunc(rows, func(row string) bool { return !slices.Contains(d.held, row) })
}

// approachTurn comes before what is deferred runs ahead of a statement, which may be about to lock hot rows.
func (d *Deferral) approachTurn() error {
	at, rows, err := d.placeInLine(&d.use)
	if rows == nil || d.isRiding() {
		return err
	}
	if len(d.use.Table.Triggers) > 0 {
		if err := d.clock.Retime(at); err != nil {
			return err
		}
	}
	if d.ordered() {
		return nil
	}
	return d.doom(d.approach([]*store.Store{at}, rows))
}

// TakeTurn comes before a statement that runs, and queues it if it locks rows of a hot table.
func (d *Deferral) TakeTurn(r *state.Request) (err error) {
	if d.mayHideStranger(r) {
		if err := d.ProbeNow(); err != nil {
			return err
		}
	}
	if r.Alone && r.MayWrite {
		d.spareReaders(namesOf(r.Writes))
	}
	defer func() {
		if err != nil {
			d.endUnqueued()
		}
	}()
	u := &d.use
	queued, err := d.queuedTables(r)
	if err != nil {
		return err
	}
	if disturbsFirst(r) || d.reportsFirst(r) {
		r.Alone, d.Tx.Alone = false, false
	}
	if u.template == nil || u.rows == nil {
		for _, table := range slices.Concat(r.Locks, r.Writes) {
			if !r.Blind && d.hot.heat.Hot(table.Qualified) {
				d.recordHolder(r.Plan, table.Qualified, shape.ErrLocksMany)
			}
		}
	}
	if err := d.holdNamed(r); err != nil {
		return err
	}
	if err := d.roam(r, slices.DeleteFunc(queued, func(table *catalog.Relation) bool { return u.exact && table == u.Table })); err != nil {
		return err
	}
	return d.replan(r)
}

// replan follows a statement's waits in the queue. A line can outlast a step of a move, and the stores would refuse the plan from before that.
func (d *Deferral) replan(r *state.Request) (err error) {
	planned := d.use.planned
	if planned != nil && planned != d.Tracker.Latest().Catalog && r == d.running && d.Tx.Nesting == 0 && r.Kind >= analyze.Select && r.Kind <= analyze.Merge {
		r.Statement, err = d.AnalyzeAgain(r.Statement)
	}
	return err
}

// holdNamed queues a statement for the rows that its key names.
func (d *Deferral) holdNamed(r *state.Request) error {
	u := &d.use
	if err := d.approachOutside(u); err != nil {
		return err
	}
	at, rows, err := d.placeInLine(u)
	if rows == nil {
		return err
	}
	d.recordHolder(r.Plan, u.Table.Qualified, cmp.Or(u.obstacle, shape.ErrLocks))
	if u.queued = true; d.quiet && d.holds() && !d.guest && !d.ticket.taken && d.Env.Timeouts.Lock == 0 && r.EndsPipeline() && d.enterUnqueued(u.Table) {
		d.holdMeanwhile(at, rows)
		return nil
	}
	if d.held == nil {
		d.enterSequel()
		d.YieldToBacklog()
	}
	if u.exact {
		return d.holdAsGuest(at, u.template, r.Plan, rows, r.Alone)
	}
	_, err = d.hold([]*store.Store{at}, rows)
	return err
}
