package settings

import (
	"slices"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// Code that may change its session is asked twice what it has done: behind its statement, and behind its commit, which ends the
// local changes. Neither takes a round trip of its own.

// ForeseeSettings ends a statement's pipeline with the queries of LearnSettings.
func (k *Keeper) ForeseeSettings(r *state.Request, leftovers wire.Query) {
	if p := r.RanAt; !deallocates(r) {
		k.Tx.Restate(p)
		k.changed.Of(p).learnt = p.Foresee(k.learningQueries(r, leftovers)...)
	}
}

var modeQuery = wire.Query{SQL: `SELECT pg_catalog.current_setting('transaction_read_only'), ` + txn.HasWritten}

func (k *Keeper) learningQueries(r *state.Request, leftovers wire.Query) []wire.Query {
	search := "true"
	if k.endsAtOnce(r) {
		search = txn.HasWritten
	}
	return []wire.Query{k.settingsQuery(r.RanAt, search, true), leftovers, modeQuery, k.envQuery()}
}

// endsAtOnce says whether nothing but a write's triggers and keys can run under a statement's settings before the commit.
func (k *Keeper) endsAtOnce(r *state.Request) bool {
	return r.Alone && k.Tx.Alone && r.RanAt.Begun() && !r.Hold && len(k.Tx.Participants()) == 1
}

// mayWeakenCommit says whether code may run inside a participant's COMMIT, and so have the last word on synchronous_commit.
func (k *Keeper) mayWeakenCommit(p *txn.Participant) bool {
	return p.Begun() && p.Writer && k.changed.Of(p).unknown &&
		(p.MustDecide || k.Pinned[p.Store] != nil || k.Tx.ChangedSchema || !k.changed.Of(p).wroteNothing &&
			(p.Store.Last().State.Unsurveyed || slices.ContainsFunc(k.Tracker.Latest().Catalog.Relations, strategy.MayDeferTriggers)))
}

// ForeseeLasting follows a participant's COMMIT with the queries of KeepSettings. Dynamic SQL has seldom changed a setting, so its
// connection is then given the old ones at once.
func (k *Keeper) ForeseeLasting(p *txn.Participant) {
	c := k.changed.Of(p)
	if !k.Tx.SettingsLast || !c.unknown || p.Conn().Pinned() || k.Tx.ChangedSchema || k.mayWeakenCommit(p) || k.Env.Encoding != k.Tx.Env.Encoding {
		return
	}
	c.lasted = p.Foresee(append(k.lastingQueries(p), optionsQuery, k.envQuery())...)
	if c.wiping = c.opaque && p.Conn().Encoding == k.Env.Encoding; c.wiping {
		k.Tx.QueueWipe(p, k.Settings)
	}
}

// RiskAfterCommit is RiskSettings for code that no plan showed. It returns false if KeepSettings could miss a change, or take another for the last.
func (k *Keeper) RiskAfterCommit(p *txn.Participant, st analyze.Statement) bool {
	rival := func(other *txn.Participant) bool {
		return other != p && (k.changed.Of(other).unknown || k.changed.Of(other).names != nil)
	}
	if c := k.changed.Of(p); c.wiping || st.Opaque || st.State.HidesSetting || slices.ContainsFunc(k.Tx.Participants(), rival) {
		return false
	}
	k.changed.Of(p).lasted = txn.Questions{}
	k.RiskSettings(p, &state.Request{Statement: st})
	return true
}

func (k *Keeper) lastingQueries(p *txn.Participant) []wire.Query {
	return append([]wire.Query{k.settingsQuery(p, "true", false)}, k.residueQueries(p)...)
}

// readLasting is readEnv for lastingQueries.
func (k *Keeper) readLasting(p *txn.Participant) (*state.Env, []wire.Result, error) {
	if answers := k.changed.Of(p).lasted.Answers(); answers != nil {
		return splitEnv(p.Conn(), answers)
	}
	return k.readEnv(p.Conn(), k.lastingQueries(p)...)
}
