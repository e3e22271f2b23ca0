package queue

import (
	"slices"
	"time"
)

func (a *advance) hold(t *txn) {
	if a.host(t) {
		return
	}
	a.noteJam(t)
	ready := true
	for _, r := range t.rows {
		ready = a.mayHold(t, r) && ready
	}
	switch {
	case ready:
		a.grant(t)
	case !t.mayBlockOthers() || !a.stalled(t):
		if slices.ContainsFunc(t.rows, func(r *row) bool { return r.heldLong(t, a.now) || r.lingered }) && (!t.mayBlockOthers() || !a.isKeptOut(t)) {
			a.keepPlace(t, func(r *row) bool { return r.heldByOthers(t) || r.lingered }) // its other rows are of use meanwhile
		} else if t.held != nil || t.ticket != nil || !slices.ContainsFunc(t.rows, t.followsHolder) { // or its other rows would idle until it is next
			a.keepPlace(t, func(r *row) bool { return !slices.Contains(t.held, r) })
		}
	case t.Sole:
		a.answer(t, Denied)
	case slices.ContainsFunc(t.rows, func(r *row) bool { return a.wouldPass(t, r) }): // they do not wait for it, and will soon be done
		a.keepPlace(t, func(r *row) bool { return !slices.Contains(t.held, r) })
	default: // it waits in the store, where a deadlock can be seen
		t.Last = false
		a.grant(t)
	}
}

// approach lets a holder wait with no connection to any store, and still be ready when its turn comes.
func (a *advance) approach(t *txn) {
	if !slices.ContainsFunc(t.rows, func(r *row) bool { return r.queued >= nearAt }) || t.mayBlockOthers() && a.stalled(t) {
		t.near, t.since = true, a.now
		a.answer(t, Granted)
	}
}

// promote moves to the front of the line the members that have waited long for a row which a holder has just left.
func (a *advance) promote() {
	var front, back []*txn
	for _, t := range a.line {
		if (t.Want == Commit || t.Want == Ticket) && t.batch == nil && a.now.Sub(t.since) > dueAfter+t.yield() &&
			slices.ContainsFunc(t.rows, func(r *row) bool { return r.vacated == a.passes }) {
			front = append(front, t)
		} else {
			back = append(back, t)
		}
	}
	a.line = slices.Concat(front, back)
}

// yield is how much longer a member lets holders go first where those are far behind. A batch costs their row as much as one of them.
func (t *txn) yield() (longer time.Duration) {
	for _, r := range t.rows {
		longer = max(longer, time.Duration(r.outnumber-2*nearAt)*yieldEach)
	}
	return min(longer, mostYield)
}

func (a *advance) keepPlace(t *txn, at func(*row) bool) {
	for _, r := range t.rows {
		if r.holderAhead == nil && at(r) {
			r.holderAhead = t
		}
	}
}

// keepLikely is for a holder that is next at its rows, or has just had them.
func (a *advance) keepLikely(t *txn) {
	if len(t.Likely) == 0 || t.held == nil && (t.Want != Hold || t.rows[0].holderAhead != t) || a.now.Sub(t.rows[0].heldSince()) > likelyFor {
		return
	}
	for _, name := range t.Likely {
		if r := a.row(name); a.visit(r).holderAhead == nil {
			r.holderAhead = t
		}
	}
}

// stalled says whether a holder has waited long: for a row that one client keeps, or for rows that no longer change hands.
// It lets a batch end that has its turn, and could miss the holder's lock.
func (a *advance) stalled(t *txn) bool {
	// A look that finds a row held again is no such change.
	moves := func(r *row) bool {
		return a.now.Sub(r.seen) < holderPatience && r.state != foreign && (r.state != inspecting || !r.occupied)
	}
	return a.now.Sub(t.since) > holderPatience && !slices.ContainsFunc(t.rows, (*row).isTurned) && (a.isKeptOut(t) || !slices.ContainsFunc(t.rows, moves))
}

func (a *advance) wouldPass(t *txn, r *row) bool {
	return !slices.Contains(t.held, r) && slices.ContainsFunc(r.ahead(t), a.wouldBePassed)
}

