package queue

import (
	"slices"
	"time"
)

// A holder waits for all of its row's tickets and batches, whose ids are earlier than its own, and meanwhile no further ones begin.
// A guest is a holder that draws from none of the members' sequences, and is soon done. It has its row between the turns of two batches. Tickets are issued and
// batches get ready as if it were not there, and only their turns wait.
//
// A guest is granted its row as soon as the batch ahead has its turn, and waits for that in the store, where it loses no round trip.
//
// The queue must still know of any foreigner. So a guest reports how it has found its rows, and how it leaves them.

const (
	gatherFor = 10 * time.Millisecond  // guests wait this long for a gap before a batch makes one, so that several share it
	behindAt  = 80 * time.Millisecond  // those that have waited this long follow one another at their row, for a quarter of the rest of their wait
	leastStay = 100 * time.Millisecond // batches wait for a guest for at least this long
	stayTrips = 12                     // or as long as so many take to get ready
	tardyAt   = 3                      // after so many of one kind in a row have stayed longer,
	tardyFor  = 5 * time.Second        // they are ordinary holders for this long
)

// guest is a transaction's standing as one.
type guest struct {
	arrived  time.Time
	kind     uint32
	visits   []*row   // those of its rows at which it is one
	reported []*row   // to Stayed
	draws    []string // its Sequences
}

// Stay is what a guest has done to a row.
type Stay struct {
	_       struct{} `cbor:",toarray"`
	Row     string
	Found   uint32 // the version
	Trace   Trace
	Changed bool // it has most likely left its own version. A wrong guess fails one batch.
}

// Stayed takes a guest's report, ahead of its End.
func (q *Queue) Stayed(now time.Time, id ID, s Stay) {
	t, r := q.txns[id], q.rows[s.Row]
	if t == nil || !slices.Contains(t.visits, r) {
		return
	}
	if s.Trace.Outsiders == 0 && s.Trace.Follows(r.trace) {
		s.Trace.Outsiders = r.trace.Outsiders
	}
	r.follow(s.Trace, s.Found, now)
	r.observe(s.Found, now)
	if r.heir = s.Trace.Own; s.Changed {
		r.version, r.heir = r.heir, r.version
	}
	t.reported = append(t.reported, r)
}

// staysLong says whether a guest has had its rows for too long for batches to wait.
func (q *Queue) staysLong(t *txn, now time.Time) bool {
	return now.Sub(t.arrived) > min(max(leastStay, stayTrips*q.tempo.recent(now)), longHold)
}

// noteJam takes a request that waits as any holder's does. A guest then waits for its further rows' batches, which may be waiting for it.
func (a *advance) noteJam(t *txn) {
	if t.visits != nil && a.now.Sub(t.since) > gatherFor &&
		slices.ContainsFunc(t.rows, func(r *row) bool { return len(r.batches) > 0 && r.batches[0].ready }) {
		a.jammed = a.passes + 1
	}
}

// isAwaited says whether batches wait for a guest. In a jam they wait for none that is waiting itself, perhaps behind the jammed one.
func (q *Queue) isAwaited(t *txn, now time.Time) bool {
	return !q.staysLong(t, now) && (t.Want != Hold || q.jammed < q.passes)
}

// hasGuest says whether a row is held only by one.
func (r *row) hasGuest() bool { return len(r.holders) == 1 && slices.Contains(r.holders[0].visits, r) }

// keptFrom says whether a member must wait for a row's holders.
func (a *advance) keptFrom(t *txn, r *row) bool {
	return r.heldByOthers(t) && (!r.hasGuest() || !a.isAwaited(r.holders[0], a.now))
}

// mayBeGuest says whether a request is served as a guest's. That gains nothing where no member is about.
func (q *Queue) mayBeGuest(now time.Time, t *txn) bool {
	tardy := q.tardy[t.Kind].count >= tardyAt && now.Sub(q.tardy[t.Kind].last) < tardyFor
	return !meet(t.Sequences, q.series) && (t.visits != nil || !t.sole && t.ticket == nil && !tardy && now.Sub(q.joined) < keptFor)
}

// askAsGuest takes any request. A guest that must turn holder fails, unless that costs no ticket.
func (q *Queue) askAsGuest(now time.Time, t *txn) {
	t.Guest = t.Guest && q.mayBeGuest(now, t)
	hasTicket := func(r *row) bool {
		return slices.ContainsFunc(r.tickets, func(other *txn) bool { return other.ticket.holds() && !other.ticket.hidden })
	}
	switch {
	case t.Want != Hold:
		q.noteSeries(t.Sequences)
		q.noteSeries(t.Later)
	case t.Guest:
	case slices.ContainsFunc(t.visits, hasTicket):
		q.answer(t, Passed)
	default:
		t.turnHolder()
	}
}

// noteSeries takes sequences that a member draws from.
func (q *Queue) noteSeries(sequences []string) {
	known := len(q.series)
	if q.series = union(q.series, sequences); len(q.series) == known {
		return
	}
	for _, t := range q.line {
		if t.Guest && meet(t.Sequences, sequences) || meet(t.draws, sequences) {
			t.turnHolder()
		}
	}
}

// turnHolder has a guest pass all that it had left alone.
func (t *txn) turnHolder() {
	for _, r := range t.visits {
		r.overtake(t)
	}
	t.Guest, t.visits = false, nil
}

