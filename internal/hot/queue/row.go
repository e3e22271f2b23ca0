package queue

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

type rowState int

const (
	unsure     rowState = iota
	inspecting          // an Inspection is under way
	free
	foreign // someone who has not asked the queue holds it
)

type row struct {
	name      string
	table     string
	state     rowState
	doubted   bool      // someone may have locked it since the last Inspection was sent
	pinned    bool      // that is a roamer's, and may keep its lock for long
	inspected time.Time // when that was
	occupied  bool      // a foreigner held it when it was last seen
	unseen    time.Time // since when all looks have failed
	seen      time.Time // when state last changed, or it last changed hands

	looked    time.Time // when the last look began that has found it free, an inspector's or a batch's
	unwatched time.Time // a foreigner may have had it until then, so a ticket needs a later look

	version uint32 // its xmin when it was last seen
	heir    uint32 // a version that is no foreigner's either: that of a holder which kept to the tickets' order
	known   bool   // nobody whom the queue has let in can have changed it since
	trace   Trace  // of the last lock that was taken for the queue
	strikes int    // foreigners since a batch last found it as expected

	contestedSince, struck time.Time // the first and the last of a run of those

	drawn   uint64            // the latest stamp whose ids have had their turn here
	drawing []*ticket         // whose statements have their turn at some sequences
	drawnAt map[string]uint64 // by sequence, the stamp of the last such turn's end

	outnumber int       // by how many its waiting holders did its members, in the last Advance
	vacated   uint64    // as in Queue
	taken     time.Time // when a holder last found it with none
	batched   time.Time // when a batch last left it
	relayed   time.Time // when a holder last left it to another
	renewed   time.Time // when a holder of its last was

	pioneer     *txn // the last to have drawn here
	holders     []*txn
	lockedLater bool     // its last holder was granted it along with another row, which it locks first
	tickets     []*txn   // by their places
	batches     []*Batch // that have yet to release it, in order

	pass // what the present Advance has met so far
}

// row returns a row's state.
func (q *Queue) row(name string) *row {
	if q.rows[name] == nil {
		q.rows[name] = &row{name: name, table: q.TableOf(name)}
	}
	return q.rows[name]
}

// Sighting is what an Inspection has found of one row.
type Sighting struct {
	Version uint32    // 0 if the row does not exist
	Settled time.Time // by when that version is known to have been committed
	Held    bool
	Trace   Trace
	Ended   time.Time // by when any outsider's lock had
}

// Seen answers an Inspection.
func (q *Queue) Seen(now time.Time, name string, s Sighting) {
	r := q.rows[name]
	if r == nil || r.state != inspecting {
		return
	}
	q.tempo.raise(now, now.Sub(r.inspected))
	r.known = r.known && !r.looked.Before(r.unwatched) // a roamer's version is no surprise
	r.follow(s.Trace, s.Version, s.Ended)
	r.observe(s.Version, s.Settled)
	if r.foundFree(now); s.Held {
		r.foundHeld(now)
	} else {
		r.looked = r.inspected
	}
}

// Unseen reports an Inspection that has failed.
func (q *Queue) Unseen(now time.Time, name string) {
	if r := q.rows[name]; r != nil && r.state == inspecting {
		since := cmp.Or(r.unseen, now)
		r.foundHeld(now)
		r.unseen = since
	}
}

// Overtaken reports a foreigner who has locked some of the rows that match, perhaps without changing them. It must not
// commit until the batches that are returned have ended: they have their turn, and would see nothing of it afterwards.
func (q *Queue) Overtaken(now time.Time, matches func(row string) bool) (turned []*Batch) {
	for _, r := range q.rows {
		if !matches(r.name) {
			continue
		}
		r.strike(now)
		r.doubt()
		r.overtake(nil)
		if r.isTurned() && r.batches[0].vouches && !slices.Contains(turned, r.batches[0]) {
			turned = append(turned, r.batches[0])
		}
	}
	return turned
}

func (r *row) strike(now time.Time) {
	if r.strikes++; now.Sub(r.struck) > keptFor {
		r.contestedSince = now
	}
	r.struck = now
}

