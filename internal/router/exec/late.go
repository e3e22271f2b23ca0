package exec

import (
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A deferred trigger runs inside COMMIT or PREPARE, after the commit's safeguards. There it could turn synchronous_commit off,
// use what is another store's, or write a key that nobody would check. So one that may is fired beforehand.

// queueRoundHead goes ahead of a statement whose deferred triggers may defer something in turn. See cleave.head_round.
func (x *Executor) queueRoundHead(p *txn.Participant, plan *analyze.Plan) {
	tables := plan.Writes
	if plan.Opaque || plan.SeenToWrite.Load() || plan.Unknown && plan.MayWrite {
		tables = x.Tx.View.Catalog.Relations
	}
	defers := func(does *analyze.Plan) bool {
		return does.Opaque || does.Unknown || slices.ContainsFunc(does.Writes, strategy.HasDeferrable)
	}
	unlisted := plan.MayWrite && plan.Kind != analyze.DDL && (plan.Unknown || x.Tx.ChangedSchema) // its triggers may be in no catalog
	if p.Begun() && txn.TakesSnapshot(plan.Kind) &&
		(unlisted || slices.ContainsFunc(tables, func(rel *catalog.Relation) bool { return slices.ContainsFunc(x.LateTriggers(rel), defers) })) {
		p.Conn().QueueSilent(&wire.Query{SQL: `SELECT cleave.head_round()`})
	}
}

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
	if err := x.Keys.CheckKeys(); err != nil {
		return err
	}
	if x.Env.Timeouts.Statement > 0 && (x.hasUnfired() || x.Keys.HasDeferred()) {
		x.Tx.LiftTimeout()
	}
	var violation *pgconn.PgError
	if x.hasUnfired() && x.Keys.HasDeferred() {
		var err error
		if violation, err = x.Keys.Enforcer().BeforeTriggers(x.Tx.Context()); err != nil {
			return x.Keys.AfterKeyChecks(err)
		}
	}
	for x.hasUnfired() {
		if err := x.fireAllLate(); err != nil {
			return err
		}
	}
	if err := x.Keys.AfterKeyChecks(x.Keys.CheckKeysToCommit()); err != nil {
		return err
	}
	if violation != nil {
		return foreignkey.ErrMended(violation)
	}
	return x.Tx.AwaitBarrierForDeferred()
}

func (x *Executor) mustFire(p *txn.Participant) bool {
	return x.conns.Of(p).firesLate && p.Writer && p.Begun()
}

func (x *Executor) hasUnfired() bool {
	return x.Keys.HasUnfired() || slices.ContainsFunc(x.Tx.Participants(), x.mustFire)
}

func (x *Executor) fireAllLate() error {
	if err := x.Deferral.ProbeNow(); err != nil {
		return err
	}
	if err := x.Tx.AwaitBarrierForDeferred(); err != nil {
		return err
	}
	for _, p := range x.Tx.Participants() {
		if x.mustFire(p) {
			if err := x.watchingScans(p, func() error { return x.fireLate(p) }); err != nil {
				return err
			}
		}
	}
	return x.Keys.FireLate()
}

func (x *Executor) fireLate(p *txn.Participant) error {
	x.conns.Of(p).firesLate = false
	queries := append([]wire.Query{x.Keys.Enforcer().FireDeferred()}, state.HideToken...)
	if len(x.Tx.View.Seeded) > 1 {
		queries = slices.Concat([]wire.Query{x.CountUses(x.lateLocks(p))}, queries, []wire.Query{x.ConfirmUses()})
	}
	if err := x.Tx.Open(p); err != nil {
		return err
	}
	for i := range queries {
		p.Conn().QueueSilent(&queries[i])
	}
	err := x.Tx.Send(p, &x.relay)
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
			p.Owe(x.CountUses(x.lateLocks(p)))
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
