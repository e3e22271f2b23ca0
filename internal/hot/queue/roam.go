package queue

import (
	"slices"
	"time"
)

// A statement that names no row by a key may lock any of its table's, and would pass their tickets. So it roams the table:
// it starts once the tickets there are done, and no further ones are issued until it has its locks, which inspections then see.
// Roamers and tickets take turns, each time with all who wait by then. Holders and other members go on meanwhile.

// roaming is what one Advance knows of a table.
type roaming struct {
	running     bool // a roamer is
	starting    bool // one has just been let in
	roamerAhead bool // one waits ahead of the transaction at hand
	ticketAhead bool // a request for a ticket waits ahead of it, and not for a client
}

func (a *advance) roamingAt(table string) *roaming {
	if a.tables[table] == nil {
		if a.tables == nil {
			a.tables = map[string]*roaming{}
		}
		a.tables[table] = &roaming{}
	}
	return a.tables[table]
}

// noteRoamer keeps tickets from a table that a statement is running on, unless there is no telling when that will end.
func (a *advance) noteRoamer(t *txn) {
	if a.now.Sub(t.heldSince) < holderPatience {
		for _, table := range t.roams {
			a.roamingAt(table).running = true
		}
	}
}

func (a *advance) roam(t *txn) {
	waits := slices.ContainsFunc(t.Rows, func(table string) bool {
		at := a.roamingAt(table)
		return at.ticketAhead && !at.starting || a.hasTickets(table)
	})
	waited := a.now.Sub(t.since)
	starts := !waits || waited > mostPatience || waited > latePatience && t.mayBlockOthers() ||
		t.Pin && !slices.ContainsFunc(a.ticketedRows(t, a.wouldBePassed), a.isInUse)
	for _, table := range t.Rows {
		at := a.roamingAt(table)
		at.roamerAhead, at.starting, at.running = true, at.starting || starts, at.running || starts
	}
	answer := Answer{ID: t.id}
	switch {
	case t.Pin:
		answer.Awaited = slices.DeleteFunc(a.ticketedRows(t, a.wouldBePassed), a.isInUse)
		for _, name := range answer.Awaited {
			a.rows[name].beginLook(a.now, true)
			answer.Traces = append(answer.Traces, a.rows[name].trace)
		}
		t.roams, t.heldSince, t.pinned = t.Rows, a.now, answer.Awaited
	case starts:
		t.roams, t.heldSince, answer.Awaited = t.Rows, a.now, a.ticketedRows(t, a.lingers)
	case t.Limit > 0 && waited > t.Limit:
		answer.Verdict = Impatient
		answer.Awaited = a.ticketedRows(t, func(other *txn) bool { return a.wouldBePassed(other) && other.ticket.issued.Before(t.since) })
	default:
		return
	}
	t.Want, a.actions = nothing, append(a.actions, answer)
}

// ticketedRows returns the rows of a roamer's tables that some transactions only believe to have locked.
func (a *advance) ticketedRows(t *txn, counts func(*txn) bool) (names []string) {
	for _, other := range a.line {
		if !counts(other) {
			continue
		}
		for _, r := range other.ticket.rows {
			if slices.Contains(t.Rows, r.table) && (other.sole || !slices.Contains(other.held, r)) {
				names = append(names, r.name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// isInUse says whether the queue may be locking a row, whose traces must reach it in their order.
func (q *Queue) isInUse(name string) bool {
	r := q.rows[name]
	return len(r.batches)+len(r.holders) > 0 || r.batch != nil || r.state == inspecting
}

// Pins says whether the rows that were pinned for a roamer are to stay so.
func (q *Queue) Pins(now time.Time, id ID) bool {
	t := q.txns[id]
	return t != nil && (now.Sub(t.heldSince) < t.Limit || !slices.ContainsFunc(t.pinned, func(name string) bool {
		r := q.rows[name]
		return r == nil || len(r.tickets) == 0 || r.tickets[0].Want == Commit || len(r.holders) > 0 || !q.worthWaiting(r.tickets[0], now)
	}))
}

func (a *advance) hasTickets(table string) bool {
	has, known := a.ticketed[table]
	if !known {
		has = slices.ContainsFunc(a.line, func(t *txn) bool {
			return a.wouldBePassed(t) && !a.lingers(t) && slices.ContainsFunc(t.ticket.rows, func(r *row) bool { return r.table == table })
		})
		if a.ticketed == nil {
			a.ticketed = map[string]bool{}
		}
		a.ticketed[table] = has
	}
	return has
}

// wouldBePassed says whether a transaction has ids that a foreigner could spoil, and is likely to commit them.
func (a *advance) wouldBePassed(t *txn) bool {
	return t.ticket != nil && !t.ticket.hidden && t.ticket.first != 0 && (t.batch != nil && t.ticket.holds() || a.worthWaiting(t, a.now))
}

// followsRoamer says whether a request for a ticket must wait for a roamer. One that still waits may be waiting for it.
func (a *advance) followsRoamer(t *txn) bool {
	return !t.Counts && slices.ContainsFunc(t.rows, func(r *row) bool {
		at := a.roamingAt(r.table)
		return at.running || at.roamerAhead && !a.wouldBePassed(t) && t.since.After(r.unwatched)
	})
}

// goBeforeRoamers has later roamers wait for a request for a ticket, or a stream of them would keep it waiting for good.
func (a *advance) goBeforeRoamers(t *txn) {
	kept := func(r *row) bool {
		return r.occupied && a.now.Sub(t.since) > longHold || r.heldByOthers(t) || r.holderAhead != nil
	}
	if !slices.ContainsFunc(t.rows, kept) {
		for _, r := range t.rows {
			a.roamingAt(r.table).ticketAhead = true
		}
	}
}

// endRoaming has the rows of a roamer's tables looked at before their next tickets.
func (q *Queue) endRoaming(now time.Time, t *txn) {
	if t.roams == nil {
		return
	}
	for _, r := range q.rows {
		if slices.Contains(t.roams, r.table) {
			r.unwatched = now
		}
	}
}
