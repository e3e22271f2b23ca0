package judge

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
)

// moments holds a time for each stage, or 0.
type moments [stageCount]history.Time

func (m *moments) note(s stage, t history.Time) {
	if m[s] == 0 || t < m[s] {
		m[s] = t
	}
}

// reached returns the latest stage whose time is before t.
func (m *moments) reached(t history.Time) stage {
	for s := stageCount - 1; s > absent; s-- {
		if m[s] != 0 && m[s] < t {
			return s
		}
	}
	return absent
}

// timeline is when one generator's clients first sent, were acknowledged, and saw each stage of an order.
type timeline struct{ sent, acked, seen moments }

// reader checks the reads of one record.
type reader struct {
	*judge
	timelines map[int64]*timeline // for the orders that were read
	acked     []*history.Op       // checkouts, by order id
}

func (j *judge) checkReads(record *history.Record) {
	r := reader{judge: j, timelines: map[int64]*timeline{}}
	r.learn(record)
	for i := range record.Ops {
		op := &record.Ops[i]
		if op.Error != "" { // a client that can do without the row records another error
			j.require(P4, op.Error != pgx.ErrNoRows.Error(), "a statement of %s succeeded, and did not return its row", described{op})
		}
		for _, s := range op.Seen {
			r.checkSight(op, s)
		}
		if op.Kind == history.JoinKey || op.Kind == history.JoinNewest {
			r.checkOneVersion(op)
		}
		if op.Kind == history.JoinNewest && op.Outcome == history.Done {
			r.checkNewest(op)
		}
	}
}

func (r *reader) learn(record *history.Record) {
	for i := range record.Ops {
		for _, s := range record.Ops[i].Seen {
			if r.timelines[s.Order] == nil {
				r.timelines[s.Order] = &timeline{}
			}
			if possible := r.fits(s) & r.pathOf(s.Order); possible != 0 {
				r.timelines[s.Order].seen.note(possible.first(), s.End)
			}
		}
	}
	for i := range record.Ops {
		op := &record.Ops[i]
		if op.Kind == history.Checkout && op.Outcome == history.Done {
			r.acked = append(r.acked, op)
		}
		if t, s := r.timelines[op.Order], stageOf[op.Kind]; t != nil && s != absent && op.MayHaveApplied() {
			t.sent.note(s, op.Start)
			if op.Outcome == history.Done {
				t.acked.note(s, op.End)
			}
		}
	}
	slices.SortFunc(r.acked, func(a, b *history.Op) int { return cmp.Compare(a.Order, b.Order) })
}

func (r *reader) fits(s history.Sight) stages {
	lines := s.Rows
	if order := r.orders[s.Order]; order != nil {
		lines = len(order.checkout.Lines)
	}
	return fits(s, lines)
}

func (r *reader) checkSight(op *history.Op, s history.Sight) {
	t, possible := r.timelines[s.Order], r.fits(s)
	if !r.require(P3, possible != 0, "%s saw part of a transaction: %+v", described{op}, s) {
		return
	}
	possible &= r.pathOf(s.Order)
	if !r.require(P1, possible != 0, "%s saw %+v, which is not in the final data", described{op}, s) ||
		!r.require(P3, t.sent[possible.first()] <= s.End, "%s saw %+v before it was written", described{op}, s) {
		return
	}
	if acked := t.acked.reached(s.Start); acked != absent {
		fresh := possible.from(acked) != 0
		r.require(P4, fresh, "%s saw %+v, though the order was acknowledged as %s at %s", described{op}, s, acked, t.acked[acked])
		r.require(P3, fresh || t.seen.reached(op.End+1) < acked, "%s saw part of an acknowledged transaction: %+v", described{op}, s)
	}
	if seen := t.seen.reached(s.Start); seen != absent {
		r.require(P6, possible.from(seen) != 0, "%s saw %+v, though the order was seen as %s at %s", described{op}, s, seen, t.seen[seen])
	}
}

// checkOneVersion checks that the parts of each order in a join share a stage.
func (r *reader) checkOneVersion(op *history.Op) {
	shared := map[int64]stages{}
	for _, s := range op.Seen {
		before, known := shared[s.Order]
		if !known {
			before = anyStage
		}
		shared[s.Order] = before & r.fits(s)
		r.require(P4, shared[s.Order] != 0 || before == 0, "%s mixed two versions: %+v does not fit the rest of the order", described{op}, s)
	}
}

// checkNewest checks that a join of the newest orders skipped none that was acknowledged before it began.
func (r *reader) checkNewest(op *history.Op) {
	var shown []int64
	for _, s := range op.Seen {
		if s.Table == "orders" && s.Rows > 0 {
			shown = append(shown, s.Order)
		}
	}
	slices.Sort(shown)
	count := len(shown)
	r.require(P4, len(slices.Compact(shown)) == count && count <= history.NewestOrders && count >= min(history.NewestOrders, r.data.Size.Orders),
		"%s returned %d rows, or an order twice", described{op}, count)
	var oldest int64
	if count == history.NewestOrders {
		oldest = shown[0]
	}
	at, _ := slices.BinarySearchFunc(r.acked, oldest, func(c *history.Op, id int64) int { return cmp.Compare(c.Order, id) })
	// An order that should have been shown is among the next few; the rest came later.
	for _, checkout := range r.acked[at:min(len(r.acked), at+newestLookAhead)] {
		if checkout.End < op.Start {
			r.require(P4, slices.Contains(shown, checkout.Order), "%s left out %s", described{op}, described{checkout})
		}
	}
}

const newestLookAhead = 100 * history.NewestOrders
