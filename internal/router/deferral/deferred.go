package deferral

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"cleave/internal/base/rpc"
	"cleave/internal/base/shortcut"
	"cleave/internal/commit/xact"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// This file commits a transaction that has deferred statements. They go in a batch, which carries its decision, once its
// other writes are prepared.

// ReadyDeferred runs, ahead of a commit, whatever cannot go in a batch.
func (d *Deferral) ReadyDeferred() error {
	for _, p := range d.Tx.Participants() {
		d.spareReaders(p.Wrote)
	}
	if err := d.lockSequences(); err != nil {
		return err
	}
	if err := d.drawLast(); err != nil {
		return err
	}
	shared := func(item *deferred) bool { return d.Tx.HasWritten(item.at) }
	for d.committing = true; d.broken == nil && d.Any(); {
		if d.isRiding() && !d.keys.ChecksLate() && len(d.Pinned) == 0 {
			return d.boardRiders()
		}
		path, why := strategy.ChooseCommit(strategy.Commit{
			Deferred: true, Unpreparable: d.unpreparable(), SharesStore: d.has(shared),
			NeedsRows: d.has(func(item *deferred) bool { return shared(item) && (item.isUpdate() || d.HasHoles()) }),
		})
		switch path { //nolint:exhaustive // the others are for a transaction that has deferred nothing
		case strategy.Batch:
			return nil
		case strategy.RunDeferred:
			return d.TurnHolder(shape.Obstacle(why))
		}
		if err := d.runDeferredInserts(shared); err != nil {
			return err
		}
	}
	return d.broken
}

func (d *Deferral) unpreparable() bool {
	decider := d.deciderOfDeferred()
	return d.isRiding() || d.keys.ChecksLate() || len(d.Pinned) > 0 || !d.keeper.HasPlainSettings() || d.mayReadLate() ||
		slices.ContainsFunc(d.Tx.Participants(), func(p *txn.Participant) bool { return p.MustDecide || (p.Writer || p.Locker) && p.CannotPrepare() }) ||
		d.has(func(item *deferred) bool { return item.at != decider && !item.at.Last().State.CanPrepare })
}

// mayReadLate says whether the commit may fire a deferred trigger, which must run after the pending statements as any query does.
func (d *Deferral) mayReadLate() bool {
	return slices.ContainsFunc(d.Tx.Participants(), func(p *txn.Participant) bool {
		return slices.ContainsFunc(p.Wrote, func(table string) bool {
			if table == store.AllTables {
				return true
			}
			rel := d.relationNamed(table)
			return rel == nil || strategy.HasDeferrableTrigger(rel)
		})
	})
}

// deciderOfDeferred is the store of the first update of a hot table, since the decider's rows are locked for the least time.
// But a store that cannot prepare must decide.
func (d *Deferral) deciderOfDeferred() *store.Store {
	var best *deferred
	rank := func(item *deferred) int {
		switch {
		case !item.at.Last().State.CanPrepare:
			return 3
		case !item.isUpdate():
			return 0
		case d.hot.heat.Hot(item.table.Table):
			return 2
		}
		return 1
	}
	for item := range d.pending {
		if best == nil || rank(item) > rank(best) {
			best = item
		}
	}
	return best.at
}

// ErrAlone says that a batch has applied nothing, and that the statements must run by themselves for their answers.
var ErrAlone = sqlstate.Errorf("CL003", "the transaction cannot run in a batch")

// CommitDeferred prepares the voters, and has a batch commit the rest.
func (d *Deferral) CommitDeferred(voters []*txn.Participant) (err error) {
	if slices.ContainsFunc(voters, (*txn.Participant).CannotPrepare) { // the commit's own checks have given a reader a vote
		return ErrAlone
	}
	if limit := d.StatementLimit(); limit > 0 && d.HasHoles() {
		defer d.InterruptAfter(limit, &err)()
	}
	d.hot.door.Waiting(1)
	defer d.hot.door.Waiting(-1)
	r, stores, specs := d.commitRequest()
	if err := d.confirmDraws(stores); err != nil {
		return err
	}
	if len(d.Cursors) == 0 && !d.mayRunAlone() { // a schema change that waited for a reader would keep the batch waiting
		defer d.Tx.EndReaders(voters)()
	} else {
		r.Reader = d.holdsLocks()
	}
	decider := d.deciderOfDeferred()
	r.Lane = decider.Name
	d.rankBranches(voters)
	var reply batch.Reply
	for start := time.Now(); ; r.Again = true {
		lost := false
		err = d.Tx.CommitThrough(voters, decider, func(_ context.Context, id xact.ID) (err error) {
			r.Deferred.ID, r.Deferred.Branches = id, d.branchesOf(voters)
			if reply, err = d.awaitPlace(voters, stores, r, specs); sqlstate.Of(err) == "" && err != nil {
				if lost = true; !errors.Is(err, rpc.ErrNotSent) {
					return err
				}
			}
			noteFinished(voters, reply.Finished)
			return d.refusalOf(reply, err, len(voters) == 0)
		})
		if lost && err == nil {
			reply.Outcomes, err = d.awaitBatch(stores, r.Deferred.ID)
		}
		if err != nil && reply.Verdict == queue.Impatient && r.Reader && len(voters) == 0 { // it waits in the store, where a deadlock can be seen
			return ErrAlone
		}
		// A transaction that has nothing else can wait on, or go to the next coordinator.
		again := lost && sqlstate.Of(err) == sqlstate.Retry && !d.ticket.taken && d.Tx.PauseSince(start) ||
			err != nil && reply.Verdict == queue.Impatient && !slices.ContainsFunc(stores, isDown)
		if !again || len(voters) > 0 || d.Tx.RequireNotEvicted() != nil {
			break
		}
	}
	if err != nil {
		return err
	}
	d.Tx.Outcome = txn.Committed
	if d.ticket.taken {
		d.study.first.Spent(false)
	}
	d.recordBatched(len(voters) > 0)
	d.hot.door.Note(reply.Backlog)
	return d.takeOutcomes(reply.Outcomes)
}

