package queue

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// ticket is a place in the order of some rows.
type ticket struct {
	rows        []*row
	number      uint64 // the stamp of its issue
	issued      time.Time
	first, last uint64 // the stamps of its first and last draw; 0 if it has none
	alone       bool   // it is a Pioneer
	hidden      bool   // it is a member's own; see hidden.go
	counts      bool   // it keeps a place at a row that runs low
	draws

	passed bool
	turned bool // it has had its turn, so those who have theirs now come after it
}

func (k *ticket) holds() bool        { return !k.passed }
func (k *ticket) covers(r *row) bool { return slices.Contains(k.rows, r) }

// place orders all tickets, in agreement with their ids.
func (k *ticket) place() uint64 { return max(k.number, k.first) }

// worthWaiting says whether a transaction's ticket is likely to have its turn. One that waits for a foreigner is not, nor
// one that may be in a deadlock.
func (q *Queue) worthWaiting(t *txn, now time.Time) bool {
	stuck := t.Want != nothing && now.Sub(t.since) > agedAfter &&
		slices.ContainsFunc(t.rows, func(r *row) bool { return r.isLost(now) || r.isStuck(t, now) })
	patience := q.tempo.patience(now)
	if t.Want == Draw || t.Want == Commit && t.delays == 0 && !t.stranded { // its client has done its part
		patience = mostPatience
	}
	return t.ticket.holds() && now.Sub(later(t.ticket.issued, t.renewed)) < patience && !stuck
}

// inForce says whether those who come after a transaction's ticket should stay out of a batch for now.
func (a *advance) inForce(t *txn) bool { return t.batch == nil && a.worthWaiting(t, a.now) }

func (a *advance) issue(t *txn) {
	k := t.ticket
	// Only a client that keeps a row can be waiting for its locks. In a mere backlog it would make that worse, as a holder.
	isKept := func(r *row) bool { return r.occupied || r.heldLong(t, a.now) }
	if waited := a.now.Sub(t.since); t.mayBlockOthers() && waited > latePatience && slices.ContainsFunc(t.rows, isKept) ||
		(k != nil || t.mayBlockOthers()) && waited > memberPatience {
		a.answer(t, Denied)
		return
	}
	if t.followsLingerer() && !t.Counts { // it waits with no ticket, and so holds up nobody
		return
	}
	for _, r := range t.rows {
		if !r.contested() || a.hasCalmed(r) {
			continue
		}
		if a.now.Sub(r.contestedSince) > contestPatience {
			a.answer(t, Denied)
		}
		return
	}
	if k != nil {
		t.rows = slices.DeleteFunc(t.rows, k.covers)
	}
	if a.goBeforeRoamers(t); a.followsRoamer(t) {
		for _, r := range t.rows {
			a.isFree(r) // or one that was last seen held would seem to stay so
		}
		return
	}
	if seen := a.seeAnew(t); !a.allClear(t) || !seen || t.IDs && (t.drawsTooSoon() || a.followsPioneer(t)) ||
		a.crowdsDrawers(t) || a.followsDrawer(t, t.rows, t.Sequences) || k != nil && a.followsDrawer(t, k.rows, t.Sequences) {
		return
	}
	if a.stamp++; k == nil {
		k = &ticket{number: a.stamp, issued: a.now}
		t.ticket = k
	}
	verdict := Granted
	clear(a.ticketed)
	for _, r := range t.rows {
		t.cover(r)
	}
	if t.IDs {
		t.draw(a.stamp)
		a.drew = a.now
	}
	if k.counts = k.counts || t.Counts; !k.holds() {
		verdict = Passed
	}
	t.Want = nothing
	a.actions = append(a.actions, Answer{ID: t.id, Verdict: verdict, Place: k.first, Ahead: a.countAhead(t)})
}

// seeAnew has a ticket's rows looked at, or a foreigner who was done before the request would pass it. It is false until they have been.
func (a *advance) seeAnew(t *txn) bool {
	seen := true
	for _, r := range t.rows {
		stale := r.looked.Before(r.unwatched)
		if r.state == free && len(r.batches) == 0 && r.batch == nil && (stale || r.isIdle() && r.seen.Before(t.since)) {
			r.state = unsure
		}
		seen = seen && !stale
	}
	return seen
}

func (a *advance) countAhead(t *txn) (most int) {
	if !t.Counts {
		return 0
	}
	for _, r := range t.rows {
		n := len(r.tickets) - 1
		for _, other := range a.line {
			if other.Want == Commit && other.ticket == nil && slices.Contains(other.rows, r) {
				n++
			}
		}
		most = max(most, n)
	}
	return most
}

// hasCalmed says whether a contested row has been left alone for a while, and has it watched otherwise. A sale begins
// with a few foreigners. If all who came meanwhile turned holders, that would take a hundred times as long to clear.
func (a *advance) hasCalmed(r *row) bool {
	if r.state == free && r.seen.Sub(r.struck) > calmAfter {
		r.strikes = 0
		return true
	}
	if r.state == free && len(r.batches) == 0 && a.now.Sub(r.seen) >= reinspectEvery {
		r.state = unsure
	}
	a.isFree(r)
	return false
}

// drawsTooSoon says whether a ticket's first ids would be earlier than those of a member that is ahead of it in line.
func (t *txn) drawsTooSoon() bool {
	forming := func(r *row) bool { return r.batch != nil }
	if k := t.ticket; k != nil { // a member that waits may be waiting for it
		return k.first == 0 && (slices.ContainsFunc(t.rows, forming) || slices.ContainsFunc(k.rows, forming))
	}
	return slices.ContainsFunc(t.rows, func(r *row) bool { return forming(r) || r.drawAhead })
}

