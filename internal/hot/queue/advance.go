package queue

import (
	"slices"
	"time"
)

// pass is what one Advance knows of the transactions that want a row and came earlier than the one at hand.
type pass struct {
	number      uint64
	holderAhead *txn // the first that waits for the row
	queued      int  // holders that wait for it, or are about to
	lined       int  // see linesOf
	awaited     bool // by one that waits for Entry
	members     int  // that wait for it
	memberAhead bool // waits for it
	readyAhead  bool // and holders are to let it go first
	drawAhead   bool // a member will draw its ids once the row's tickets are in, so no further ones are issued
	lingered    bool // a ticket lingers at it
	slowed      bool // see noteSlowTicket
	batch       *Batch
	skipped     int // of the tickets, so many at the front have no ids that are waited for
}

// advance is one walk along the line.
type advance struct {
	*Queue
	now         time.Time
	forming     map[string]*Batch // by lane
	tables      map[string]*roaming
	ticketed    map[string]bool // what hasTickets has found since the last ticket
	inspections []string
	hurried     bool // one of those is for a request that is not Patient
	waiting     bool
	inside      inside

	unbatched int    // members
	followers []*txn // those of them that could have their rows, and have found no place in a batch
}

// Advance grants what can be granted. If anything still waits, it must be called again soon even without an event.
func (q *Queue) Advance(now time.Time) (actions []Action, waiting bool) {
	q.passes++
	a := advance{Queue: q, now: now}
	q.line = slices.DeleteFunc(q.line, func(t *txn) bool { return t.ended && t.batch == nil })
	if q.vacated == q.passes {
		a.promote()
	}
	a.survey()
	for _, t := range q.line {
		if t.waits() {
			inspections := len(a.inspections)
			a.serve(t)
			a.hurried = a.hurried || len(a.inspections) > inspections && !t.Patient
			a.waiting = a.waiting || t.waits()
		}
		a.keepLikely(t)
		if t.Want == Hold || t.Want == Approach || t.near && t.held == nil && now.Sub(t.since) < nearFor {
			for _, r := range t.rows {
				a.visit(r).queued++
			}
		}
	}
	a.admitFollowers()
	a.unpark()
	a.startBatches()
	if a.inspections != nil {
		traces := make([]Trace, len(a.inspections))
		for i, name := range a.inspections {
			traces[i] = q.rows[name].trace
		}
		q.actions = append(q.actions, Inspection{a.inspections, traces, !a.hurried})
	}
	if now.Sub(q.swept) > keptFor {
		q.sweep(now)
	}
	actions, q.actions = q.actions, nil
	return actions, a.waiting
}

// survey comes before the walk.
func (a *advance) survey() {
	for _, t := range a.line {
		if t.roams != nil {
			a.noteRoamer(t)
		}
		if a.lingers(t) {
			a.noteLingerer(t)
		}
		a.noteSlowTicket(t)
		if t.Want == Commit && t.batch == nil {
			a.unbatched++
		}
	}
}

// visit returns what this walk knows of a row.
func (a *advance) visit(r *row) *pass {
	if r.number != a.passes {
		r.outnumber, r.pass = r.queued-r.members, pass{number: a.passes}
	}
	return &r.pass
}

func (a *advance) serve(t *txn) {
	for _, r := range t.rows {
		a.visit(r)
	}
	t.renewByHolders(a.now)
	if k := t.ticket; k != nil && t.Want == Commit && k.isInterleaved() { // before it can spoil a batch
		k.passed = true
	}
	if t.hasOwnTicket() && !t.ticket.holds() {
		a.giveUp(t)
	}
	if k := t.ticket; k != nil && t.Want != Free && t.Want != Outwait && t.Want != Claim && !k.holds() {
		a.answer(t, Passed)
		return
	}
	switch t.Want {
	case Claim:
		a.claim(t)
	case Hold:
		a.hold(t)
	case Approach:
		a.approach(t)
	case Roam:
		a.roam(t)
	case Free:
		a.awaitFree(t)
	case Ticket:
		a.issue(t)
	case Draw:
		a.letDraw(t)
	case Commit:
		a.admit(t)
	case Interest:
		t.interested = true
		a.answer(t, Granted)
	case Outwait:
		a.outwait(t)
	case Entry:
		a.letIn(t)
	case nothing:
	}
}

// mayBlockOthers says whether someone could be waiting for the transaction.
func (t *txn) mayBlockOthers() bool { return t.Late || t.Reader || t.Further || t.held != nil }

