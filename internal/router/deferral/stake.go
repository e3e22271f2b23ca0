package deferral

import (
	"context"
	"slices"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/store"
)

// A product may sell out while an order is open that came when plenty was left. So once any row of a table runs low, all routers hear of that, and tell the
// queue of the rows that their open orders count on. Whoever could take the last of a row waits for those.

const (
	stakeEvery  = 100 * time.Millisecond
	stakedAfter = hot.SpreadsIn + 2*stakeEvery
)

// runsLow is announced as a table is.
func runsLow(table string) string { return "\x00low " + table }

func (item *deferred) runsLow() bool {
	return slices.ContainsFunc(item.steps, func(step shape.Step) bool { return step.Matches && !step.Ample })
}

// stake follows the answer to an update. It does not wait.
func (d *Deferral) stake(item *deferred) {
	origin, err := d.queueOrigin()
	if err != nil || item.matched() == 0 {
		return
	}
	ctx, end := context.WithCancel(context.Background())
	d.stakes = append(d.stakes, end)
	go func(rows []string, low string, at []int) {
		for !d.hot.heat.HasDeferredWrites(low) {
			if !sleep.For(ctx, stakeEvery) {
				return
			}
		}
		var t batch.Txn
		defer t.End()
		r := &batch.Request{Request: queue.Request{Want: queue.Stake, Rows: rows}, Origin: origin.Ref}
		if _, err := d.hot.queue.Ask(d.Life, &t, at, r, []*batch.Interned{origin}); err == nil {
			d.hot.queue.KeepRenewing(&t, r.Want, at, d.Tx.Activity())
			<-ctx.Done()
		}
	}(rowsOf(item), runsLow(item.table.Table), []int{item.at.Index})
}

func (d *Deferral) endStakes() {
	for _, end := range d.stakes {
		end()
	}
	d.stakes = nil
}

// mayOutwaitStakes is false of a transaction that others may be waiting for in the queue.
func (d *Deferral) mayOutwaitStakes(item *deferred) bool {
	return item.place == 0 && !d.ticket.taken && d.held == nil && d.hot.heat.HasDeferredWrites(batchedIn(item.table.Table)) &&
		!slices.ContainsFunc(rowsOf(item), func(row string) bool { return slices.Contains(d.updatedRows(), row) })
}

func (d *Deferral) outwaitStakes(item *deferred) error {
	if !sleep.For(d.Tx.Context(), stakedAfter-d.hot.heat.DeferredFor(runsLow(item.table.Table))) {
		return d.Tx.Interruption()
	}
	_, err := d.askQueue([]*store.Store{item.at}, &batch.Request{Request: queue.Request{Want: queue.Outwait, Rows: rowsOf(item)}})
	return err
}
