package queue

import (
	"slices"
	"time"
)

// Others wait for a transaction as long as they would for its locks, unless that may be a deadlock or a fault. No detector sees these
// waits, so its router renews it for as long as it goes on. One that waits here is renewed by those ahead of it. Nobody renews the
// members of a deadlock, and their patience runs out.

// preparedPatience is half the life of a transaction's id. A member that is prepared cannot take another, so it then passes the slow.
const preparedPatience = 30 * time.Second

// Renew says that a transaction goes on, or else waits elsewhere. That is no deadlock while nobody who waits here has a lock.
func (q *Queue) Renew(now time.Time, id ID, blocked bool) {
	t := q.txns[id]
	if t == nil || blocked && t.waits() || blocked && slices.ContainsFunc(q.line, func(other *txn) bool {
		return other.waits() && other.mayBlockOthers() && now.Sub(other.began) > longHold
	}) ||
		t.ticket != nil && now.Sub(t.ticket.issued) > preparedPatience && now.Sub(q.overdue) < keptFor {
		return
	}
	t.renew(now)
}

// Knows is false once a transaction has ended.
func (q *Queue) Knows(id ID) bool { return q.txns[id] != nil }

func (t *txn) waits() bool { return t.Want != nothing && t.batch == nil }

func (t *txn) renew(now time.Time) {
	if !now.After(t.renewed) {
		return
	}
	t.renewed = now
	for _, r := range t.held {
		r.renewed = now
		renewFirst(now, r.tickets)
	}
	if k := t.ticket; k != nil && k.first != 0 && k.holds() {
		for _, r := range k.rows {
			renewFirst(now, r.tickets[len(r.before(k.place()+1)):])
		}
	}
}

// renewFirst renews the first of some tickets that waits, and through that the others.
func renewFirst(now time.Time, tickets []*txn) {
	if i := slices.IndexFunc(tickets, func(t *txn) bool { return t.waits() && t.ticket.first != 0 && t.ticket.holds() }); i >= 0 {
		tickets[i].renew(now)
	}
}

// renewByHolders is for a transaction that waits. A line that moves renews it too, unless another of its rows is stuck.
func (t *txn) renewByHolders(now time.Time) {
	for _, r := range t.rows {
		if !r.heldByOthers(t) {
			continue
		}
		t.renew(r.renewed)
		if changed := r.heldSince(); changed.Sub(later(t.since, t.renewed)) > longHold && !slices.ContainsFunc(t.rows, func(r *row) bool { return r.occupied || r.isStuck(t, now) }) {
			t.renew(changed)
		}
	}
}

// isStuck says whether a row is another holder's, who may be in a deadlock.
func (r *row) isStuck(t *txn, now time.Time) bool {
	return r.heldByOthers(t) && now.Sub(later(r.heldSince(), r.renewed)) > latePatience
}

// lingers says whether there is no telling when a transaction will commit the ids that others wait for.
func (a *advance) lingers(t *txn) bool {
	k := t.ticket
	return k != nil && k.first != 0 && t.batch == nil && t.renewed.After(k.issued) && a.now.Sub(k.issued) >= a.tempo.patience(a.now) && a.worthWaiting(t, a.now)
}

func (a *advance) noteLingerer(t *txn) {
	for _, r := range t.ticket.rows {
		a.visit(r).lingered = true
	}
}

// followsLingerer says whether a transaction with no ticket wants a row of such a one's.
func (t *txn) followsLingerer() bool {
	return t.ticket == nil && slices.ContainsFunc(t.rows, func(r *row) bool { return r.lingered })
}
