package queue

import (
	"slices"
)

func (a *advance) hold(t *txn) {
	ready := true
	for _, r := range t.rows {
		ready = a.mayHold(t, r) && ready
	}
	switch {
	case ready:
		a.grant(t)
	case !t.mayBlockOthers() || !a.stalled(t):
		if slices.ContainsFunc(t.rows, func(r *row) bool { return r.heldLong(t, a.now) }) {
			a.keepPlace(t, func(r *row) bool { return r.heldByOthers(t) }) // its other rows are of use meanwhile
		} else {
			a.keepPlace(t, func(r *row) bool { return !slices.Contains(t.held, r) })
		}
	case t.Sole:
		a.answer(t, Denied)
	default: // it waits in the store, where a deadlock can be seen
		t.Last = false
		a.grant(t)
	}
}

func (a *advance) keepPlace(t *txn, at func(*row) bool) {
	for _, r := range t.rows {
		if r.holderAhead == nil && at(r) {
			r.holderAhead = t
		}
	}
}

// stalled says whether a holder has waited long, for rows that no longer change hands.
func (a *advance) stalled(t *txn) bool {
	return a.now.Sub(t.since) > holderPatience && !slices.ContainsFunc(t.rows, func(r *row) bool {
		return a.now.Sub(r.seen) < holderPatience && r.state != foreign || r.isTurned()
	})
}

func (a *advance) mayHold(t *txn, r *row) bool {
	if slices.Contains(t.held, r) {
		return true
	}
	k := t.ticket
	switch {
	case len(r.holders) > 0 && !r.takesSecond(t), len(r.batches) > 0, r.batch != nil, r.state == scouting:
		return false
	case t.held == nil && (t.followsHolder(r) || r.readyAhead && k == nil):
		return false
	case k != nil && k.covers(r) && r.state == unsure && !a.isFree(r): // it must be told the row's version
		return false
	}
	return !slices.ContainsFunc(r.ahead(t), a.inForce)
}

// takesSecond lets a second holder wait in the store, unless members are waiting too: the row then changes hands sooner.
// It could get there first, so neither may rely on a ticket, or have another row that would be idle meanwhile.
func (r *row) takesSecond(t *txn) bool {
	first := r.holders[0]
	return len(r.holders) == 1 && !r.memberAhead && !first.sole && first.ticket == nil && len(first.held) == 1 &&
		!t.Sole && t.ticket == nil && t.held == nil && len(t.rows) == 1
}

// grant gives a holder its rows. Only a Last one leaves the later tickets their chance.
func (a *advance) grant(t *txn) {
	t.sole = t.Sole && (t.sole || t.held == nil)
	answer := Answer{ID: t.id}
	if t.Last && !t.turn() {
		a.answer(t, Passed)
		return
	}
	if t.held == nil {
		t.heldSince = a.now
	}
	for i, name := range t.Rows {
		r := a.rows[name]
		if t.ticket != nil {
			answer.Versions = append(answer.Versions, r.version)
		}
		if t.Last && i < len(t.Leaves) {
			r.heir = t.Leaves[i]
		}
		if !slices.Contains(t.held, r) {
			t.held, r.holders, r.seen = append(t.held, r), append(r.holders, t), a.now
		}
		if !t.Last {
			r.overtake(t)
		}
	}
	t.Want = nothing
	a.actions = append(a.actions, answer)
}
