package deferral

import (
	"context"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/router/state"
	"cleave/internal/store"
)

// A product may sell out while an order is open that came when plenty was left. So once any row of a table runs low, all routers hear of that, and tell the
// queue of the rows that their open orders count on. Whoever could take the last of a row waits for those.

const (
	interestEvery   = 100 * time.Millisecond
	interestedAfter = hot.SpreadsIn + 2*interestEvery
)

// runsLow is announced as a table is.
func runsLow(table string) string { return "\x00low " + table }

func (item *deferred) runsLow() bool {
	return slices.ContainsFunc(item.steps, func(step shape.Step) bool { return step.Matches && !step.Ample })
}

// declareInterest follows the answer to an update. It does not wait.
func (d *Deferral) declareInterest(item *deferred) {
	origin, err := d.queueOrigin()
	if err != nil || item.matched() == 0 {
		return
	}
	if size := sizeOf(item.amount()); size > 0 {
		d.announce(takenBy(item.table.Table, 0))
		d.announce(takenBy(item.table.Table, size))
	}
	ctx, end := context.WithCancel(context.Background())
	d.interests = append(d.interests, end)
	rows, low, at := rowsOf(item), runsLow(item.table.Table), []int{item.at.Index}
	contain.Go(func() {
		for !d.hot.heat.HasDeferredWrites(low) {
			if !sleep.For(ctx, interestEvery) {
				return
			}
		}
		var t batch.Txn
		defer t.End()
		r := &batch.Request{Request: queue.Request{Want: queue.Interest, Rows: rows}, Origin: origin.Ref}
		if _, err := d.hot.queue.Ask(d.Life, &t, at, r, []*batch.Interned{origin}); err == nil {
			d.hot.queue.KeepRenewing(&t, r.Want, at, d.Tx.Activity(d.hot.isJammed))
			<-ctx.Done()
		}
	})
}

func (d *Deferral) endInterests() {
	for _, end := range d.interests {
		end()
	}
	d.interests = nil
}

// mayOutwaitInterests is false of a transaction that others may be waiting for in the queue.
func (d *Deferral) mayOutwaitInterests(item *deferred) bool {
	return item.place == 0 && !d.ticket.taken && d.held == nil && d.hot.heat.HasDeferredWrites(batchedIn(item.table.Table)) &&
		!slices.ContainsFunc(rowsOf(item), func(row string) bool { return slices.Contains(d.updatedRows(), row) })
}

func (d *Deferral) outwaitInterests(item *deferred) error {
	if !sleep.For(d.Tx.Context(), interestedAfter-d.hot.heat.DeferredFor(runsLow(item.table.Table))) {
		return d.Tx.Interruption()
	}
	_, err := d.askQueue([]*store.Store{item.at}, &batch.Request{Request: queue.Request{Want: queue.Outwait, Rows: rowsOf(item)}})
	return err
}

// outwaitAsHolder comes before an update that must lock its row, while others of its table are deferred. If that row can run out, it is
// rehearsed all the same, to learn whether it could take the last.
func (d *Deferral) outwaitAsHolder(r *state.Request) error {
	u := &d.use
	if u.template == nil || u.Kind != shape.Update || d.held != nil || d.ticket.taken ||
		!d.hot.heat.HasDeferredWrites(batchedIn(u.Table.Qualified)) || d.obstacle(r) != "" {
		return nil
	}
	at, err := d.Tx.Locate(u.Table, true)
	if err != nil || d.Tx.HasWritten(at) || d.mayHaveLocked(u.Table) {
		return err
	}
	sc, obstacle := d.scriptOfWrite(d.use.template, at)
	if obstacle != "" || !sc.probe.RunsOut {
		return nil
	}
	if item := (&deferred{at: at, table: sc.probe.Table, script: sc}); d.leavesLess(r, item, 1) {
		return d.outwaitInterests(item)
	}
	return nil
}

// leavesLess says whether an update that may wait for interests would leave too little for so many of its like.
func (d *Deferral) leavesLess(r *state.Request, item *deferred, likes int) bool {
	_, a, err := d.probeUpdate(r, item, likes)
	return err == nil && a == answer{} && d.mayOutwaitInterests(item) &&
		slices.ContainsFunc(item.steps, func(step shape.Step) bool { return step.Matches && step.Passes && !step.Plenty })
}

// A row can have plenty for small orders and too little for a large one that is open. So routers also tell each other how large those are.

const maxSize = 15

// sizeOf returns the least n for which an amount is under 4 << 2n.
func sizeOf(amount uint64) int { return min(max(bits.Len64(amount)-1, 0)/2, maxSize) }

// takenBy is announced as a table is. Size 0 stands for any other.
func takenBy(table string, size int) string { return "\x00size " + strconv.Itoa(size) + " " + table }

// amount guesses how much an update takes, as the largest integer that its condition and checks are given. No answer rests on that.
func (item *deferred) amount() (most uint64) {
	change := item.script.probe.Spec.Update
	for _, step := range item.steps {
		for i, input := range change.Inputs {
			text, _ := shape.Text(input.Carrier, step.Inputs[i])
			n, err := strconv.ParseUint(strings.TrimPrefix(text, "-"), 10, 32)
			if err == nil && n > max(most, 1) && strings.Contains(change.Guard+change.Passes, shape.InputName(i)) {
				most = n
			}
		}
	}
	return max(most, 1)
}

// endangersLarger is for an update that leaves enough for so many rivals of its own size.
func (d *Deferral) endangersLarger(r *state.Request, item *deferred, rivals int) bool {
	known := func(size int) bool { return d.hot.heat.HasDeferredWrites(takenBy(item.table.Table, size)) }
	if !known(0) || d.Tx.HasWritten(item.at) {
		return false
	}
	size := maxSize
	for size > 0 && !known(size) {
		size--
	}
	likes := int(4<<(2*size)/item.amount()) + 1 //nolint:gosec // it is under 1 << 33
	return likes > rivals && d.leavesLess(r, new(*item), min(likes, 1<<28))
}