func isDown(at *store.Store) bool { return !at.Last().Valid() }

// preparedLimit is well within the life of a transaction's id.
const preparedLimit = 45 * time.Second

// awaitPlace asks for a commit. The queue soon turns away one that has locks, since its wait is no edge for a deadlock detector.
// But there is no deadlock while nobody waits for those locks, so it asks again.
func (d *Deferral) awaitPlace(voters []*txn.Participant, stores []*store.Store, r *batch.Request, specs []*batch.Interned) (batch.Reply, error) {
	limit := state.Soonest(d.Env.Timeouts.Lock, preparedLimit)
	reached := slices.Clip(stores) // by its batch
	for _, branch := range r.Deferred.Branches {
		if at, err := d.Stores.Get(branch.At); err == nil {
			reached = append(reached, at)
		}
	}
	for start := time.Now(); ; r.Again = true {
		reply, err := d.askQueue(reached, r, specs...)
		if err != nil || reply.Verdict != queue.Impatient || len(voters) == 0 || r.Reader || time.Since(start) > limit ||
			time.Since(start) > store.HoldLimit && slices.ContainsFunc(stores, isDown) || d.Tx.RequireNotEvicted() != nil || slices.ContainsFunc(voters, d.mayBlockOthers) {
			return reply, err
		}
	}
}

// blockedSQL takes any prepared transaction for the caller's, but not one that is soon over. A blocker of process 0 is such a one.
const blockedSQL = `SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND waitstart < clock_timestamp() - interval '100 ms' AND 0 = ANY (pg_blocking_pids(pid)))`

// mayBlockOthers says whether someone could be waiting in its store for a participant that is prepared.
func (d *Deferral) mayBlockOthers(p *txn.Participant) (blocks bool) {
	g := p.Store.Last()
	return !g.Valid() || g.Pool.QueryRow(d.Tx.Context(), blockedSQL).Scan(&blocks) != nil || blocks
}

// refusalOf returns the error for a commit that the queue has not granted.
func (d *Deferral) refusalOf(reply batch.Reply, err error, whole bool) error {
	switch {
	case errors.Is(err, errLockTimeout) && !d.HasHoles():
		return errOtherwise("A hot row was held for longer than lock_timeout.")
	case err != nil:
		return d.Tx.Explain(err)
	case reply.Verdict == queue.Passed:
		return errPassed
	case reply.Verdict != queue.Granted:
		return errOtherwise("A hot row or a table was held for too long.")
	case reply.Refusal == "":
		return nil
	}
	if err = d.learnFromRefusal(reply.Code); whole && !d.ticket.taken && d.mayRunAlone() {
		return ErrAlone
	}
	return cmp.Or(err, errOtherwise(reply.Refusal))
}

