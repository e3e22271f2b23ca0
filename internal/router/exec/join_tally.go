package exec

import (
	"errors"
	"slices"
	"time"

	"cleave/internal/base/shortcut"
	"cleave/internal/base/sleep"
	"cleave/internal/commit/xact"
	"cleave/internal/cross/join"
	"cleave/internal/pg/wire"
	"cleave/internal/router/carpool"
	"cleave/internal/router/state"
)

// Before a party waits for a cut, it tries to do without one, by a tally (join/tally.go). Its host's own statement goes in the same
// pipelines as the others.

const (
	tallyTries = 3
	// In a crowd a shape's tallies begin tallyGap times the length of one apart, since their locks and stamps cost more than their rows.
	tallyGap        = 2
	longestTallyGap = 12 * time.Millisecond
)

// noWorkers keeps what a fetch reads in its own backend's counts.
var noWorkers = wire.Query{SQL: "SET LOCAL max_parallel_workers = 0"}

// tally gives the statement its answer, or else leaves it ready for a cut.
func (a *across) tally(r *state.Request, request join.Request) (err error) {
	request.Optimistic = a
	if !a.mayTally || a.x.Off.Has(shortcut.Tallies) || !a.mayJoinParty(r) || slices.ContainsFunc(a.tables, func(t xact.Table) bool { return xact.SchemaCrossed(t.Store.Last().State) }) {
		return nil
	}
	me := join.AsCompanion(request)
	for try := 0; try < tallyTries && join.MayTally(request, me); try++ {
		if a.x.Tx.DropAll(a.snapshotted); try > 0 { // most likely a commit is part of the way through
			if err := a.Barrier(r.Reads)(a.x.Tx.Context()); err != nil {
				return err
			}
		}
		a.enrolment(r, me)(nil)
		party := a.member.party
		if party == nil { // its shape is resting from parties
			break
		}
		if a.member.seat == host {
			err = a.hostTally(r, request, me)
		} else if a.answer, err = a.awaitHost(); errors.Is(err, errHostFailed) {
			err = nil
		}
		if a.leaveParty(); a.answer != nil || err != nil || !party.wasServed() {
			break
		}
	}
	return err
}

func (a *across) hostTally(r *state.Request, request join.Request, me join.Companion) error {
	x, m := a.x, a.member
	sleep.For(x.Tx.Context(), m.all.untilTally())
	began := m.beginTally()
	for _, p := range a.snapshotted {
		if err := x.Tx.Connect(p); err != nil {
			return err
		}
	}
	if err := a.hold(); err != nil { // which takes the snapshots
		return err
	}
	answers := a.answerByTally(r, request, append(slices.Clip(m.party.companions), me), append(slices.Clip(m.party.described), r.Portal.Describe))
	if err := a.Confirm(x.Tx.Context()); err != nil {
		return err
	}
	if n := len(answers) - 1; n >= 0 && answers[n].Tag != "" {
		a.answer = &answers[n]
	}
	m.end(answers)
	m.endTally(time.Since(began))
	x.Tx.RollBack()
	x.Tx.DropAll(a.snapshotted)
	return nil
}

// answerByTally returns nil after any error, since that may be anyone's. Each statement meets its own again.
func (a *across) answerByTally(r *state.Request, request join.Request, all []join.Companion, described []bool) []carpool.Answer {
	for _, p := range a.participants {
		p.Owe(limitCompanions)
		p.Owe(noWorkers)
	}
	home, finals, err := join.Tally(a.x.Tx.Context(), request, all)
	if finals == nil || err != nil {
		return nil
	}
	return a.evaluateAll(r, home, finals, described)
}

func (all *parties) untilTally() time.Duration {
	all.mu.Lock()
	defer all.mu.Unlock()
	return time.Until(all.nextTally)
}

// beginTally closes the party, since nobody may be answered from snapshots that are older than its statement.
func (m membership) beginTally() time.Time {
	all, now := m.all, time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	m.close()
	all.nextTally = now.Add(min(tallyGap*all.lastTally, longestTallyGap))
	return now
}

func (m membership) endTally(took time.Duration) {
	all := m.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.lastTally = took; len(m.party.companions) == 0 && all.open[m.key] == nil {
		all.nextTally = time.Time{}
	}
}
