package queue

import (
	"slices"
	"time"
)

// A member whose ids are drawn as its batch starts must follow every ticket on its rows, so no further ones can be issued while it waits.
// Among tickets it therefore takes one of its own, and each sequence is drawn from for it as soon as the earlier tickets have done so.
//
// No client has seen those ids, so such a ticket is given up whenever it is passed or in the way. The member then waits for its batch's ids after all.

// Drawing is the Action that draws a member's hidden ids from some sequences, after those of all earlier actions.
// They count only if its batch says so in Drawn.
type Drawing struct {
	ID        ID
	Sequences []string
}

func (t *txn) hasOwnTicket() bool { return t.ticket != nil && t.ticket.hidden }

// takeOwnTicket is for a member that could have its rows, and has found no place in a batch.
func (a *advance) takeOwnTicket(t *txn) {
	if !t.IDs || !t.DrawsEarly || t.ticket != nil || t.held != nil || t.Fires != nil || t.cell != 0 || t.delays > 0 || t.stranded || t.gaveUp || a.isHeldUp(t) ||
		a.now.Sub(a.drew) > leastStay || t.drawsTooSoon() || a.followsPioneer(t) || slices.ContainsFunc(t.rows, (*row).contested) {
		return
	}
	a.stamp++
	t.IDs, t.ticket = false, &ticket{number: a.stamp, issued: a.now, hidden: true, draws: draws{later: slices.Clone(t.Sequences)}}
	for _, r := range t.rows {
		r.noteMember(a.now)
		t.cover(r)
	}
	t.ticket.first, t.ticket.last = a.stamp, a.stamp
	a.drawOwn(t)
}

// drawOwn draws for a member's own ticket what it need not wait for.
func (a *advance) drawOwn(t *txn) {
	k := t.ticket
	var due []string
	for i, sequence := range k.later {
		if !a.followsDrawer(t, k.rows, k.later[i:i+1]) {
			due = append(due, sequence)
		}
	}
	if due == nil {
		return
	}
	if t.isOutdrawn(due) {
		a.giveUp(t)
		return
	}
	t.use(due)
	k.later = slices.DeleteFunc(k.later, func(sequence string) bool { return slices.Contains(due, sequence) })
	a.actions = append(a.actions, Drawing{t.id, due})
}

// giveUp drops a member's own ticket, if it has one. It takes no other.
func (q *Queue) giveUp(t *txn) {
	if t.hasOwnTicket() {
		q.dropTicket(t)
		t.IDs, t.gaveUp = true, true
	}
}

// slowTrips is how many batches could get ready, one after another, before a ticket's client counts as slow.
const slowTrips = 8

// noteSlowTicket marks the rows of a client's ticket that may be long in coming. A member's own would spread that wait to its other rows.
func (a *advance) noteSlowTicket(t *txn) {
	k := t.ticket
	if k == nil || k.hidden || t.batch != nil || k.first == 0 || !k.holds() {
		return
	}
	if t.Want == nothing && a.now.Sub(k.issued) > max(agedAfter, slowTrips*a.tempo.recent(a.now)) || t.delays > 0 || a.isHeldUp(t) {
		for _, r := range k.rows {
			a.visit(r).slowed = true
		}
	}
}

// isHeldUp says whether there is no telling when a transaction could commit.
func (a *advance) isHeldUp(t *txn) bool {
	rows := t.rows
	if t.ticket != nil {
		rows = t.ticket.rows
	}
	return slices.ContainsFunc(rows, func(r *row) bool { return a.visit(r).slowed || r.state == foreign || a.keptFrom(t, r) })
}

// passOwnTickets comes before a client's ticket draws or grows in a way that it has not foretold. It is spared if members can give way.
func (r *row) passOwnTickets(matches func(*ticket) bool) {
	for _, t := range r.tickets {
		if k := t.ticket; k.hidden && t.batch == nil && matches(k) {
			k.passed = true
		}
	}
}

// noteMember comes before a member is ordered on the row without a look at it.
func (r *row) noteMember(now time.Time) {
	if r.isIdle() && now.Sub(r.seen) > freshFor { // its table may even have been in another store
		r.unwatched = now
	}
}
