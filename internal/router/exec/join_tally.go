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
	"cleave/internal/router/state"
)

// Before a shared join waits for a cut, it tries to do without one, by a tally (join/tally.go). Its leader's own statement goes in the same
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
	if !a.mayTally || a.x.Off.Has(shortcut.Tallies) || !a.mayShare(r) || slices.ContainsFunc(a.tables, func(t xact.Table) bool { return xact.SchemaCrossed(t.Store.Last().State) }) {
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
		m := a.member
		if m.sharedJoin == nil { // its shape is resting from sharing
			break
		}
		if m.leads() {
			err = a.leadTally(r, request)
		} else if a.answer, err = a.awaitLeader(); errors.Is(err, errLeaderFailed) {
			err = nil
		}
		a.leaveSharedJoin()
		if _, served := m.Finished(); a.answer != nil || err != nil || !served {
			break
		}
	}
	return err
}

func (a *across) leadTally(r *state.Request, request join.Request) error {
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
	answers := a.answerByTally(r, request)
	if err := a.Confirm(x.Tx.Context()); err != nil {
		return err
	}
	if answers != nil && answers[0].Tag != "" {
		a.answer = &answers[0]
	}
	m.Finish(answers)
	m.endTally(time.Since(began))
	x.Tx.RollBack()
	x.Tx.DropAll(a.snapshotted)
	return nil
}

// answerByTally returns nil after any error, since that may be anyone's. Each statement meets its own again.
func (a *across) answerByTally(r *state.Request, request join.Request) []wire.Answer {
	for _, p := range a.participants {
		p.Owe(limitCompanions)
		p.Owe(noWorkers)
	}
	home, finals, err := join.Tally(a.x.Tx.Context(), request, a.member.statements())
	if finals == nil || err != nil {
		return nil
	}
	return a.evaluateAll(r, home, finals)
}

func (all *sharedJoins) untilTally() time.Duration {
	all.mu.Lock()
	defer all.mu.Unlock()
	return time.Until(all.nextTally)
}

// beginTally closes it, since nobody may be answered from snapshots that are older than its statement.
func (j *sharedJoin) beginTally() time.Time {
	all, now := j.all, time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	j.close()
	all.nextTally = now.Add(min(tallyGap*all.lastTally, longestTallyGap))
	return now
}

func (j *sharedJoin) endTally(took time.Duration) {
	all := j.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.lastTally = took; len(j.Members) == 1 && all.open[j.Key] == nil {
		all.nextTally = time.Time{}
	}
}