// commitRequest returns the request for a commit, with the stores and specs that it involves.
func (d *Deferral) commitRequest() (r *batch.Request, stores []*store.Store, specs []*batch.Interned) {
	work := &batch.Deferred{Stores: d.seen, Reads: d.reads}
	r = &batch.Request{Deferred: work, Request: queue.Request{Want: queue.Commit, Rows: d.updatedRows(), Ticketed: d.ticket.taken, Does: d.pendingWrites()}}
	for _, p := range d.Tx.Participants() {
		r.Does = with(r.Does, p.Wrote...)
	}
	for item := range d.pending {
		if !slices.Contains(stores, item.at) {
			stores = append(stores, item.at)
		}
		if !slices.Contains(specs, item.script.spec) {
			specs = append(specs, item.script.spec)
		}
		for _, row := range item.rows {
			work.Inserts = append(work.Inserts, d.batchRow(item, row))
			for _, slot := range row.hidden {
				r.IDs, r.Sequences = true, with(r.Sequences, slot.Sequence.Qualified)
			}
		}
		for _, step := range item.steps {
			told := batch.Missed
			if item.hole {
				told = batch.Nothing
			} else if step.Matches {
				told = batch.Matched
			}
			work.Steps = append(work.Steps, batch.Step{Spec: item.script.spec.Ref, Row: step.Row, Inputs: step.Inputs, Columns: step.Columns, Told: told, After: len(work.Inserts)})
		}
	}
	r.DrawsEarly = r.IDs && !d.Off.Has(shortcut.EarlyIDs)
	if !d.ticket.taken && d.has(func(item *deferred) bool { return item.table.Published }) {
		r.IDs = true // like an id, an event's place is settled before the batch has its rows, and stands only if nobody has them meanwhile
	}
	d.noteFires(&r.Request)
	d.noteEmptied(r.Does)
	return r, stores, specs
}

func (d *Deferral) batchRow(item *deferred, row *ownRow) batch.Insert {
	t := item.table
	insert := batch.Insert{Spec: item.script.spec.Ref, Values: t.Stored(row.values), Parents: row.parents, Settings: row.settings}
	for _, slot := range row.hidden {
		insert.Hidden = append(insert.Hidden, batch.Hidden{Value: t.StoredIndex(slot.Column), Sequence: slot.Sequence.Qualified, Type: t.Columns[slot.Column].BaseOID})
	}
	for i, parent := range row.parents {
		key := t.Relation.ForeignKeys[parent.Reference]
		if at := d.Tx.View.Place(key.Parent.Group).Store; !parent.Secured && at != nil {
			row.parents[i].Secured = d.updates(at, key, parent.Values)
		}
	}
	return insert
}

// confirmDraws makes durable the ids of rows that were rolled back to a savepoint, which the client may have stored elsewhere.
func (d *Deferral) confirmDraws(written []*store.Store) error {
	for _, seen := range d.seen {
		if at, err := d.Stores.Get(seen.Store); err == nil && seen.Run != 0 && !slices.Contains(written, at) && !d.Tx.HasWritten(at) {
			ctx, cancel := context.WithTimeout(d.Tx.Context(), store.HoldLimit)
			g, err := at.Refresh(ctx)
			if cancel(); err != nil || g.Run() != seen.Run {
				return errOtherwise("Store " + at.Name + " has lost the primary that gave the transaction an id.")
			}
		}
	}
	return nil
}

// mayRunAlone says whether the client has yet to be sent any answer to a deferred statement.
func (d *Deferral) mayRunAlone() bool {
	return !d.has(func(item *deferred) bool { return !d.Out.Unsent(item.mark) })
}

// awaitBatch waits for the prepared participants of a batch whose decision the router has had to look up, and returns what its holes need.
func (d *Deferral) awaitBatch(stores []*store.Store, id xact.ID) ([]batch.Result, error) {
	ctx, cancel := context.WithTimeout(d.Life, store.HoldLimit)
	defer cancel()
	for _, at := range stores { // a barrier gives up sooner than a commit should
		if err := at.Retry(ctx, func(*store.Grant) error { return d.Tx.AwaitBarrierAt(ctx, at, txn.WholeStore) }); err != nil {
			return nil, txn.OutcomeUnknown(at, err)
		}
	}
	if !d.HasHoles() {
		return nil, nil
	}
	return d.hot.queue.Recall(id), nil
}

// takeOutcomes fills the holes of a transaction that is committed.
func (d *Deferral) takeOutcomes(outcomes []batch.Result) error {
	for item := range d.pending {
		if !item.hole {
			continue
		}
		if len(outcomes) < len(item.steps) {
			return txn.ErrResultsLost
		}
		var rows [][][]byte
		matched := 0
		for _, outcome := range outcomes[:len(item.steps)] {
			if !outcome.Matched {
				continue
			}
			if matched++; outcome.Values != nil {
				rows = append(rows, item.returned(outcome.Values))
			}
		}
		outcomes = outcomes[len(item.steps):]
		d.fillHole(item, rows, "UPDATE "+strconv.Itoa(matched))
	}
	d.items = nil
	return nil
}

// returned gives an update's results the formats that the client has asked for.
func (item *deferred) returned(values [][]byte) [][]byte {
	for i, field := range item.script.Fields() {
		if text, ok := shape.Text(field.DataTypeOID, values[i]); ok && state.ResultFormat(&item.request, i) == 0 {
			values[i] = append([]byte{}, text...)
		}
	}
	return values
}
