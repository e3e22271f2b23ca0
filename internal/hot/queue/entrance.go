package queue

import (
	"slices"
	"time"
)

// A holder that waits for its row is inside its groups already, and a flip cannot wait for a long line of those. The row is just as busy with
// a short one. So ahead of a flip, transactions of a kind that holds rows ask for Entry before they enter any group, and wait there instead.
//
// A line shows its length only a while after they have been let in. So there is a window of those who may be inside, which shrinks while a line is
// too long, and grows with each that has had to wait.

const (
	longLine    = 4                      // transactions that have or want a row
	lineBudget  = 100 * time.Millisecond // for one of those
	onItsWay    = 400 * time.Millisecond // from the entrance to a row. No flip waits for a slower one.
	leastWindow = 2
	windowStep  = 0.25
)

type entrance struct {
	window float64 // 0 for none
	asked  time.Time
}

// inside is what one Advance knows of those that are past the entrance.
type inside struct {
	counted bool
	open    bool // no flip is near any more
	count   int
	tooLong bool // a line is
}

// moves is false of the line behind one slow client, which may even be waiting for someone at the entrance.
func (r *row) moves(now time.Time) bool { return now.Sub(r.heldSince()) < latePatience }

// linesOf returns the rows at which a transaction that a flip would wait for is in a line that moves.
func (a *advance) linesOf(t *txn) []*row {
	rows := slices.Clone(t.held)
	if t.Want == Hold || t.Want == Approach || t.near {
		rows = append(rows, t.rows...)
	}
	return slices.DeleteFunc(rows, func(r *row) bool { return !t.Moving || !r.moves(a.now) })
}

func (a *advance) countInside() {
	a.inside.counted, a.inside.open = true, !a.FlipIsNear()
	var late []*row
	for _, t := range a.line {
		rows := a.linesOf(t)
		if len(rows) > 0 || t.Want != Commit && a.now.Sub(t.admitted) < onItsWay {
			a.inside.count++
		}
		for _, r := range rows {
			a.visit(r).lined++
		}
		if a.now.Sub(t.began) > lineBudget {
			late = append(late, rows...)
		}
	}
	a.inside.tooLong = slices.ContainsFunc(late, func(r *row) bool { return r.lined >= longLine })
	e := &a.entrance
	if a.now.Sub(e.asked) > keptFor {
		e.window = 0
	}
	if e.asked = a.now; a.inside.tooLong && (e.window == 0 || e.window > float64(a.inside.count)) {
		e.window = float64(max(a.inside.count, leastWindow))
	}
}

// letIn serves a request for Entry. One that names its rows waits only if they have a line.
func (a *advance) letIn(t *txn) {
	if !a.inside.counted {
		a.countInside()
	}
	e := &a.entrance
	switch {
	case len(t.rows) > 0 && !slices.ContainsFunc(t.rows, func(r *row) bool { return r.lined > 0 || r.awaited }):
	case a.inside.open, t.Limit > 0 && a.now.Sub(t.since) > t.Limit:
	case a.inside.tooLong || e.window > 0 && float64(a.inside.count) >= e.window:
		for _, r := range t.rows {
			r.awaited = true
		}
		return
	case e.window > 0 && t.since.Before(a.now):
		e.window += windowStep
	}
	for _, r := range t.rows {
		r.lined++
	}
	a.inside.count++
	t.admitted = a.now
	a.answer(t, Granted)
}
