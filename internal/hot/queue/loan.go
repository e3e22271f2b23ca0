package queue

import (
	"slices"
	"time"
)

// A borrower is a holder that takes no lock in the store. It has its rows on loan, each with the value that it will have once those
// ahead are committed. When it asks to commit, it hands the rows on with the values that it leaves, and becomes a member.
//
// A row's chain is those who have handed it on and are undecided. They commit in that order, and no other member or holder gets
// between them. One that does not commit loses the loans of all who follow it. The queue trusts no value: a batch, or a borrower that
// turns holder, compares under the row's lock all that the client was shown.

const (
	// Loans in a table cease for a while once a value has turned out false, most likely for a write that passed no router.
	shortestHalt = 2 * time.Second
	longestHalt  = time.Minute

	// ValueLife is how long a value that was found in the store may stand for the row, as long as the queue lets nobody else in.
	ValueLife = 250 * time.Millisecond

	loanPatience = 2 * time.Second // a holder that others may be waiting for waits this long for a chain that does not move
)

// Value is what is known of a row, by column. The queue only passes it on.
type Value = map[int][]byte

// Loan is what a borrower is told of a row.
type Loan struct {
	_      struct{}      `cbor:",toarray"`
	Value  Value         // nil if nobody is ahead, and the store has the row's
	Stored Value         // if nobody is ahead, and a batch has left the row so while the borrower waited
	Idle   time.Duration // for which nobody that the queue has let in can have changed it
}

// loan is a transaction's standing as a borrower.
type loan struct {
	borrows  bool
	queuedAt time.Time // for its first row
	handed   []*row    // in whose chains it is
	ahead    []*txn    // whose values it was given
	heirs    []*txn    // who were given its own
	lost     bool      // one of those ahead has not committed, or may not have
}

type link struct {
	*txn
	value Value
}

// legacy is how the last borrower has left a row.
type legacy struct {
	value   Value
	version uint32
	at      time.Time // when its batch had its turn
}

// halt is a time in which a table's rows are not lent.
type halt struct {
	until time.Time
	lasts time.Duration
}

// mayBorrow is mayHold for a borrower.
func (a *advance) mayBorrow(t *txn, r *row) bool {
	if slices.Contains(t.held, r) {
		return !t.Taken || len(r.chain) > 0 || a.isFree(r)
	}
	switch at := a.roamingAt(r.table); {
	case len(r.holders) > 0, r.blind > 0, r.state == foreign && len(r.chain) == 0 && !a.isFree(r):
		return false
	case slices.ContainsFunc(r.chain, func(l link) bool { return l.lost || l.ended || l.Want != Commit }):
		return false
	case t.held == nil && (t.followsHolder(r) || r.readyAhead || r.expected && a.now.Sub(t.since) < agedAfter):
		return false
	case at.running || at.roamerAhead && t.held == nil:
		at.ticketAhead = true
		return false
	}
	return !slices.ContainsFunc(r.tickets, func(other *txn) bool { return other.handed == nil && a.inForce(other) }) &&
		(len(r.chain) == 0 || a.mayShow(r.chain[len(r.chain)-1].txn))
}

// refusesLoan says whether a borrower had better lock its rows.
func (a *advance) refusesLoan(t *txn) bool {
	return t.lost || t.Further && !t.borrows || slices.ContainsFunc(t.rows, func(r *row) bool {
		isNext := !r.heldByOthers(t) && (r.holderAhead == nil || t.held != nil)
		halted := t.held == nil && a.now.Before(a.halts[r.table].until)
		return isNext && (halted || r.state == foreign && len(r.chain) == 0 && r.seen.Sub(t.since) > briefHold)
	})
}

// lend comes before a borrower is granted its rows.
func (a *advance) lend(t *txn) (loans []Loan) {
	for _, name := range t.Rows {
		r := a.rows[name]
		l := Loan{Idle: min(a.now.Sub(later(r.seen, a.roamed)), keptFor)}
		if len(t.ahead) > 0 && a.stands(r) && r.legacy.at.After(t.queuedAt) {
			l.Stored = r.legacy.value
		}
		if n := len(r.chain); n > 0 {
			last := r.chain[n-1]
			a.show(last.txn)
			l, t.ahead, last.heirs = Loan{Value: last.value}, append(t.ahead, last.txn), append(last.heirs, t)
		}
		loans = append(loans, l)
	}
	clear(a.ticketed)
	return loans
}

// stands says whether a row is still as its last borrower has left it.
func (a *advance) stands(r *row) bool {
	return r.known && r.state == free && r.version == r.legacy.version && r.legacy.at.After(later(a.roamed, a.reported)) && a.now.Sub(r.legacy.at) < ValueLife
}

// askAsBorrower is what a request does at once to a transaction's loans.
func (q *Queue) askAsBorrower(now time.Time, t *txn) {
	if t.Want != Commit {
		t.leaveChains(false)
	}
	if t.Borrows && !t.borrows {
		t.queuedAt = now
	}
	switch {
	case t.Belied:
		q.haltLoans(now, t)
	case !t.borrows:
	case t.Want == Commit && t.handed == nil:
		q.handOn(now, t)
	case t.Want == Settle && t.Last:
		q.release(now, t)
	case t.Want == Hold && t.Taken:
		for _, r := range t.rows {
			r.doubt()
		}
	}
}

