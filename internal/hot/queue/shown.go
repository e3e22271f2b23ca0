package queue

import (
	"slices"
	"time"
)

// A member is shown once a borrower has been lent a value of its. On one PostgreSQL it would be committed by then. So whatever
// begins afterwards must wait for its decision: statements do by Await, and later members by their place among the batches.
//
// If that takes long, the loan is called in. Its heirs fail, so nobody has rightly seen the member, which goes on as any other does.

// showing is a member's standing in that.
type showing struct {
	licensed bool   // it may be shown, and its batch checks the licence
	calledIn bool   // it is not to be shown again
	number   uint64 // among those that have been shown, from 1
	trails   uint64 // the last of those when it asked to commit
}

// Repaid is the Action that ends each Await which has returned this number or a lower one.
type Repaid struct{ Number uint64 }

type wait struct {
	number uint64
	since  time.Time
}

// Await begins a wait for all that has been shown. It returns 0 if there is nothing to wait for.
func (q *Queue) Await(now time.Time) (number uint64) {
	if !q.HasShown() {
		return 0
	}
	if n := len(q.waits); n == 0 || q.waits[n-1].number < q.shownCount {
		q.waits = append(q.waits, wait{q.shownCount, now})
	}
	return q.shownCount
}

// HasShown says whether any member that has been shown is undecided.
func (q *Queue) HasShown() bool { return slices.ContainsFunc(q.shown, (*txn).isShown) }

func (t *txn) isShown() bool { return t.number != 0 && t.handed != nil }

func (q *Queue) pruneShown() {
	q.shown = slices.DeleteFunc(q.shown, func(t *txn) bool { return !t.isShown() })
}

// mayShow says whether the last of a chain can be shown now. One that has met a lock would keep all others waiting.
func (q *Queue) mayShow(t *txn) bool {
	return !t.calledIn && t.delays == 0 && !t.stranded && q.Licensed(t.id, true) && (t.licensed || !t.isDeciding())
}

func (t *txn) isDeciding() bool { return t.batch != nil && !t.batch.turned.IsZero() }

func (q *Queue) show(t *txn) {
	if t.licensed = true; t.number == 0 {
		q.shownCount++
		t.number, q.shown = q.shownCount, append(q.shown, t)
	}
}

// needsLicence comes as a batch gets its turn. Its members may yet be shown while it decides.
func (q *Queue) needsLicence(b *Batch) (needs bool) {
	for _, t := range b.members {
		t.licensed = t.licensed || t.handed != nil && q.Licensed(t.id, false)
		needs = needs || t.licensed
	}
	return needs
}

// trails says whether any member matches that was shown before this one asked to commit.
func (q *Queue) trails(t *txn, matches func(*txn) bool) bool {
	return slices.ContainsFunc(q.shown, func(other *txn) bool {
		return other.isShown() && other.number <= t.trails && other != t && matches(other)
	})
}

// trailsOutside says whether a member must wait for a later batch than b.
func (a *advance) trailsOutside(t *txn, b *Batch) bool {
	if !t.follows(func(link) bool { return true }) { // an heir would gain nothing
		a.callInOverdue(wait{t.trails, t.since})
	}
	return a.trails(t, func(other *txn) bool { return other.batch == nil || other.batch != b && other.batch.stamp == 0 })
}

// awaitsShown parks a batch whose members trail those of an earlier one.
func (q *Queue) awaitsShown(b *Batch) bool {
	waits := slices.ContainsFunc(b.members, func(t *txn) bool {
		return q.trails(t, func(other *txn) bool {
			return other.batch != nil && other.batch.stamp != 0 && other.batch.stamp < b.stamp
		})
	})
	if waits && !slices.Contains(q.parked, b) {
		q.parked = append(q.parked, b)
	}
	return waits
}

func (a *advance) callInOverdue(w wait) {
	waited := a.now.Sub(w.since)
	for i := 0; waited > longHold && i < len(a.shown); i++ {
		if t := a.shown[i]; t.isShown() && t.number <= w.number && (t.delays > 0 || waited > a.tempo.patience(a.now)) {
			t.callIn()
		}
	}
}

// callIn is false if it is too late, since an heir may be committed.
func (t *txn) callIn() bool {
	if slices.ContainsFunc(t.heirs, (*txn).isDeciding) {
		return false
	}
	t.loseHeirs()
	t.calledIn, t.number = true, 0
	return true
}

// Unlicense calls in all of a lane's loans. It is false if that is too late for some, whose batch may yet find its licence.
func (q *Queue) Unlicense(lane string) bool {
	for i, action := range q.actions { // its owner would no longer know which licence to check
		if turn, is := action.(Turn); is && turn.Licensed && turn.lane == q.lanes[lane] {
			turn.Go = false
			q.actions[i] = turn
		}
	}
	all := true
	for _, t := range q.line {
		if t.licensed && t.Lane == lane {
			t.licensed, all = false, (!t.isShown() || t.callIn()) && all
			t.loseHeirs()
		}
	}
	return all
}

// endWaits ends an Advance.
func (a *advance) endWaits() {
	for len(a.waits) > 0 {
		w := a.waits[0]
		a.callInOverdue(w)
		if a.pruneShown(); len(a.shown) > 0 && a.shown[0].number <= w.number {
			break
		}
		a.waits, a.actions = a.waits[1:], append(a.actions, Repaid{w.number})
	}
	a.pruneShown()
	a.waiting = a.waiting || len(a.waits) > 0
}
