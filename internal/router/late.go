package router

import (
	"slices"

	"cleave/internal/pg/wire"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A deferred trigger runs inside COMMIT or PREPARE, after the commit's safeguards. There it could turn synchronous_commit off,
// use what is another store's, or write a key that nobody would check. So one that may is fired beforehand. The rest are
// left to the commit, because a trigger that is fired early can no longer defer a constraint.

var fireDeferred = wire.Query{SQL: `SELECT cleave.fire_deferred_triggers()`}

// firesLate says whether a statement may leave such a trigger pending. Those of a temporary table are in no catalog.
func (x *executor) firesLate(plan *analyze.Plan) bool {
	switch {
	case plan.Unknown:
		return plan.Kind != analyze.DDL
	case plan.Opaque, plan.State.WritesInCast, plan.SeenToWrite.Load():
		return slices.ContainsFunc(x.tx.View.Catalog.Relations, x.defersUnruly)
	}
	return plan.SessionState && slices.ContainsFunc(plan.Writes, strategy.HasDeferrableTrigger)
}

func (x *executor) defersUnruly(rel *catalog.Relation) bool {
	return slices.ContainsFunc(x.lateTriggers(rel), func(does *analyze.Plan) bool { return does.Opaque || does.Unknown || does.SessionState || does.Notes })
}

// runLateWork comes before a commit. It fires those triggers and checks every key, each of which can call for the other.
func (x *executor) runLateWork() error {
	pending := func(p *txn.Participant) bool { return x.conns.of(p).firesLate && p.Writer && p.Begun() }
	for {
		if err := x.tx.AwaitBarrierForDeferred(); err != nil {
			return err
		}
		for _, p := range x.tx.Participants() {
			if pending(p) {
				if err := x.fireLate(p); err != nil {
					return err
				}
			}
		}
		if err := x.keys.checkKeysToCommit(); err != nil {
			return err
		}
		if !slices.ContainsFunc(x.tx.Participants(), pending) {
			return x.tx.AwaitBarrierForDeferred()
		}
	}
}

func (x *executor) fireLate(p *txn.Participant) error {
	x.conns.of(p).firesLate = false
	queries := append([]wire.Query{fireDeferred}, hideToken...)
	if len(x.tx.View.Seeded) > 1 {
		queries = slices.Concat([]wire.Query{x.countUses(x.conns.of(p).ranOpaque)}, queries, []wire.Query{x.confirmUses()})
	}
	if err := x.tx.Open(p); err != nil {
		return err
	}
	for i := range queries {
		p.Conn().QueueSilent(&queries[i])
	}
	if _, err := x.tx.Send(p, &x.relay); err != nil {
		_, err = x.tx.Diagnose(x.explainPlaceholder(p.Store, &request{Statement: analyze.Statement{Plan: &analyze.Plan{}}}, err), []*store.Store{p.Store}, x.tx.View)
		return err
	}
	x.deferral.noteLateLocks(p)
	return x.keys.firedLate()
}