func (a *advance) isKeptOut(t *txn) bool {
	return a.now.Sub(t.since) > holderPatience && slices.ContainsFunc(t.rows, func(r *row) bool {
		return r.heldByOthers(t) && a.now.Sub(later(r.seen, r.heldSince())) > holderPatience
	})
}

func (a *advance) mayHold(t *txn, r *row) bool {
	if slices.Contains(t.held, r) {
		return true
	}
	k := t.ticket
	switch {
	case len(r.holders) > 0 && !r.takesSecond(t) && !r.takesFurther(t), len(r.batches) > 0, r.batch != nil, r.state == inspecting:
		return false
	case t.held == nil && !t.Further && (t.followsHolder(r) || r.readyAhead && k == nil):
		return false
	case k != nil && k.covers(r) && r.state == unsure && !a.isFree(r): // it must be told the row's version
		return false
	}
	return !slices.ContainsFunc(r.ahead(t), a.inForce)
}

// takesSecond lets a second holder wait in the store, unless members are waiting too: the row then changes hands sooner.
// It could get there first, so neither may rely on a ticket or on a row's value. The two meet only on the row that each locks first, so it closes no cycle of waits.
// Its other rows are idle meanwhile, which pays only while holders relay this one.
// It waits here until the first has its lock, so that they keep their order.
func (r *row) takesSecond(t *txn) bool {
	first := r.holders[0]
	return len(r.holders) == 1 && t.Rows[0] == r.name && !r.lockedLater && first.locked && !r.memberAhead && !first.shown && first.ticket == nil && !t.Sole && t.ticket == nil && t.held == nil &&
		!slices.ContainsFunc(t.rows, func(other *row) bool { return other != r && (len(other.holders) > 0 || r.relayed.IsZero()) })
}

// takesFurther lets a holder of other rows wait in the store, where it is next, and where a deadlock can be seen.
func (r *row) takesFurther(t *txn) bool {
	return t.Further && !t.Sole && t.ticket == nil && !slices.ContainsFunc(r.holders, func(other *txn) bool { return other.sole || other.shown && !r.occupied || other.ticket != nil })
}

// grant gives a holder its rows. Only a Last one, or one that Falters, leaves the later tickets their chance.
func (a *advance) grant(t *txn) {
	t.sole = t.Sole && (t.sole || t.held == nil)
	t.shown = t.shown || t.sole
	answer := Answer{ID: t.id, Quiet: a.now.Sub(a.joined) > keptFor}
	a.welcome(t, &answer)
	if t.Last && !t.turn() {
		a.answer(t, Passed)
		return
	}
	if t.held == nil {
		t.heldSince = a.now
	}
	had := len(t.held)
	for i, name := range t.Rows {
		r := a.rows[name]
		if t.ticket != nil {
			answer.Versions = append(answer.Versions, r.version)
		}
		if t.Last && i < len(t.Leaves) {
			r.heir = t.Leaves[i]
		}
		if len(r.holders) == 0 && t.since.After(r.relayed) { // the relay has ended
			r.relayed = time.Time{}
		}
		if len(r.holders) == 0 {
			r.taken = a.now
		}
		if !slices.Contains(t.held, r) {
			r.lockedLater = len(t.held) > had
			t.held, r.holders, r.seen = append(t.held, r), append(r.holders, t), a.now
		}
		if !t.Last && !t.Falters && !slices.Contains(t.visits, r) {
			r.overtake(t)
		}
	}
	t.Want = nothing
	a.actions = append(a.actions, answer)
}

// Locked says that a holder has got past the store's lock on its first rows.
func (q *Queue) Locked(id ID) {
	if t := q.txns[id]; t != nil && t.held != nil {
		t.locked = true
	}
}

// Holds says whether a transaction has been granted all these rows, and has them still.
func (q *Queue) Holds(id ID, rows []string) bool {
	t := q.txns[id]
	return t != nil && !slices.ContainsFunc(rows, func(name string) bool { return !slices.Contains(t.held, q.rows[name]) })
}
