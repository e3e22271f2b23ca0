package judge

import "cleave/examples/shop/history"

// checkKeys checks that no row is an orphan, and that foreign keys refused what they had to and nothing else.
func (j *judge) checkKeys() {
	hasOrder := map[int64]bool{}
	for id, o := range j.data.Orders {
		hasOrder[o.Customer] = true
		j.require(P7, j.data.Customers[o.Customer], "order %d belongs to customer %d, who does not exist", id, o.Customer)
	}
	requireOrders(j, "invoices", j.data.Invoices)
	requireOrders(j, "order_lines", j.data.Lines)
	requireOrders(j, "reservations", j.data.Reservations)

	for op := range j.ops(history.BreakKey) {
		refused := op.Code == history.ForeignKeyViolation || !op.Answered()
		j.require(P7, refused, "%s was %s, and a foreign key must refuse it", described{op}, op.Outcome)
	}
	for op := range j.ops(history.Checkout) {
		if op.Code == history.ForeignKeyViolation {
			j.require(P7, !j.data.Customers[op.Customer], "%s was refused, though its customer exists: %s", described{op}, op.Error)
		}
	}
	j.checkCustomers(hasOrder)
}

func requireOrders[T any](j *judge, table string, byOrder map[int64]T) {
	for id := range byOrder {
		_, found := j.data.Orders[id]
		j.require(P7, found, "%s refers to order %d, which does not exist", table, id)
	}
}

func (j *judge) checkCustomers(hasOrder map[int64]bool) {
	for id := int64(1); id <= int64(j.data.Size.Customers); id++ {
		j.require(P1, j.data.Customers[id], "customer %d is gone", id)
	}
	deleted := map[int64]bool{}
	for op := range j.ops(history.DeleteCustomer) {
		gone := !j.data.Customers[op.Customer]
		deleted[op.Customer] = gone && op.MayHaveApplied()
		j.requireOutcome(op, gone, P1, P3)
		if op.Outcome == history.Declined {
			j.require(P7, op.Code == history.ForeignKeyViolation && hasOrder[op.Customer],
				"%s was refused, though the customer has no order: %s", described{op}, op.Error)
		}
	}
	for op := range j.ops(history.SignUp) {
		j.requireOutcome(op, j.data.Customers[op.Customer] || deleted[op.Customer], P1, P3)
	}
}
