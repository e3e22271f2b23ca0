package traffic

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
)

// Statements is the default style: a statement at a time, as an ordinary application writes a checkout.
const Statements = "statements"

const (
	maxLines = 3

	insertOrder       = "INSERT INTO orders (ref, customer_id, total_cents) VALUES ($1, $2, $3) RETURNING id"
	insertOrderWithID = "INSERT INTO orders (id, ref, customer_id, total_cents) VALUES ($1, $1, $2, $3) RETURNING id"
	insertKeyed       = "INSERT INTO orders (ref, customer_id, total_cents, idempotency_key) VALUES ($1, $2, $3, $4) RETURNING id"
	insertKeyedWithID = "INSERT INTO orders (id, ref, customer_id, total_cents, idempotency_key) VALUES ($1, $1, $2, $3, $4) RETURNING id"
	takeStock         = "UPDATE stock SET available = available - $1, reserved = reserved + $1 WHERE product_id = $2"
	insertReservation = "INSERT INTO reservations (order_id, product_id, quantity) VALUES ($1, $2, $3)"
	insertInvoice     = "INSERT INTO invoices (order_id, amount_cents) VALUES ($1, $2)"
)

// styles are the ways to write a checkout. In one pipeline the client chooses the order's id,
// and stock's CHECK constraint reports a product that is sold out.
var styles = map[string]func(*client, *session, *history.Op) error{
	Statements:   func(c *client, s *session, op *history.Op) error { return c.stepwise(s, op, takeIfAvailable) },
	"for-update": func(c *client, s *session, op *history.Op) error { return c.stepwise(s, op, lockThenTake) },
	"returning":  func(c *client, s *session, op *history.Op) error { return c.stepwise(s, op, takeReturning) },
	"pipeline":   (*client).pipeline,
	"hot-last":   (*client).hotLast,
}

// StyleNames lists the ways to write a checkout.
func StyleNames() []string { return slices.Sorted(maps.Keys(styles)) }

// flashWeights holds the running sums of Zipf weights with exponent 1, which rand.Zipf does not allow.
var flashWeights = func() []float64 {
	sums := make([]float64, schema.FlashProducts)
	var sum float64
	for i := range sums {
		sum += 1 / float64(i+1)
		sums[i] = sum
	}
	return sums
}()

func (c *client) flashProduct() int64 {
	i, _ := slices.BinarySearch(flashWeights, c.rand.Float64()*flashWeights[len(flashWeights)-1])
	return int64(i + 1)
}

func (c *client) anyProduct() int64 { return 1 + c.rand.Int64N(int64(c.size.Products)) }

func (c *client) newCheckout(customer int64, pick func() int64, lines int) *history.Op {
	op := &history.Op{Kind: history.Checkout, Ref: c.newRef(), Customer: customer, Lines: make([]history.Line, 0, lines)}
	for len(op.Lines) < lines {
		product := pick()
		at, chosen := slices.BinarySearchFunc(op.Lines, product, func(l history.Line, p int64) int { return cmp.Compare(l.Product, p) })
		if !chosen {
			op.Lines = slices.Insert(op.Lines, at, history.Line{Product: product, Quantity: 1 + c.rand.Int64N(2)})
		}
	}
	return op
}

func (c *client) checkout(pick func() int64, lines int) {
	c.place(c.newCheckout(1+c.rand.Int64N(int64(c.size.Customers)), pick, lines))
}

func (c *client) place(op *history.Op) {
	style := styles[cmp.Or(c.load.Style, Statements)]
	if c.do(op, func(s *session) error { return style(c, s, op) }) {
		c.orders.Add(1)
		c.recent.written[op.Via].Store(op.Order)
		c.recent.add(order{op.Order, op.Lines})
	}
}

func (c *client) stepwise(s *session, op *history.Op, take func(*session, *history.Line) error) error {
	return s.transaction(func() error {
		total := history.Total(op.Lines)
		sql, args := c.orderInsert(op, insertOrder, insertKeyed)
		if err := s.row(sql, args...).Scan(&op.Order); err != nil {
			return err
		}
		for i, l := range op.Lines {
			if err := take(s, &op.Lines[i]); err != nil {
				return err
			}
			if err := s.change(1, insertReservation, op.Order, l.Product, l.Quantity); err != nil {
				return err
			}
		}
		if err := s.change(len(op.Lines), insertLines[len(op.Lines)], lineArgs(op)...); err != nil {
			return err
		}
		c.recent.writing.Store(op.Order)
		return s.change(1, insertInvoice, op.Order, total)
	})
}

