package deferral

import (
	"slices"

	"cleave/internal/base/shortcut"
	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// A read that makes deferred updates run would cost all who wait for their rows one more round trip. So it goes in their pipeline.

// takesAlong says whether the statement for which these are run can do so. Their group is its own, so their fence covers it.
func (d *Deferral) takesAlong(p *txn.Participant, items []*deferred) bool {
	r := d.waiting
	if r == nil || !strategy.PlainRead(r.Plan) || !r.Only(0) || r.State.Calls || clock.MaySpellTime(r.Plan, &r.Query) || !r.EndsPipeline() || r.Portal.MaxRows > 0 ||
		!state.ParamsFit(r) || d.Tx.KeepsSnapshot() || len(d.Pinned) > 0 || d.HasOwnObjects() || d.keys.HasPending() ||
		len(txn.CrossedReads(p.Store.Last().State, r.Plan)) > 0 || d.Off.Has(shortcut.ReadsWithFlush) {
		return false
	}
	return !d.has(func(item *deferred) bool {
		return !slices.Contains(items, item) || !item.isUpdate() || item.hole || d.burying(item) != nil || item.table.Group != r.Reads[0].Group
	})
}

// execTakingAlong is Tx.Exec for the queries of some deferred statements.
func (d *Deferral) execTakingAlong(p *txn.Participant, items []*deferred, queries []wire.Query) ([]wire.Result, error) {
	if !d.takesAlong(p, items) {
		return d.Tx.Exec(p, queries...)
	}
	r, early := d.waiting, &state.Early{}
	results, err := d.Tx.ExecAnd(p, queries, early, func() {
		p.Conn().QueueRelay(&r.Query, r.Portal, (*wire.Tag)(&early.Tag))
		p.QueueSchemaCheck(r.Version)
		*early = state.Early{At: p, Plan: r.Plan, Queued: p.Conn().Queued}
	})
	if len(results) < len(queries) || txn.IsLost(err) {
		return results, err
	}
	if err != nil && d.keys.HasPending() { // whose check would have come first
		return results, errOtherwise("A query has failed before the keys of an answered update could be checked: " + err.Error())
	}
	r.Early, early.Err = early, err
	return results, nil
}
