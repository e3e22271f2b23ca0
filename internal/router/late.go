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

var (
	fireDeferred = wire.Query{SQL: `SELECT cleave.fire_deferred_triggers()`}

	// hideToken follows deferred triggers, whose settings the router does not read back. These two would print parameters.
	hideToken = []wire.Query{{SQL: `SET LOCAL debug_print_plan = off`}, {SQL: `SET LOCAL log_parameter_max_length_on_error = 0`}}
)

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

// lateTriggers returns what the deferrable triggers of a table and its partitions do.
func (x *executor) lateTriggers(rel *catalog.Relation) (plans []*analyze.Plan) {
	for _, t := range rel.Triggers {
		if t.Deferrable {
			plans = append(plans, x.tx.View.Analyzer.Routine(t.Function, x.env.path))
		}
	}
	for _, child := range rel.Children {
		plans = append(plans, x.lateTriggers(child)...)
	}
	return plans
}

func (x *executor) defersUnruly(rel *catalog.Relation) bool {
	return slices.ContainsFunc(x.lateTriggers(rel), func(does *analyze.Plan) bool { return does.Opaque || does.Unknown || does.SessionState || does.Notes })
}

// runLateWork comes before a commit. It fires those triggers and checks every key, each of which can call for the other.
func (x *executor) runLateWork() error {
	pending := func(p *txn.Participant) bool { return x.notes(p).firesLate && p.Writer && p.Begun() }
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
	x.notes(p).firesLate = false
	queries := append([]wire.Query{fireDeferred}, hideToken...)
	if len(x.tx.View.Seeded) > 1 {
		queries = slices.Concat([]wire.Query{x.countUses(x.notes(p).ranOpaque)}, queries, []wire.Query{x.confirmUses()})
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
	if x.deferral.noteLateLocks(p); x.keys.active == nil {
		return nil
	}
	return x.keys.active.Ran(x.tx.Context(), &analyze.Plan{Catches: x.keys.catches})
}