// followsPioneer says whether a ticket's first ids would come between those of one that may draw again.
func (a *advance) followsPioneer(t *txn) bool {
	draws := func(r *row) bool {
		p := r.pioneer
		return p != nil && p.ticket != nil && p.Want != Commit && p.ticket.alone && a.inForce(p)
	}
	if k := t.ticket; k != nil {
		return k.first == 0 && (slices.ContainsFunc(t.rows, draws) || slices.ContainsFunc(k.rows, draws))
	}
	return slices.ContainsFunc(t.rows, draws)
}

// cover extends a ticket to a row, behind those who have had their turn there.
func (t *txn) cover(r *row) {
	k := t.ticket
	k.rows = append(k.rows, r)
	r.place(t)
	if k.first != 0 {
		r.passOwnTickets(func(*ticket) bool { return true })
		later := func(b *Batch) bool { return b != nil && b.drawsAfter(k.first, r) }
		k.passed = k.passed || r.drawn > k.first || r.isOutdrawn(k) || later(r.batch) || slices.ContainsFunc(r.batches, later)
	}
}

func (t *txn) draw(stamp uint64) {
	k := t.ticket
	if k.last = stamp; k.first == 0 {
		k.first, k.later = stamp, t.Later
		for _, r := range k.rows {
			if k.number != stamp {
				r.tickets = without(r.tickets, t)
				r.place(t)
			}
		}
	}
	if k.first != k.last {
		for _, r := range k.rows {
			r.passOwnTickets(func(other *ticket) bool { return other.first > k.first })
		}
	}
	k.handed = union(k.handed, t.Sequences)
	t.use(t.Sequences)
	if k.alone = t.Pioneer; k.alone {
		for _, r := range k.rows {
			r.pioneer = t
		}
	}
}

func (r *row) place(t *txn) {
	i := len(r.before(t.ticket.place()))
	r.tickets, r.skipped = slices.Insert(r.tickets, i, t), 0
}

// before returns the row's tickets whose places are earlier than a stamp.
func (r *row) before(stamp uint64) []*txn {
	i, _ := slices.BinarySearchFunc(r.tickets, stamp, func(t *txn, stamp uint64) int { return cmp.Compare(t.ticket.place(), stamp) })
	return r.tickets[:i]
}

// ahead returns the row's tickets that come before the transaction's own, or all if it has none.
func (r *row) ahead(t *txn) []*txn {
	if t.ticket == nil {
		return r.tickets
	}
	return r.before(t.ticket.place())
}

func (q *Queue) dropTicket(t *txn) {
	if t.ticket != nil {
		q.endDraw(t.ticket)
		for _, r := range t.ticket.rows {
			r.tickets = without(r.tickets, t)
		}
		t.ticket = nil
	}
}

// drawn is the stamp of a member's first id, or 0.
func (t *txn) drawn() uint64 {
	switch {
	case t.ticket != nil && t.ticket.first != 0:
		return t.ticket.first
	case !t.IDs || t.Want != Commit:
		return 0
	case t.batch != nil && t.batch.stamp != 0:
		return t.batch.stamp
	}
	return math.MaxUint64
}

// followsTicket says whether a member would pass a ticket that is worth waiting for.
func (a *advance) followsTicket(t *txn) bool {
	mine := t.drawn()
	return slices.ContainsFunc(t.rows, func(r *row) bool {
		for ; r.skipped < len(r.tickets); r.skipped++ {
			if other := r.tickets[r.skipped]; other.ticket.first != 0 && a.inForce(other) {
				if other.ticket.first < mine {
					return true
				}
				break
			}
		}
		return false
	})
}

// inOrder is false if a member is to wait for a ticket after all, because that one's batch has failed.
func (q *Queue) inOrder(t *txn, now time.Time) bool {
	return !slices.ContainsFunc(t.rows, func(r *row) bool {
		return slices.ContainsFunc(r.before(t.drawn()), func(other *txn) bool {
			k := other.ticket
			return other.batch != t.batch && other.Want == Commit && k.first != 0 && !k.turned && q.worthWaiting(other, now)
		})
	})
}

// turn gives a member its rows, ahead of every ticket that has yet to have them. It is false if its own does not hold.
func (t *txn) turn() bool {
	last := t.drawn()
	if k := t.ticket; k != nil {
		last = max(last, k.last)
		if k.passed = k.passed || k.isInterleaved(); !k.holds() {
			return false
		}
		k.turned = true
	}
	t.passOutdrawn()
	for _, r := range t.rows {
		r.drawn = max(r.drawn, last)
		for _, other := range r.before(last) {
			if k := other.ticket; !k.turned && k.first != 0 {
				k.passed = true
			}
		}
	}
	return true
}

// isInterleaved says whether a rival has drawn between two of the ticket's draws. The two cannot both commit.
func (k *ticket) isInterleaved() bool {
	between := func(stamp uint64) bool { return k.first < stamp && stamp < k.last }
	return k.first != k.last && slices.ContainsFunc(k.rows, func(r *row) bool {
		return slices.ContainsFunc(r.tickets, func(other *txn) bool { return between(other.ticket.first) && !other.ticket.passed }) ||
			slices.ContainsFunc(r.batches, func(b *Batch) bool { return between(b.stamp) && b.drawsAfter(k.first, r) })
	})
}
