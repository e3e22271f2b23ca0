package traffic

import (
	"fmt"
	"sync"
	"time"

	"cleave/examples/shop/history"
	"cleave/internal/pg/sqlstate"
)

const longestLead = 20 * time.Millisecond

// advance runs a write that takes an order to its next stage.
func (c *client) advance(op *history.Op, run func(*session) error) bool {
	c.recent.writing.Store(op.Order)
	done := c.do(op, run)
	if done {
		c.recent.written[op.Via].Store(op.Order)
	}
	return done
}

// cancel undoes an order in all three groups.
func (c *client) cancel() {
	o, ok := c.recent.take()
	if !ok {
		return
	}
	c.advance(&history.Op{Kind: history.Cancel, Order: o.id}, func(s *session) error {
		return s.transaction(func() error {
			if err := s.change(1, "UPDATE orders SET status = 'cancelled' WHERE id = $1 AND status = 'placed'", o.id); err != nil {
				return err
			}
			if err := s.change(1, "UPDATE invoices SET status = 'void' WHERE order_id = $1", o.id); err != nil {
				return err
			}
			if err := s.change(len(o.lines), "DELETE FROM reservations WHERE order_id = $1", o.id); err != nil {
				return err
			}
			return returnStock(s, o.lines)
		})
	})
}

func returnStock(s *session, lines []history.Line) error {
	const sql = "UPDATE stock SET available = available + $1, reserved = reserved - $1 WHERE product_id = $2"
	for _, l := range lines {
		if err := s.change(1, sql, l.Quantity, l.Product); err != nil {
			return err
		}
	}
	return nil
}

// fulfil makes two single-store commits, one after the other. No join may show the second without the first.
func (c *client) fulfil() {
	o, ok := c.recent.take()
	if ok && c.advance(&history.Op{Kind: history.Pay, Order: o.id}, oneRow("UPDATE invoices SET status = 'paid' WHERE order_id = $1", o.id)) {
		c.advance(&history.Op{Kind: history.Ship, Order: o.id, Due: c.Now()}, oneRow("UPDATE orders SET status = 'shipped' WHERE id = $1", o.id))
	}
}

// deleteRace signs a customer up, then places their order and deletes them at once, on two routers.
func (c *client) deleteRace() {
	id := c.newRef()
	signUp := oneRow("INSERT INTO customers (id, email, name) VALUES ($1, $2, 'Guest')", id, fmt.Sprintf("guest%d@example.com", id))
	if !c.do(&history.Op{Kind: history.SignUp, Customer: id}, signUp) {
		return
	}
	checkout, remove := c.newCheckout(id, c.anyProduct, 1), history.Op{Kind: history.DeleteCustomer, Customer: id}
	// The delete leads by up to the time that the sign-up took, or trails by up to four times that.
	now := c.Now()
	lag := history.Time((5*c.rand.Float64()*c.rand.Float64() - 1) * float64(min(now.Sub(c.due), longestLead)))
	checkout.Due, remove.Due = now+max(0, -lag), now+max(0, lag)
	var race sync.WaitGroup
	race.Go(func() {
		time.Sleep(remove.Due.Sub(now))
		c.attempt(c.rival, &remove, oneRow("DELETE FROM customers WHERE id = $1", id))
	})
	time.Sleep(checkout.Due.Sub(now))
	c.place(checkout)
	race.Wait()
	c.ops = append(c.ops, remove)
	if checkout.Code == sqlstate.Retry && remove.Outcome == history.Done { // as the error asks
		again := c.newCheckout(id, c.anyProduct, 1)
		again.Due = c.Now()
		c.place(again)
	}
}

// breakKey sends a write that a foreign key between two groups must refuse.
func (c *client) breakKey() {
	op := &history.Op{Kind: history.BreakKey, Order: -c.newRef()}
	switch c.rand.IntN(3) {
	case 0:
		op.Table = "invoices"
		c.do(op, oneRow(insertInvoice, op.Order, 1))
	case 1:
		op.Table = "reservations"
		c.do(op, oneRow(insertReservation, op.Order, c.anyProduct(), 1))
	default:
		if o, ok := c.recent.take(); ok {
			op.Table, op.Order = "orders", o.id
			c.do(op, oneRow("DELETE FROM orders WHERE id = $1", o.id))
		}
	}
}

// direct writes to a store as a stray job would. Only the table's owner may accept it.
func (c *client) direct() {
	if !c.directGate.TryRLock() {
		return
	}
	defer c.directGate.RUnlock()
	op := &history.Op{Kind: history.Direct, Ref: c.newRef(), Table: [...]string{"stock", "orders", "invoices"}[c.rand.IntN(3)]}
	if op.Table == "stock" && c.size.Plain {
		c.do(op, oneRow("INSERT INTO stock (product_id, available) VALUES ($1, 0)", op.Ref))
		return
	}
	o, ok := c.recent.take()
	if !ok {
		return
	}
	op.Order = o.id
	if op.Table == "stock" { // its key to products allows no new row, so write to the other table of its group
		op.Table = "reservations"
		c.do(op, oneRow("UPDATE reservations SET audit_ref = $1 WHERE order_id = $2 AND product_id = $3", op.Ref, o.id, o.lines[0].Product))
		return
	}
	c.do(op, oneRow(fmt.Sprintf("UPDATE %s SET audit_ref = $1 WHERE %s = $2", op.Table, orderColumn(op.Table)), op.Ref, o.id))
}

func (c *client) revise() {
	op := c.paddingOp(history.Revise)
	c.do(op, oneRow(reviseSQL(op.Table), op.Row))
}

func reviseSQL(table string) string {
	return "UPDATE " + table + " SET revision = revision + 1, updated_at = now() WHERE id = $1"
}
