package judge

import (
	"time"

	"cleave/examples/shop/history"
)

// StallLimit is the longest that P5 lets a cutover hold up writes.
const StallLimit = 2 * time.Second

// checkStalls checks P5 as clients feel it. In a cutover that meets the loss of at most one node, checkouts as a whole
// go unanswered for no longer than the limit. With no fault, nor does any single write.
func (j *judge) checkStalls(r *history.Record) {
	cutovers, losses, damage := events(r, history.Cutover), events(r, history.Loss), events(r, history.Damage)
	covered := func(start, end history.Time, mostLost int) bool {
		return overlapping(cutovers, start, end) > 0 && overlapping(losses, start, end) <= mostLost && overlapping(damage, start, end) == 0
	}
	for _, w := range append(r.Waits(), r.WaitsOf(history.Purchase)...) {
		if covered(w.Start, w.End, 1) {
			j.require(P5, w.Length() <= StallLimit, "no checkout was committed for %s from %s", history.Millis(w.Length()), w.Start)
		}
	}
	for i := range r.Ops {
		op := &r.Ops[i]
		if !op.Kind.Reads() && covered(op.Start, op.End, 0) {
			j.require(P5, op.End.Sub(op.Start) <= StallLimit, "%s took %s", described{op}, op.End.Sub(op.Start))
		}
	}
}

func events(r *history.Record, kind history.EventKind) []history.Event {
	var found []history.Event
	for _, e := range r.Events {
		if e.Kind == kind {
			found = append(found, e)
		}
	}
	return found
}

func overlapping(events []history.Event, start, end history.Time) int {
	var count int
	for _, e := range events {
		if e.Overlaps(start, end) {
			count++
		}
	}
	return count
}
