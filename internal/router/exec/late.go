package exec

import (
	"slices"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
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
func (x *Executor) firesLate(plan *analyze.Plan) bool {
	switch {
	case plan.Unknown:
		return plan.Kind != analyze.DDL
	case plan.Opaque, plan.State.WritesInCast, plan.SeenToWrite.Load():
		return slices.ContainsFunc(x.Tx.View.Catalog.Relations, x.defersUnruly)
	}
	return plan.SessionState && slices.ContainsFunc(plan.Writes, strategy.HasDeferrableTrigger)
}

func (x *Executor) defersUnruly(rel *catalog.Relation) bool {
	return slices.ContainsFunc(x.LateTriggers(rel), func(does *analyze.Plan) bool { return does.Opaque || does.Unknown || does.SessionState || does.Notes })
}

// readsLate says whether a statement may leave a trigger pending that reads tables.
func (x *Executor) readsLate(plan *analyze.Plan) bool {
	tables := plan.Writes
	if plan.Opaque || plan.SeenToWrite.Load() {
		tables = x.Tx.View.Catalog.Relations
	}
	return slices.ContainsFunc(tables, func(rel *catalog.Relation) bool {
		return slices.ContainsFunc(x.LateTriggers(rel), func(does *analyze.Plan) bool { return len(does.Reads) > 0 })
	})
}

// runLateWork comes before a commit. It fires those triggers and checks every key, each of which can call for the other.
func (x *Executor) runLateWork() error {
	pending := func(p *txn.Participant) bool { return x.conns.Of(p).firesLate && p.Writer && p.Begun() }
	for {
		if err := x.Tx.AwaitBarrierForDeferred(); err != nil {
			return err
		}
		for _, p := range x.Tx.Participants() {
			if pending(p) {
				if err := x.watchingScans(p, func() error { return x.fireLate(p) }); err != nil {
					return err
				}
			}
		}
		if err := x.Keys.CheckKeysToCommit(); err != nil {
			return err
		}
		if !slices.ContainsFunc(x.Tx.Participants(), pending) {
			return x.Tx.AwaitBarrierForDeferred()
		}
	}
}

func (x *Executor) fireLate(p *txn.Participant) error {
	x.conns.Of(p).firesLate = false
	queries := append([]wire.Query{fireDeferred}, state.HideToken...)
	if len(x.Tx.View.Seeded) > 1 {
		queries = slices.Concat([]wire.Query{x.CountUses(x.conns.Of(p).ranOpaque)}, queries, []wire.Query{x.ConfirmUses()})
	}
	if err := x.Tx.Open(p); err != nil {
		return err
	}
	for i := range queries {
		p.Conn().QueueSilent(&queries[i])
	}
	_, err := x.Tx.Send(p, &x.relay)
	if err = x.Tx.Confirm(txn.Run{At: p.Store, Routed: x.Tx.View, Plan: txn.AnyCode}, err); err != nil {
		_, err = x.Tx.Diagnose(x.ExplainPlaceholder(p.Store, &state.Request{Statement: analyze.Statement{Plan: &analyze.Plan{}}}, err), []*store.Store{p.Store}, x.Tx.View)
		return err
	}
	x.Deferral.NoteLateLocks(p)
	return x.Keys.FiredLate()
}

// FireEarly runs the client's SET CONSTRAINTS, and confirms what the triggers that it may fire have used.
func (x *Executor) FireEarly(set func() error) error {
	firing := slices.DeleteFunc(x.Tx.Begun(), func(p *txn.Participant) bool { return !p.Writer || !p.ReadsLate && !x.conns.Of(p).firesLate })
	routed, split := x.Tx.View, len(x.Tx.View.Seeded) > 1
	for _, p := range firing {
		inner := set
		if set = func() error { return x.watchingScans(p, inner) }; split {
			p.Owe(x.CountUses(x.conns.Of(p).ranOpaque))
		}
	}
	err := set()
	for _, p := range firing {
		if err == nil && split && x.conns.Of(p).firesLate {
			_, err = x.Tx.Exec(p, x.ConfirmUses())
		}
		err = x.Tx.Confirm(txn.Run{At: p.Store, Routed: routed, Plan: txn.AnyCode}, err)
	}
	return err
}
