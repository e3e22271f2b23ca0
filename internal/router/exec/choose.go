package exec

import (
	"log/slog"

	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// Choose asks how a statement runs. The caller gives what it knows of the statement's stores and earlier tries.
func (x *Executor) Choose(r *state.Request, s strategy.Statement) (strategy.Strategy, strategy.Reason) {
	tx := &x.Tx
	s.Plan = r.Plan
	s.Request = strategy.Request{
		Alone: r.Alone, Simple: r.Simple, Followed: r.Next == 'B' || r.Next == 'P',
		RowLimit: r.Portal.MaxRows > 0, Portal: r.Portal.Name != "", Rewritten: r.Rewritten, Temporary: x.TemporaryRules && x.UsesTemporary(r.Plan),
	}
	s.OneRow = s.Stores == 1 && r.Kind == analyze.Update && x.Deferral.UpdatesOneRow(r, !s.Home.Begun)
	s.Session = strategy.Session{
		Catalog: tx.View.Catalog, Split: len(tx.View.Seeded) > 1,
		KeepsSnapshot: tx.KeepsSnapshot(), Frozen: tx.Frozen != nil, ChangedSchema: tx.ChangedSchema,
		Deferring: x.Deferral.Any(), Holder: x.Deferral.Holds(), KeysPending: x.Keys.HasPending(),
		Pinned: len(x.Pinned) > 0, Timed: x.Env.Timeouts.Statement > 0, Off: x.Off,
		Standby: x.Env.Standby && r.Alone && !r.Time.Statement && !tx.Connected() && len(tx.Log) == 0,
	}
	how, why := strategy.Choose(&s)
	if how != strategy.Routed && slog.Default().Enabled(x.Life, slog.LevelDebug) {
		slog.Debug("a statement's strategy", "statement", r.Shape, "strategy", how, "why", why)
	}
	return how, why
}

// chooseAt is choose for a statement whose tables are all in one store.
func (x *Executor) chooseAt(p *txn.Participant, r *state.Request, declined strategy.Strategy) strategy.Strategy {
	home := strategy.Home{Begun: p.Begun(), Wrote: p.Wrote, Locked: x.Deferral.LockedTables(), Savepoints: x.conns.Of(p).ranAhead}
	if g := p.Store.Last(); g != nil {
		home.State = g.State
	}
	how, _ := x.Choose(r, strategy.Statement{Stores: 1, Home: home, Declined: declined})
	return how
}