func takeIfAvailable(s *session, l *history.Line) error {
	return s.change(1, takeStock+" AND available >= $1", l.Quantity, l.Product)
}

func lockThenTake(s *session, l *history.Line) error {
	if err := s.row("SELECT available FROM stock WHERE product_id = $1 FOR UPDATE", l.Product).Scan(&l.Before); err != nil {
		return err
	}
	if l.Before < l.Quantity {
		return errNoRow
	}
	return s.change(1, takeStock, l.Quantity, l.Product)
}

func takeReturning(s *session, l *history.Line) error {
	err := scanAvailable(s.row(takeStock+" AND available >= $1 RETURNING available", l.Quantity, l.Product), l)
	if errors.Is(err, pgx.ErrNoRows) {
		return errNoRow
	}
	return err
}

func scanAvailable(row pgx.Row, l *history.Line) error {
	var left int64
	if err := row.Scan(&left); err != nil {
		return err
	}
	l.Before = left + l.Quantity
	return nil
}

// pipeline sends the statements in their usual order, and reads back the stock that is left.
func (c *client) pipeline(s *session, op *history.Op) error {
	return s.pipeline(func(b *pgx.Batch) {
		c.queueOrder(b, op)
		for i, l := range op.Lines {
			b.Queue(takeStock+" RETURNING available", l.Quantity, l.Product).
				QueryRow(func(row pgx.Row) error { return scanAvailable(row, &op.Lines[i]) })
			b.Queue(insertReservation, op.Order, l.Product, l.Quantity)
		}
		b.Queue(insertLines[len(op.Lines)], lineArgs(op)...)
		b.Queue(insertInvoice, op.Order, history.Total(op.Lines))
	})
}

// hotLast is the best that one PostgreSQL can be asked: stock rows stay locked for the commit alone.
func (c *client) hotLast(s *session, op *history.Op) error {
	return s.pipeline(func(b *pgx.Batch) {
		c.queueOrder(b, op)
		b.Queue(insertLines[len(op.Lines)], lineArgs(op)...)
		b.Queue(insertInvoice, op.Order, history.Total(op.Lines))
		for _, l := range op.Lines {
			b.Queue(insertReservation, op.Order, l.Product, l.Quantity)
		}
		for _, l := range op.Lines {
			b.Queue(takeStock, l.Quantity, l.Product)
		}
	})
}

func (c *client) queueOrder(b *pgx.Batch, op *history.Op) {
	op.Order = op.Ref
	c.recent.writing.Store(op.Order)
	sql, args := c.orderInsert(op, insertOrderWithID, insertKeyedWithID)
	b.Queue(sql, args...).QueryRow(func(row pgx.Row) error { return row.Scan(&op.Order) })
}

// orderInsert picks the statement that suits the schema.
func (c *client) orderInsert(op *history.Op, plain, keyed string) (sql string, args []any) {
	if c.size.Plain {
		return plain, []any{op.Ref, op.Customer, history.Total(op.Lines)}
	}
	return keyed, []any{op.Ref, op.Customer, history.Total(op.Lines), schema.Key(op.Ref).String()}
}

// insertLines[n] inserts n order lines.
var insertLines = func() (sql [maxLines + 1]string) {
	var rows []string
	for n := 1; n <= maxLines; n++ {
		rows = append(rows, fmt.Sprintf("($1, $%d, $%d, $%d)", 3*n-1, 3*n, 3*n+1))
		sql[n] = "INSERT INTO order_lines (order_id, product_id, quantity, price_cents) VALUES " + strings.Join(rows, ", ")
	}
	return sql
}()

func lineArgs(op *history.Op) []any {
	args := append(make([]any, 0, 1+3*len(op.Lines)), op.Order)
	for _, l := range op.Lines {
		args = append(args, l.Product, l.Quantity, schema.Price(l.Product))
	}
	return args
}
