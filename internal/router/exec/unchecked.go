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
		x.unchecked = append(x.unchecked, unchecked{r.Statement, p, failed})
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
		lasting |= analyze.SessionState | analyze.Settings | analyze.Temp
	}
	return gain.Traits&lasting != 0 || gain.State.Stays
}
