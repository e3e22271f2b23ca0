package queue

import (
	"slices"
	"time"
)

// A burst of holders may clear by itself, so they first wait. Once a row has gone on refusing some, it keeps only a short line, which is
// enough to keep it busy. The rest are refused before they have tied up their application's connections.

const (
	countEvery   = 20 * time.Millisecond
	overloadAge  = 2 * time.Second
	overloadGap  = 500 * time.Millisecond // with no refusal, it is over
	shortLine    = 250 * time.Millisecond // of the row's service
	quickRefusal = 50 * time.Millisecond  // which paces the clients that come straight back
)

// overload is a run of refusals at a row.
type overload struct {
	kind        uint32
	since, last time.Time
	room        int // in a short line
}

// isSurplus says whether a holder is in a backlog that there is no time to clear. Left to grow, that would take up
// all of an application's connections.
func (a *advance) isSurplus(t *txn) bool {
	t.excused = t.excused || slices.ContainsFunc(t.rows, func(r *row) bool {
		return r.lingered || r.heldByOthers(t) && r.renewed.Sub(r.heldSince()) > holderPatience
	})
	if t.held != nil || t.Further || t.Sole || t.ticket != nil || t.excused {
		return false
	}
	r, waited := t.rows[0], a.now.Sub(t.began)
	o := &r.overload
	switch {
	case a.trailsSale(t) || a.trailsCrowd(t):
		if o.kind != t.Kind || a.now.Sub(o.last) > overloadGap {
			*o = overload{kind: t.Kind, since: a.now}
		}
		o.room = max(int(time.Duration(r.served.holders-t.before.holders)*shortLine/waited), 2*nearAt)
	case o.kind != t.Kind || a.now.Sub(o.last) > overloadGap || o.last.Sub(o.since) < overloadAge || r.queued < o.room || waited < quickRefusal:
		return false
	}
	o.last = a.now
	return true
}

// trailsSale is false while the line behind one slow client clears, which looks like a sale for a moment.
func (a *advance) trailsSale(t *txn) bool {
	if slices.ContainsFunc(t.rows, func(r *row) bool { return r.heldLong(t, a.now) }) {
		t.keptOut = a.now
	}
	waited, served := a.now.Sub(t.began), t.rows[0].served
	return waited >= backlogPatience && a.now.Sub(t.keptOut) > shortLine &&
		served.holders-t.before.holders >= backlogAt && float64(served.members-t.before.members) > saleRate*waited.Seconds()
}

// trailsCrowd is false behind one slow client, which is no overload. It is also false for a statement that few run, such
// as a restock: all who are ahead of that are soon served or refused.
func (a *advance) trailsCrowd(t *txn) bool {
	if t.Unsplit || t.spent+a.now.Sub(t.began) < crowdPatience || a.grants-t.grants < 2 || slices.ContainsFunc(t.rows, func(r *row) bool {
		return r.state == foreign || r.heldByOthers(t) && r.heldSince().Before(t.began)
	}) {
		return false
	}
	return t.crowded
}

// markCrowds marks them as they form, since few may be left of one by the time that its last has waited too long.
func (a *advance) markCrowds() {
	if a.now.Sub(a.counted) < countEvery {
		return
	}
	a.counted = a.now
	waiting := slices.DeleteFunc(slices.Clone(a.line), func(t *txn) bool { return t.Want != Hold && t.Want != Approach })
	kinds := map[uint32]int{}
	for _, t := range waiting {
		kinds[t.Kind]++
	}
	for _, t := range waiting {
		t.crowded = t.crowded || kinds[t.Kind] >= crowdAt
	}
}
