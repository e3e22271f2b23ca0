package judge

import (
	"slices"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
)

// life is what became of an order.
type life struct {
	checkout *history.Op
	path     stages // the stages it has been through, by the final data
}

// checkOrders matches every write of an order with the final data, and the reverse.
func (j *judge) checkOrders() {
	ids := make(map[int64]int64, len(j.data.Orders)) // by ref
	for id, o := range j.data.Orders {
		j.require(P3, ids[o.Ref] == 0, "one checkout made both order %d and order %d", id, ids[o.Ref])
		ids[o.Ref] = id
	}
	j.orders = make(map[int64]*life, len(ids))
	for _, op := range slices.AppendSeq(j.pastOrders(), j.ops(history.Checkout)) {
		id, found := ids[op.Ref]
		j.requireOutcome(op, found, P1, P3)
		j.require(P1, op.Code != history.UniqueViolation, "%s was given an id that is in use: %s", described{op}, op.Error)
		if found {
			j.orders[id] = &life{op, j.checkParts(id, op)}
		}
	}
	for id := range j.data.Orders {
		j.require(P3, j.orders[id] != nil, "no record placed order %d; is a generator's record missing?", id)
	}
	j.checkLaterStages()
}

// pastOrders returns the orders that were loaded with the shop, as acknowledged checkouts.
func (j *judge) pastOrders() []*history.Op {
	ops := make([]*history.Op, j.data.Size.Orders)
	for i := range ops {
		customer, product := j.data.Size.PastOrder(i + 1)
		ops[i] = &history.Op{
			Kind: history.Checkout, Outcome: history.Done, Ref: -int64(i + 1),
			Customer: customer, Lines: []history.Line{{Product: product, Quantity: 1}},
		}
	}
	return ops
}

// checkParts checks that the four tables agree on an order's stage and hold what the client sent.
func (j *judge) checkParts(id int64, op *history.Op) stages {
	order, lines, reservations := j.data.Orders[id], j.data.Lines[id], j.data.Reservations[id]
	invoice, billed := j.data.Invoices[id]
	agreed := byStatus[[2]string{"orders", order.Status}] & byStatus[[2]string{"invoices", invoice.Status}] &
		fits(history.Sight{Table: "order_lines", Rows: len(lines)}, len(op.Lines)) &
		fits(history.Sight{Table: "reservations", Rows: len(reservations)}, len(op.Lines))
	if !j.require(P3, billed && agreed != 0, "order %d is %s with invoice %q, %d of %d lines and %d reservations: %s",
		id, order.Status, invoice.Status, len(lines), len(op.Lines), len(reservations), described{op}) {
		return pathTo(byStatus[[2]string{"orders", order.Status}].first())
	}
	total := history.Total(op.Lines)
	asSent := (op.Order == 0 || op.Order == id) && order.Customer == op.Customer && order.Total == total &&
		invoice.Amount == total && sameLines(lines, op.Lines) && (len(reservations) == 0 || sameLines(reservations, op.Lines))
	keyed := j.data.Size.Plain || op.Ref < 0 || j.data.Keys[id] == schema.Key(op.Ref)
	j.require(P1, asSent && keyed, "order %d does not hold what %s sent", id, described{op})
	return pathTo(agreed.first())
}

func sameLines(a, b []history.Line) bool {
	return slices.EqualFunc(a, b, func(x, y history.Line) bool { return x.Product == y.Product && x.Quantity == y.Quantity })
}

func (j *judge) checkLaterStages() {
	asked := map[int64]stages{}
	for _, kind := range []history.Kind{history.Cancel, history.Pay, history.Ship} {
		for op := range j.ops(kind) {
			asked[op.Order] |= setOf(stageOf[kind])
			j.requireOutcome(op, j.pathOf(op.Order).has(stageOf[kind]), P1, P3)
			j.require(P4, op.Outcome != history.Declined, "%s did not find the acknowledged order: %s", described{op}, op.Error)
		}
	}
	for id, order := range j.orders {
		if order.checkout.Ref < 0 {
			j.require(P1, order.path.has(shipped), "order %d was loaded as shipped, and is so no longer", id)
			continue
		}
		unasked := order.path.from(cancelled) &^ asked[id]
		j.require(P3, unasked == 0, "order %d is %s, which no client asked for", id, unasked.first())
	}
}

func (j *judge) pathOf(order int64) stages {
	if o := j.orders[order]; o != nil {
		return o.path
	}
	return pathTo(absent)
}
