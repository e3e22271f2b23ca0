package judge

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
)

// Data is the content of the shop after all traffic has ended.
type Data struct {
	Size         schema.Size
	Customers    map[int64]bool
	Orders       map[int64]Order
	Lines        map[int64][]history.Line // by order, in product order
	Reservations map[int64][]history.Line // likewise
	Invoices     map[int64]Invoice        // by order
	Stock        map[int64]Stock
	Revisions    map[PaddingRow]int64

	Day Day // empty but after a sale day

	// The plain shop has none of these.
	Keys    map[int64]uuid.UUID // by order
	Audited map[int64]int64     // by order: the audit_ref of a reservation
}

// Order is a row of orders.
type Order struct {
	Ref, Customer, Total, Audit int64
	Status                      string
}

// Invoice is a row of invoices.
type Invoice struct {
	Amount, Audit int64
	Status        string
}

// Stock is a row of stock.
type Stock struct{ Available, Reserved int64 }

// PaddingRow names a row of a padding table.
type PaddingRow struct {
	Table string
	ID    int64
}

const settleTries = 10

// ReadData reads the final data, one table at a time, so that it does not depend on cross-store joins.
// A write of unknown outcome may still be settling, so if there is one it reads until two readings agree.
func ReadData(ctx context.Context, dsn string, records []*history.Record) (*Data, error) {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	inDoubt := slices.ContainsFunc(records, func(r *history.Record) bool {
		return slices.ContainsFunc(r.Ops, func(op history.Op) bool { return op.Outcome == history.Unknown })
	})
	var last *Data
	for range settleTries {
		data, err := readOnce(ctx, conn)
		if err != nil || !inDoubt || reflect.DeepEqual(data, last) {
			return data, err
		}
		last = data
	}
	return nil, errors.New("the data keeps changing: stop every generator before the check")
}

func readOnce(ctx context.Context, conn *pgx.Conn) (*Data, error) {
	size, err := schema.ReadSize(ctx, conn)
	if err != nil {
		return nil, err
	}
	d := &Data{
		Size: size, Customers: map[int64]bool{}, Orders: map[int64]Order{}, Lines: map[int64][]history.Line{},
		Reservations: map[int64][]history.Line{}, Invoices: map[int64]Invoice{}, Stock: map[int64]Stock{},
		Revisions: map[PaddingRow]int64{}, Keys: map[int64]uuid.UUID{}, Audited: map[int64]int64{},
	}
	scan := func(sql string, keep func(), columns ...any) {
		if err != nil {
			return
		}
		rows, _ := conn.Query(ctx, sql) // ForEachRow reports the error
		if _, err = pgx.ForEachRow(rows, columns, func() error { keep(); return nil }); err != nil {
			err = fmt.Errorf("%s: %w", sql, err)
		}
	}
	var (
		id, revision int64
		o            Order
		l            history.Line
		i            Invoice
		s            Stock
	)
	scan("SELECT id FROM customers", func() { d.Customers[id] = true }, &id)
	scan("SELECT id, ref, customer_id, total_cents, audit_ref, status FROM orders",
		func() { d.Orders[id] = o }, &id, &o.Ref, &o.Customer, &o.Total, &o.Audit, &o.Status)
	scan("SELECT order_id, product_id, quantity FROM order_lines ORDER BY 1, 2",
		func() { d.Lines[id] = append(d.Lines[id], l) }, &id, &l.Product, &l.Quantity)
	scan("SELECT order_id, product_id, quantity FROM reservations ORDER BY 1, 2",
		func() { d.Reservations[id] = append(d.Reservations[id], l) }, &id, &l.Product, &l.Quantity)
	scan("SELECT order_id, amount_cents, audit_ref, status FROM invoices",
		func() { d.Invoices[id] = i }, &id, &i.Amount, &i.Audit, &i.Status)
	scan("SELECT product_id, available, reserved FROM stock", func() { d.Stock[id] = s }, &id, &s.Available, &s.Reserved)
	if !size.Plain {
		var key uuid.UUID
		var audit int64
		scan("SELECT id, idempotency_key FROM orders", func() { d.Keys[id] = key }, &id, (*[16]byte)(&key))
		scan("SELECT order_id, audit_ref FROM reservations WHERE audit_ref <> 0", func() { d.Audited[id] = audit }, &id, &audit)
	}
	if size.Day {
		d.Day = readDay(scan)
	}
	for _, table := range size.Padding() {
		scan("SELECT id, revision FROM "+table, func() { d.Revisions[PaddingRow{table, id}] = revision }, &id, &revision)
	}
	return d, err
}
