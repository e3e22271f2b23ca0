package router

import (
	"log/slog"

	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// choose asks how a statement runs. The caller gives what it knows of the statement's stores and earlier tries.
func (x *executor) choose(r *request, s strategy.Statement) (strategy.Strategy, strategy.Reason) {
	tx := &x.tx
	s.Plan = r.Plan
	s.Request = strategy.Request{
		Alone: r.alone, Simple: r.simple, Followed: r.next == 'B' || r.next == 'P',
		RowLimit: r.portal.MaxRows > 0, Portal: r.portal.Name != "", Rewritten: r.rewritten, Temporary: x.temporaryRules && x.usesTemporary(r.Plan),
	}
	s.Session = strategy.Session{
		Catalog: tx.View.Catalog, Split: len(tx.View.Seeded) > 1,
		KeepsSnapshot: tx.KeepsSnapshot(), Frozen: tx.Frozen != nil, ChangedSchema: tx.ChangedSchema,
		Deferring: x.deferral.any(), KeysPending: x.keys.hasPending(),
		Pinned: len(x.pinned) > 0, Timed: x.env.timeouts.statement > 0, NoBarrier: tx.NoBarrier,
	}
	how, why := strategy.Choose(&s)
	if how != strategy.Routed && slog.Default().Enabled(x.life, slog.LevelDebug) {
		slog.Debug("a statement's strategy", "statement", r.Shape, "strategy", how, "why", why)
	}
	return how, why
}

// chooseAt is choose for a statement whose tables are all in one store.
func (x *executor) chooseAt(p *txn.Participant, r *request, declined strategy.Strategy) strategy.Strategy {
	home := strategy.Home{Begun: p.Begun(), Wrote: p.Wrote, Savepoints: x.conns.of(p).ranAhead}
	if g := p.Store.Last(); g != nil {
		home.State = g.State
	}
	how, _ := x.choose(r, strategy.Statement{Stores: 1, Home: home, Declined: declined})
	return how
}