// host is hold for a guest. It is false if that must wait as any holder does.
func (a *advance) host(t *txn) bool {
	if !t.Guest || t.Unreported || a.isKeptWaiting(t) {
		return false
	}
	between, crowded := true, false
	for _, r := range t.rows {
		if slices.Contains(t.held, r) {
			continue
		}
		if r.holderAhead != nil && r.holderAhead.Kind != t.Kind || r.isCareful() || r.state == foreign ||
			slices.ContainsFunc(r.tickets, func(other *txn) bool { return other.ticket.counts && a.inForce(other) }) {
			return false
		}
		between, crowded = between && r.state != inspecting && a.hasGap(t, r), crowded || len(r.holders) > 0
	}
	if between && !crowded {
		a.grant(t)
	}
	return true
}

// isKeptWaiting says whether a guest has waited long, and not merely in a line that moves. As a holder it would only slow that line down.
func (a *advance) isKeptWaiting(t *txn) bool {
	return a.now.Sub(t.since) > holderPatience && (len(t.rows) != 1 || a.now.Sub(t.rows[0].taken) > holderPatience)
}

// hasGap says whether a guest may go ahead of the row's next turn. Guests begin together, or each would make that wait anew.
// Only those that are behind follow one another, since a row that served one in each gap could fall behind a busy sale.
func (a *advance) hasGap(t *txn, r *row) bool {
	if len(r.batches) == 0 {
		return true
	}
	b, age := r.batches[0], a.now.Sub(r.gap())
	if r.isTurned() {
		return b.Baton != 0 && t.visits == nil && !t.Timed
	}
	return t.visits != nil || r.owesGap(t) || age <= max(b.lane.lead/2, min((a.now.Sub(t.since)-behindAt)/4, longHold)) || !b.ready && age > agedAfter
}

// gap is when the row's next batch became that.
func (r *row) gap() time.Time { return later(r.batches[0].started, r.batched) }

// owesGap says whether a guest has waited for the row's last batch, and none has had the row since.
func (r *row) owesGap(t *txn) bool { return !t.since.After(r.gap()) && r.taken.Before(r.batched) }

// welcome comes before a grant, and adds to the answer if that is a guest's.
func (a *advance) welcome(t *txn, answer *Answer) {
	if t.draws = t.Sequences; !t.Guest || t.Unreported || slices.ContainsFunc(t.rows, func(r *row) bool { return r.heldByOthers(t) }) {
		return
	}
	if t.visits == nil {
		t.arrived, t.kind = a.now, t.Kind
	}
	for _, name := range t.Rows {
		r := a.rows[name]
		if answer.Lockers = append(answer.Lockers, r.trace.Own); slices.Contains(t.held, r) {
			continue
		}
		if t.visits = append(t.visits, r); r.isTurned() && !slices.Contains(answer.Batons, r.batches[0].Baton) {
			answer.Batons = append(answer.Batons, r.batches[0].Baton)
		}
	}
}

// Ahead returns a batch that a guest has waited for in the store, and that is not yet Done. The guest's report must follow that batch's.
func (q *Queue) Ahead(id ID) *Batch {
	if t := q.txns[id]; t != nil {
		if i := slices.IndexFunc(t.visits, (*row).isTurned); i >= 0 {
			return t.visits[i].batches[0]
		}
	}
	return nil
}

// handOver comes as a batch that has had its turn ends. The stay of a guest that waits for it begins then.
func (r *row) handOver(now time.Time) {
	if r.hasGuest() {
		r.taken, r.holders[0].arrived = now, now
	}
}

// awaitsGuests says whether a batch that could have its turn must first let guests have its rows.
func (q *Queue) awaitsGuests(now time.Time, b *Batch) bool {
	if slices.ContainsFunc(b.rows, func(r *row) bool { return r.hasGuest() && q.isAwaited(r.holders[0], now) }) {
		return true
	}
	return !b.parked && slices.ContainsFunc(q.line, func(t *txn) bool {
		return t.Want == Hold && t.Guest && now.Sub(t.since) > gatherFor &&
			slices.ContainsFunc(t.rows, func(r *row) bool { return len(r.batches) > 0 && r.batches[0] == b && r.owesGap(t) })
	})
}

// park is false unless the batch must wait for guests, or for an Inspection's locks.
func (q *Queue) park(now time.Time, b *Batch) bool {
	if q.awaitsGuests(now, b) {
		b.parked, b.lane.gap = true, now
	} else if !slices.ContainsFunc(b.rows, func(r *row) bool { return r.state == inspecting }) {
		return false
	}
	if !slices.Contains(q.parked, b) {
		q.parked = append(q.parked, b)
	}
	return true
}

// tardiness is a run of guests of one kind that have stayed long.
type tardiness struct {
	count int
	last  time.Time
}

// seeOff comes as a transaction ends.
func (q *Queue) seeOff(now time.Time, t *txn) {
	switch run := q.tardy[t.kind]; {
	case t.visits == nil:
	case !q.staysLong(t, now):
		delete(q.tardy, t.kind)
	case !t.arrived.Before(run.last): // all whom one stall has caught, as in a flip, count as one
		q.tardy[t.kind] = tardiness{run.count + 1, now}
	}
}

// unpark ends an Advance.
func (a *advance) unpark() {
	parked := a.parked
	a.parked = nil
	for _, b := range parked {
		a.offerTurn(a.now, b)
	}
	a.waiting = a.waiting || a.parked != nil
}
