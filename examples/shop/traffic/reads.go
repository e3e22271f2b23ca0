package traffic

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
)

// tablesPerClient keeps a connection to a few padding tables, as one service's connections would.
const tablesPerClient = 8

const (
	chaseWait  = 50 * time.Millisecond // for a commit to begin
	chaseLooks = 32
)

const (
	joinColumns = "SELECT o.id, o.status, i.status, count(r.order_id) FROM "
	joinParts   = " o LEFT JOIN invoices i ON i.order_id = o.id LEFT JOIN reservations r ON r.order_id = o.id"
	joinGroups  = " GROUP BY o.id, o.status, i.status"
	joinByKey   = joinColumns + "orders" + joinParts + " WHERE o.id = $1" + joinGroups
)

var (
	joinNewest = fmt.Sprintf("%s(SELECT id, status FROM orders ORDER BY id DESC LIMIT %d)%s%s",
		joinColumns, history.NewestOrders, joinParts, joinGroups)

	orderTables = [...]string{"orders", "invoices", "reservations", "order_lines"}
)

func orderColumn(table string) string {
	if table == "orders" {
		return "id"
	}
	return "order_id"
}

// selectParts starts a query that gives an order's id and status for each of a table's rows.
func selectParts(table string) string {
	status := "''"
	if table == "orders" || table == "invoices" {
		status = "status"
	}
	return "SELECT " + orderColumn(table) + ", " + status + " FROM " + table
}

// look runs a query that starts with selectParts, and records what it showed of one order.
func (c *client) look(s *session, op *history.Op, table, sql string, args ...any) error {
	sight := history.Sight{Order: op.Order, Table: table, Start: c.Now()}
	rows, _ := s.conn.Query(context.Background(), sql, args...) // ForEachRow reports the error
	_, err := pgx.ForEachRow(rows, []any{&sight.Order, &sight.Status}, func() error {
		sight.Rows++
		return nil
	})
	if sight.End = c.Now(); err == nil {
		op.Order, op.Seen = sight.Order, append(op.Seen, sight)
	}
	return err
}

// lookEverywhere reads each table's part of the order, a statement at a time.
func (c *client) lookEverywhere(s *session, op *history.Op) error {
	for _, i := range c.rand.Perm(len(orderTables)) {
		table := orderTables[i]
		if err := c.look(s, op, table, selectParts(table)+" WHERE "+orderColumn(table)+" = $1", op.Order); err != nil {
			return err
		}
	}
	return nil
}

// readBack reads the order that another router has just acknowledged.
func (c *client) readBack() {
	op := &history.Op{Kind: history.ReadBack, Order: c.recent.writtenElsewhere(c.link.via)}
	if op.Order != 0 {
		c.do(op, func(s *session) error { return c.lookEverywhere(s, op) })
	}
}

// follow finds the newest order or invoice, or takes an order being written, and then reads the rest of it.
// Half of the time it does so in one transaction.
func (c *client) follow() {
	op := &history.Op{Kind: history.Follow}
	read := func(s *session) error {
		if first := c.rand.IntN(3); first == 2 {
			op.Order = c.recent.writing.Load()
		} else if err := c.lookAtNewest(s, op, orderTables[first]); err != nil {
			return err
		}
		return c.lookEverywhere(s, op)
	}
	if c.rand.IntN(2) == 0 {
		c.do(op, read)
		return
	}
	c.do(op, func(s *session) error { return s.transaction(func() error { return read(s) }) })
}

// chase reads the orders that other routers are committing, again and again until those are answered. So it reads between
// a commit's decision and its last participant, which other reads seldom do, and for certain if that router is paused there.
func (c *client) chase() {
	for looks, until := 0, time.Now().Add(chaseWait); looks < chaseLooks; {
		before := looks
		for _, other := range c.clients {
			open := other.link.committing.Load()
			if open == nil || open.via == c.link.via && len(c.link.targets) > 1 || looks == chaseLooks {
				continue
			}
			looks++
			op := &history.Op{Kind: history.Follow, Order: open.order, Due: c.Now()}
			if !c.do(op, func(s *session) error { return c.lookEverywhere(s, op) }) {
				return
			}
		}
		if looks == before {
			if looks > 0 || time.Now().After(until) {
				return
			}
			time.Sleep(time.Millisecond)
		}
	}
}

func (c *client) lookAtNewest(s *session, op *history.Op, table string) error {
	return c.look(s, op, table, selectParts(table)+" ORDER BY 1 DESC LIMIT 1")
}

// joinKey joins one order that is being written or has just been.
func (c *client) joinKey() {
	op := &history.Op{Kind: history.JoinKey, Order: c.recent.writing.Load()}
	if c.rand.IntN(2) == 0 {
		op.Order = c.recent.writtenElsewhere(c.link.via)
	}
	c.do(op, func(s *session) error { return c.join(s, op, joinByKey, op.Order) })
}

func (c *client) joinNewest() {
	op := &history.Op{Kind: history.JoinNewest}
	c.do(op, func(s *session) error { return c.join(s, op, joinNewest) })
}

func (c *client) join(s *session, op *history.Op, sql string, args ...any) error {
	var (
		seen         []history.Sight
		id           int64
		status       string
		invoice      *string
		reservations int
	)
	rows, _ := s.conn.Query(context.Background(), sql, args...) // ForEachRow reports the error
	_, err := pgx.ForEachRow(rows, []any{&id, &status, &invoice, &reservations}, func() error {
		bill := history.Sight{Order: id, Table: "invoices"}
		if invoice != nil {
			bill.Rows, bill.Status = 1, *invoice
		}
		seen = append(seen, history.Sight{Order: id, Table: "orders", Rows: 1, Status: status}, bill,
			history.Sight{Order: id, Table: "reservations", Rows: reservations})
		return nil
	})
	if err != nil {
		return err
	}
	if len(seen) == 0 {
		seen = append(seen, history.Sight{Order: op.Order, Table: "orders"})
	}
	end := c.Now()
	for i := range seen {
		seen[i].Start, seen[i].End = op.Start, end
	}
	op.Seen = seen
	return nil
}

func (c *client) paddingOp(kind history.Kind) *history.Op {
	table := (c.index*tablesPerClient + c.rand.IntN(tablesPerClient)) % len(c.padding)
	return &history.Op{Kind: kind, Table: c.padding[table], Row: 1 + c.rand.Int64N(schema.PaddingRows)}
}

func (c *client) pointRead() {
	op := c.paddingOp(history.PointRead)
	c.do(op, func(s *session) error {
		err := s.row("SELECT label, revision FROM "+op.Table+" WHERE id = $1", op.Row).Scan(&op.Label, &op.Revision)
		if errors.Is(err, pgx.ErrNoRows) {
			return errNoRow
		}
		return err
	})
}