func (a *advance) dropClaims(t *txn) {
	t.claims = slices.DeleteFunc(t.claims, func(name string) bool {
		if !slices.Contains(t.Rows, name) {
			return false
		}
		delete(a.claims, name)
		return true
	})
	a.answer(t, Granted)
}

func (a *advance) claim(t *txn) {
	if t.Drops {
		a.dropClaims(t)
		return
	}
	if i := slices.IndexFunc(t.Rows, func(name string) bool { owner, taken := a.claims[name]; return taken && owner != t.id }); i >= 0 {
		// To give up costs the key's owner its transaction, and few wait for a reader.
		waited := a.now.Sub(later(t.since, a.txns[a.claims[t.Rows[i]]].renewed))
		if t.waited = true; (t.Late || t.held != nil || t.claims != nil) && waited > latePatience || t.Reader && waited > memberPatience {
			a.answer(t, Denied)
		}
		return
	}
	verdict := Granted
	for _, name := range t.Rows {
		if t.waited || a.released[0][name] || a.released[1][name] {
			verdict = Recheck
		}
		a.claims[name], t.claims = t.id, append(t.claims, name)
	}
	a.answer(t, verdict)
}

// clear says whether a member could have a row now, and has it inspected if that is all that is missing.
func (a *advance) clear(t *txn, r *row) bool {
	joins := t.Want == Commit && r.batch != nil // a new ticket would keep a holder waiting for a further batch, and so on
	if a.keptFrom(t, r) || t.followsHolder(r) && !joins || r.isCareful() {
		return false
	}
	return t.Want == Commit && t.ticket == nil && r.contested() && r.state != inspecting || a.isFree(r) || t.needsNoLook(r)
}

// needsNoLook says whether a member may leave it to its batch to find a row free, as its ticket has. If it missed a batch for each
// look that others ask for, so would all later tickets.
func (t *txn) needsNoLook(r *row) bool {
	return t.Want == Commit && t.ticket != nil && t.ticket.covers(r) && !r.occupied && !r.doubted && !r.pinned
}

// isFree says whether no foreigner is known to hold a row. If that is in doubt, it has the row inspected.
func (a *advance) isFree(r *row) bool {
	if len(r.batches) == 0 && r.batch == nil && !r.hasGuest() && (r.state == unsure || r.state == foreign && a.now.Sub(r.seen) >= reinspectEvery) {
		r.beginLook(a.now, false)
		a.inspections = append(a.inspections, r.name)
	}
	return r.state == free
}

// followsHolder says whether a transaction must leave a row to a holder that waits for it. One that may itself be
// waited for need not, or the two would wait for each other.
func (t *txn) followsHolder(r *row) bool {
	k := t.ticket
	return r.holderAhead != nil && !slices.Contains(t.held, r) && (k == nil || !k.covers(r) && k.issued.After(r.holderAhead.since))
}

// allClear is clear for all of a member's rows. If it must wait, those behind it are told.
func (a *advance) allClear(t *txn) bool {
	blocked, stuck, long := 0, false, false
	var blocker *row
	for _, r := range t.rows {
		if !a.clear(t, r) {
			if r.heldByOthers(t) || r.holderAhead != nil || r.state == foreign {
				blocker = r
				blocked++
			}
			stuck, long = true, long || r.state == foreign || r.heldLong(t, a.now)
		}
	}
	// A member takes its rows all at once, and so would starve if holders could always take one or another.
	aged := !long && a.now.Sub(t.since) > agedAfter+t.yield()
	for _, r := range t.rows {
		r.memberAhead = true
		r.members++
		r.readyAhead = r.readyAhead || aged || blocked == 0 || blocked == 1 && r == blocker && r.state != foreign
	}
	return !stuck
}

func (a *advance) awaitFree(t *txn) {
	fresh := t.since.Add(-freshFor)
	if t.Taken {
		fresh = t.since
	}
	for _, r := range t.rows {
		if r.state == free && len(r.batches) == 0 && !r.hasGuest() && r.seen.Before(fresh) {
			r.state = unsure
		}
	}
	held := slices.ContainsFunc(t.rows, func(r *row) bool {
		// It takes nothing, so it need not wait for those who only wait, nor for the holders that follow them.
		if r.heldByOthers(t) {
			return r.heldSince().Before(t.since)
		}
		return (!r.contested() || r.struck.Before(t.since)) && r.holderAhead == nil && !a.clear(t, r) && len(r.batches) == 0
	})
	if !held && !t.followsLingerer() {
		a.answer(t, Granted)
	} else if t.mayBlockOthers() && a.now.Sub(t.since) > latePatience {
		a.answer(t, Denied)
	}
}
