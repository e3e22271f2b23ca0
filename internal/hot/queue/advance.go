package queue

import (
	"slices"
	"time"
)

// pass is what one Advance knows of the transactions that want a row and came earlier than the one at hand.
type pass struct {
	number      uint64
	holderAhead bool // waits for the row
	memberAhead bool // waits for it
	readyAhead  bool // and holders are to let it go first
	drawAhead   bool // a member will draw its ids once the row's tickets are in, so no further ones are issued
	batch       *Batch
}

// advance is one walk along the line.
type advance struct {
	*Queue
	now     time.Time
	forming map[string]*Batch // by lane
	scouts  []string
	more    uint64 // the stamp of the earliest ticket that may yet name further rows
	waiting bool
}

// Advance grants what can be granted. If anything still waits, it must be called again soon even without an event.
func (q *Queue) Advance(now time.Time) (actions []Action, waiting bool) {
	q.passes++
	a := advance{Queue: q, now: now}
	q.line = slices.DeleteFunc(q.line, func(t *txn) bool { return t.ended && t.batch == nil })
	for _, t := range q.line {
		if k := t.ticket; k != nil && k.more && t.Want != Commit && now.Sub(k.issued) < morePatience && (a.more == 0 || k.first < a.more) {
			a.more = k.first
		}
	}
	for _, t := range q.line {
		if t.Want != nothing && t.batch == nil {
			a.serve(t)
			a.waiting = a.waiting || t.Want != nothing && t.batch == nil
		}
	}
	a.startBatches()
	if a.scouts != nil {
		q.actions = append(q.actions, Scout{a.scouts})
	}
	if now.Sub(q.swept) > keptFor {
		q.sweep(now)
	}
	actions, q.actions = q.actions, nil
	return actions, a.waiting
}

func (a *advance) serve(t *txn) {
	for _, r := range t.rows {
		if r.number != a.passes {
			r.pass = pass{number: a.passes}
		}
	}
	if k := t.ticket; k != nil && t.Want != Free && t.Want != Claim && (k.passed || overlap(k.reads, k.overtaken)) {
		a.answer(t, Passed)
		return
	}
	switch t.Want {
	case Claim:
		a.claim(t)
	case Hold:
		a.hold(t)
	case Free:
		a.awaitFree(t)
	case Ticket:
		a.issue(t)
	case Commit:
		a.admit(t)
	case nothing:
	}
}

// mayBlockOthers says whether someone could be waiting for the transaction.
func (t *txn) mayBlockOthers() bool { return t.Late || t.held != nil }

func (a *advance) claim(t *txn) {
	if slices.ContainsFunc(t.Rows, func(name string) bool { return a.claims[name] != nil && a.claims[name] != t }) {
		if t.waited = true; (t.mayBlockOthers() || t.claims != nil) && a.now.Sub(t.since) > latePatience {
			a.answer(t, Denied)
		}
		return
	}
	verdict := Granted
	for _, name := range t.Rows {
		if t.waited || a.released[0][name] || a.released[1][name] {
			verdict = Recheck
		}
		a.claims[name], t.claims = t, append(t.claims, name)
	}
	a.answer(t, verdict)
}

// clear says whether a member could have a row now, and has it scouted if that is all that is missing.
func (a *advance) clear(t *txn, r *row) bool {
	if a.heldByOthers(t, r) || r.holderAhead && r.batch == nil && !slices.Contains(t.held, r) ||
		slices.ContainsFunc(r.batches, func(b *Batch) bool { return b.Careful }) {
		return false
	}
	if t.Want == Commit && t.ticket == nil && r.strikes >= contestedAt && r.state != scouting {
		return true
	}
	if len(r.batches) == 0 && r.batch == nil && (r.state == unsure || r.state == foreign && a.now.Sub(r.seen) >= rescoutEvery) {
		r.state, a.scouts = scouting, append(a.scouts, r.name)
	}
	return r.state == free
}

func (a *advance) heldByOthers(t *txn, r *row) bool {
	return len(r.holders) > 1 || len(r.holders) == 1 && r.holders[0] != t
}

// allClear is clear for all of a member's rows. If it must wait, those behind it are told.
func (a *advance) allClear(t *txn) bool {
	blocked, stuck := 0, false
	var blocker *row
	for _, r := range t.rows {
		if !a.clear(t, r) {
			if a.heldByOthers(t, r) || r.holderAhead || r.state == foreign {
				blocker = r
				blocked++
			}
			stuck = true
		}
	}
	// A member takes its rows all at once, and so would starve if holders could always take one or another.
	long := slices.ContainsFunc(t.rows, func(r *row) bool {
		return r.state == foreign || a.heldByOthers(t, r) && a.now.Sub(r.holders[0].heldSince) > longHold
	})
	aged := a.now.Sub(t.since) > agedAfter && !long
	for _, r := range t.rows {
		r.memberAhead = true
		r.readyAhead = r.readyAhead || aged || blocked == 0 || blocked == 1 && r == blocker && r.state != foreign
	}
	return !stuck
}