// isIdle says whether nothing is ordered on the row, and so nobody is about to look at it.
func (r *row) isIdle() bool { return len(r.batches)+len(r.tickets) == 0 && r.batch == nil }

// isTurned says whether a batch has its turn at the row.
func (r *row) isTurned() bool { return len(r.batches) > 0 && !r.batches[0].turned.IsZero() }

func (r *row) isCareful() bool {
	return slices.ContainsFunc(r.batches, func(b *Batch) bool { return b.Careful })
}

func (r *row) contested() bool { return r.strikes >= contestedAt }

func (r *row) heldByOthers(t *txn) bool {
	return len(r.holders) > 1 || len(r.holders) == 1 && r.holders[0] != t
}

// heldLong says whether there is no telling when the transaction could have the row.
func (r *row) heldLong(t *txn, now time.Time) bool {
	return r.heldByOthers(t) && now.Sub(r.heldSince()) > longHold
}

// heldSince leaves out the time that the first holder has waited in the store.
func (r *row) heldSince() time.Time { return later(r.taken, r.relayed) }

// doubt has the row inspected anew. What is found by a look that is already under way may be from before.
func (r *row) doubt() {
	if r.doubted = true; r.state != inspecting {
		r.state = unsure
	}
}

func (r *row) beginLook(now time.Time, pins bool) {
	r.state, r.doubted, r.pinned, r.inspected = inspecting, false, pins, now
}

func (r *row) foundHeld(now time.Time) {
	r.state, r.seen, r.occupied, r.unseen = foreign, now, true, time.Time{}
}

// isLost says whether a foreigner holds the row, or its store has stopped answering.
func (r *row) isLost(now time.Time) bool { return r.occupied && now.Sub(r.unseen) > ticketPatience }

func (r *row) foundFree(now time.Time) {
	r.state, r.seen, r.occupied, r.unseen = free, now, false, time.Time{}
	if r.doubted {
		r.state = unsure
	}
}

// observe notes a row's version. Whoever gave it one that was not expected has got ahead of all that is ordered on it.
func (r *row) observe(version uint32, settled time.Time) {
	if version != r.version && (version != r.heir || version == 0) {
		if r.known {
			r.strike(settled)
		}
		r.overtake(nil)
	}
	r.version, r.known = version, true
}

// overtake passes all that is ordered on the row, but for one transaction's.
func (r *row) overtake(but *txn) {
	for _, t := range r.tickets {
		t.ticket.passed = t.ticket.passed || t != but
	}
	batches := r.batches
	if r.batch != nil {
		batches = append(slices.Clip(batches), r.batch)
	}
	for _, b := range batches {
		b.stale = b.stale || slices.ContainsFunc(b.members, func(t *txn) bool { return t.IDs && slices.Contains(t.rows, r) })
	}
}

// sweep forgets the rows that nobody wants, and the claims that ended long ago.
func (q *Queue) sweep(now time.Time) {
	q.swept, q.released = now, [2]map[string]bool{{}, q.released[0]}
	maps.DeleteFunc(q.tardy, func(_ uint32, run tardiness) bool { return now.Sub(run.last) > 10*tardyFor })
	q.forget(func(r *row) bool { return now.Sub(r.seen) > keptFor })
	for _, r := range q.rows {
		r.strikes /= 2
	}
}

// Departed says that a table is in another store now. If it came back, each row that was remembered would spoil a batch with its old version.
func (q *Queue) Departed(table string) {
	q.forget(func(r *row) bool { return r.table == table })
}

// forget drops the rows that match, unless someone wants them.
func (q *Queue) forget(matches func(*row) bool) {
	wanted := map[*row]bool{}
	for _, t := range q.line {
		for _, r := range t.rows {
			wanted[r] = wanted[r] || !t.ended || t.batch != nil
		}
	}
	for name, r := range q.rows {
		if !wanted[r] && matches(r) && len(r.holders)+len(r.tickets)+len(r.batches) == 0 && r.state != inspecting {
			delete(q.rows, name)
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
