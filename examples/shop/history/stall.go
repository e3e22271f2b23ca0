package history

import (
	"cmp"
	"slices"
	"time"
)

// Wait is the span from a checkout's due time to the first commit of it or of any checkout that was due later.
// It is long only while no client can order, whether checkouts wait or are refused.
//
// "Sold out" writes nothing, so it ends that checkout's own wait and no other's. With no later commit, as once a sale
// has sold out, a wait lasts until the last failure.
type Wait struct{ Start, End Time }

// Waits returns the wait of each checkout, in due order.
func (r *Record) Waits() []Wait { return r.WaitsOf(Checkout) }

// WaitsOf is Waits for any kind that places orders.
func (r *Record) WaitsOf(kind Kind) []Wait {
	var checkouts []*Op
	var next Time
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind == kind {
			checkouts = append(checkouts, op)
			if op.Outcome != Declined {
				next = max(next, op.End)
			}
		}
	}
	slices.SortFunc(checkouts, func(a, b *Op) int { return cmp.Compare(a.Due, b.Due) })
	if len(checkouts) > 0 && !checkouts[len(checkouts)-1].Answered() {
		next = max(next, r.End)
	}
	waits := make([]Wait, len(checkouts))
	for i, op := range slices.Backward(checkouts) {
		if op.Outcome == Done || kind == Purchase && op.Answered() { // one bin is on sale at a time, and may have sold out
			next = min(next, op.End)
		}
		waits[i] = Wait{op.Due, next}
		if op.Outcome == Declined && (op.End < next || next < op.Due) {
			waits[i].End = op.End
		}
	}
	return waits
}

// Stall returns the longest of the waits that overlap an event.
func Stall(waits []Wait, e Event) Wait {
	var longest Wait
	for _, w := range waits {
		if e.Overlaps(w.Start, w.End) && w.Length() > longest.Length() {
			longest = w
		}
	}
	return longest
}

// Length is how long the wait lasted.
func (w Wait) Length() time.Duration { return w.End.Sub(w.Start) }