func (a *advance) awaitFree(t *txn) {
	for _, r := range t.rows {
		if r.state == free && len(r.batches) == 0 && r.seen.Before(t.since.Add(-freshFor)) {
			r.state = unsure
		}
	}
	held := slices.ContainsFunc(t.rows, func(r *row) bool {
		// It takes nothing, so it need not wait for those who only wait, nor for the holders that follow them.
		if a.heldByOthers(t, r) {
			return r.holders[0].heldSince.Before(t.since)
		}
		return r.strikes < contestedAt && !r.holderAhead && !a.clear(t, r) && len(r.batches) == 0
	})
	if !held {
		a.answer(t, Granted)
	} else if t.mayBlockOthers() && a.now.Sub(t.since) > latePatience {
		a.answer(t, Denied)
	}
}

func (a *advance) issue(t *txn) {
	if slices.ContainsFunc(t.rows, func(r *row) bool { return r.strikes >= contestedAt }) ||
		(t.mayBlockOthers() || t.ticket != nil) && a.now.Sub(t.since) > latePatience {
		a.answer(t, Denied)
		return
	}
	k := t.ticket
	if k != nil {
		t.rows = slices.DeleteFunc(t.rows, func(r *row) bool { return slices.Contains(k.rows, r) })
	}
	if !a.allClear(t) || t.IDs && k == nil && slices.ContainsFunc(t.rows, func(r *row) bool { return r.drawAhead || r.batch != nil }) {
		return
	}
	if k == nil {
		k = &ticket{issued: a.now}
		t.ticket = k
	}
	for _, r := range t.rows {
		k.rows, r.tickets = append(k.rows, r), append(r.tickets, t)
		k.passed = k.passed || k.first != 0 && (r.drawn > k.first || r.batch != nil && r.batch.draws())
		for _, b := range r.batches {
			k.passed = k.passed || k.first != 0 && b.drawsAfter(k.first, r)
			k.overtaken = union(k.overtaken, b.writesUnderWay(r))
		}
	}
	if t.IDs {
		a.stamp++
		if k.last = a.stamp; k.first == 0 {
			k.first = a.stamp
		}
	}
	k.more, k.reads = t.More, union(k.reads, t.Reads)
	if k.passed {
		a.answer(t, Passed)
	} else {
		a.answer(t, Granted)
	}
}

func (a *advance) hold(t *txn) {
	ready := true
	for _, r := range t.rows {
		ready = a.mayHold(t, r) && ready
	}
	stalled := a.now.Sub(t.since) > holderPatience &&
		!slices.ContainsFunc(t.rows, func(r *row) bool { return a.now.Sub(r.seen) < holderPatience && r.state != foreign })
	if !ready && stalled && t.mayBlockOthers() && t.Sole {
		a.answer(t, Denied)
		return
	}
	if !ready && (!stalled || !t.mayBlockOthers()) { // otherwise it waits in the store, where a deadlock can be seen
		for _, r := range t.rows {
			r.holderAhead = r.holderAhead || !slices.Contains(t.held, r)
		}
		return
	}
	answer := Answer{ID: t.id}
	for _, r := range t.rows {
		if t.ticket != nil {
			answer.Versions = append(answer.Versions, r.version)
		}
		if !slices.Contains(t.held, r) {
			if t.held == nil {
				t.heldSince = a.now
			}
			t.held, r.holders, r.seen = append(t.held, r), append(r.holders, t), a.now
			if !t.Last {
				a.overtake(r, t)
			}
		}
	}
	if t.Last && !a.turn(t) {
		answer.Verdict = Passed
	}
	t.Want, t.sole = nothing, t.Sole && (t.sole || len(t.held) == len(t.rows))
	a.actions = append(a.actions, answer)
}

// mayHold lets a second holder wait in the store, unless members are waiting too: the row then changes hands sooner.
func (a *advance) mayHold(t *txn, r *row) bool {
	if slices.Contains(t.held, r) {
		return true
	}
	second := len(r.holders) == 1 && !t.Sole && !r.holders[0].sole && !r.memberAhead && t.ticket == nil
	return (len(r.holders) == 0 || second) && len(r.batches) == 0 && r.batch == nil && r.state != scouting &&
		(t.held != nil || !r.holderAhead && !r.readyAhead) &&
		!slices.ContainsFunc(r.tickets, func(other *txn) bool {
			// Of two tickets that both turn holder, the earlier goes first.
			return other != t && a.inForce(other) && (t.ticket == nil || other.ticket.issued.Before(t.ticket.issued))
		})
}

// inForce says whether others should wait for a transaction's ticket.
func (a *advance) inForce(t *txn) bool {
	return !t.ticket.passed && t.batch == nil && a.now.Sub(t.ticket.issued) < ticketPatience
}

// sweep forgets the rows that nobody wants, and the claims that ended long ago.
func (q *Queue) sweep(now time.Time) {
	q.swept, q.released = now, [2]map[string]bool{{}, q.released[0]}
	wanted := map[*row]bool{}
	for _, t := range q.line {
		for _, r := range t.rows {
			wanted[r] = true
		}
	}
	for name, r := range q.rows {
		if !wanted[r] && now.Sub(r.seen) > keptFor && len(r.holders)+len(r.tickets)+len(r.batches) == 0 && r.state != scouting {
			delete(q.rows, name)
		} else {
			r.strikes /= 2
		}
	}
}
