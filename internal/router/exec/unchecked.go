package exec

import (
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// Some code runs after its statement's schema check (migrated.go), or keeps that from running: a deferred trigger, a cursor's
// function, a statement that fails. Its connection is checked as the transaction ends, and closed if the schema has changed. If the
// change could have left something of the session's there, the session ends too, as when a pinned connection is lost.

type unchecked struct {
	analyze.Statement
	at     *txn.Participant
	failed bool // so that only what no rollback undoes can be left
	kept   bool // its settings have been read back
}

// NoteFailed follows a statement that has failed in a store.
func (x *Executor) NoteFailed(p *txn.Participant, r *state.Request) { x.noteUnchecked(p, r, true) }

// noteLaterCode follows one that has succeeded.
func (x *Executor) noteLaterCode(r *state.Request) {
	if r.State.Calls && (r.Kind == analyze.Declare || r.Portal.Name != "" || slices.ContainsFunc(r.Writes, strategy.HasDeferrableTrigger)) {
		x.noteUnchecked(r.RanAt, r, false)
	}
}

func (x *Executor) noteUnchecked(p *txn.Participant, r *state.Request, failed bool) {
	known := func(u unchecked) bool { return u.Plan == r.Plan && u.at == p && u.failed == failed }
	if p != nil && x.mayBeOutplanned(r) && !slices.ContainsFunc(x.unchecked, known) {
		p.CheckSchemaAtEnd(r.Version)
		x.unchecked = append(x.unchecked, unchecked{Statement: r.Statement, at: p, failed: failed})
	}
}

// KeepLaterSettings follows a commit. It has the settings read back that such code has made, if it can tell which those are.
func (x *Executor) KeepLaterSettings() {
	for i, u := range x.unchecked {
		if u.at.CheckSchemaNow(); u.failed || !u.at.Outplanned || u.at.Conn() == nil {
			continue
		}
		gain, err := x.gainOf(x.Life, u.at.Store, u.Statement)
		if err != nil || gain.Traits&(analyze.SessionState|analyze.Settings) == 0 {
			continue
		}
		if later, err := x.Tracker.Latest().Analyzer.Get(u.SQL, u.Path); err == nil {
			x.unchecked[i].kept = x.Keeper.RiskAfterCommit(u.at, later[0])
		}
	}
}

// reviewUnchecked follows the release of the transaction's connections.
func (x *Executor) reviewUnchecked() {
	for _, u := range x.unchecked {
		if u.at.Outplanned && x.Doomed == nil && x.mayHaveLost(u) {
			x.Doomed = sqlstate.Errorf(sqlstate.SessionLost,
				"terminating connection because a schema change overtook its last transaction, whose new settings or locks in store %s were lost", u.at.Store.Name)
		}
	}
	x.unchecked = nil
}

func (x *Executor) mayHaveLost(u unchecked) bool {
	gain, err := x.gainOf(x.Life, u.at.Store, u.Statement)
	if err != nil {
		return true
	}
	var lasting analyze.Traits
	if !u.at.LocksKnown {
		lasting = analyze.SessionLock
	}
	if !u.failed {
		lasting |= analyze.Temp
	}
	if !u.failed && !u.kept {
		lasting |= analyze.SessionState | analyze.Settings
	}
	return gain.Traits&lasting != 0 || gain.State.Stays
}