// handOn takes a borrower's Commit. It goes to the end of the line, so that one walk can put a whole chain in a batch.
func (q *Queue) handOn(now time.Time, t *txn) {
	if t.lost || len(t.Values) != len(t.rows) || slices.ContainsFunc(t.rows, func(r *row) bool { return !slices.Contains(t.held, r) }) {
		return
	}
	for i, r := range t.rows {
		r.chain = append(r.chain, link{t, t.Values[i]})
	}
	q.release(now, t)
	t.handed, q.line = t.rows, append(without(q.line, t), t)
}

// leaveChains follows a member's end, or its change of mind.
func (t *txn) leaveChains(committed bool) {
	for _, r := range t.handed {
		r.chain = slices.DeleteFunc(r.chain, func(l link) bool { return l.txn == t })
	}
	if !committed {
		t.loseHeirs()
	}
	t.handed, t.heirs, t.number = nil, nil, 0
}

func (t *txn) loseHeirs() {
	for _, heir := range t.heirs {
		if !heir.lost {
			heir.lost = true
			heir.loseHeirs()
		}
	}
}

// awaitAhead serves a Settle.
func (a *advance) awaitAhead(t *txn) {
	switch {
	case t.lost || !t.borrows:
		a.answer(t, Passed)
	case !slices.ContainsFunc(t.ahead, func(other *txn) bool { return other.handed != nil }):
		a.answer(t, Granted)
	case t.mayBlockOthers() && a.now.Sub(t.since) > memberPatience:
		a.answer(t, Impatient)
	}
}

// chainBefore returns the part of the chain that a member must follow.
func (r *row) chainBefore(t *txn) []link {
	if i := slices.IndexFunc(r.chain, func(l link) bool { return l.txn == t }); i >= 0 {
		return r.chain[:i]
	}
	return r.chain
}

// follows says whether any of those whom a member must follow matches.
func (t *txn) follows(matches func(link) bool) bool {
	return slices.ContainsFunc(t.rows, func(r *row) bool { return slices.ContainsFunc(r.chainBefore(t), matches) })
}

// mayJoin says whether a batch would apply a member after those.
func (t *txn) mayJoin(b *Batch) bool {
	return !t.follows(func(l link) bool { return l.batch == nil || l.batch == b && l.rank() > t.rank() })
}

// chainsClear is allClear for one that has handed its rows on. Whoever has or wants them by now comes after it.
func (a *advance) chainsClear(t *txn) bool {
	clear := true
	for _, r := range t.rows {
		clear = !r.isCareful() && (t.ticket == nil && r.contested() && r.state != scouting || a.isFree(r)) && clear
	}
	return clear
}

// Dependents returns the members that must leave the batch with some that do. Any goroutine may call it.
func (b *Batch) Dependents(leaving []ID) (more []ID) {
	if len(leaving) == 0 {
		return nil
	}
	leaves := func(id ID) bool { return slices.Contains(leaving, id) || slices.Contains(more, id) }
	for found := -1; found < len(more); {
		found = len(more)
		for _, id := range b.Members {
			if !leaves(id) && slices.ContainsFunc(b.after[id], leaves) {
				more = append(more, id)
			}
		}
	}
	return more
}

// noteChains comes as a batch starts.
func (q *Queue) noteChains(b *Batch) {
	b.after = map[ID][]ID{}
	for _, t := range b.members {
		q.trails(t, func(other *txn) bool {
			if other.batch == b {
				b.after[t.id] = append(b.after[t.id], other.id)
			}
			return false
		})
		for _, r := range t.rows {
			if ahead := r.chainBefore(t); len(ahead) > 0 {
				b.after[t.id] = append(b.after[t.id], ahead[len(ahead)-1].id)
			}
		}
	}
}

// settleLoans takes the outcome of a member's batch.
func (q *Queue) settleLoans(now time.Time, t *txn, o *Outcome) {
	switch {
	case t.handed == nil:
		for _, r := range t.rows {
			r.blind, r.legacy = r.blind-1, legacy{}
		}
	case slices.Contains(o.Refused, t.id):
		if slices.Contains(o.Belied, t.id) {
			q.haltLoans(now, t)
		}
	case o.commits(t):
		for i, r := range t.rows {
			r.legacy = legacy{t.Values[i], o.Left[r.name], t.batch.turned}
		}
		t.leaveChains(!o.Doubt)
	default: // the batches of those who follow it will fail too
		t.batch.lane.draining = true
	}
}

// haltLoans follows a value that has turned out false. A halt doubles if it follows the last one closely.
func (q *Queue) haltLoans(now time.Time, t *txn) {
	for _, r := range t.rows {
		h := q.halts[r.table]
		r.legacy = legacy{}
		if now.Before(h.until) {
			continue
		}
		h.lasts = min(max(2*h.lasts, shortestHalt), longestHalt)
		h.until = now.Add(h.lasts)
		q.halts[r.table] = h
	}
}

// hasLoanIn says whether a transaction has values of a table's rows that a foreigner could spoil, and is likely to commit them soon.
func (a *advance) hasLoanIn(t *txn, table string) bool {
	inTable := func(r *row) bool { return r.table == table }
	return t.borrows && !t.lost && (slices.ContainsFunc(t.handed, inTable) ||
		a.now.Sub(t.heldSince) < a.tempo.patience(a.now) && slices.ContainsFunc(t.held, inTable))
}
