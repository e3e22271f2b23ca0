package differential_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// An order's total is always its bill's amount, and the sum of its payments.
const (
	threeStores = twoStores + `; CREATE TABLE bills (order_id int PRIMARY KEY, amount int); CREATE INDEX ON payments (order_id);
		INSERT INTO orders SELECT i, 1, i FROM generate_series(1, 4) i;
		INSERT INTO bills SELECT id, total FROM orders; INSERT INTO payments SELECT id, total FROM orders; ANALYZE`
	amounts = `SELECT o.total, b.amount, (SELECT sum(amount) FROM payments WHERE order_id = o.id)
		FROM orders o LEFT JOIN bills b ON b.order_id = o.payer WHERE o.id = %d`
	reprice = `UPDATE orders SET total = %[2]d WHERE id = %[1]d; UPDATE bills SET amount = %[2]d WHERE order_id = %[1]d;
		DELETE FROM payments WHERE order_id = %[1]d; INSERT INTO payments VALUES (%[1]d, %[2]d);`
)

func splitInThree(t *testing.T) *pair {
	p := newPair(t, threeStores)
	p.move("billing", "payments", "east")
	p.move("bills", "bills", "west")
	return p
}

func TestJoinByKeyHoldsNoCommits(t *testing.T) {
	p := splitInThree(t)
	p.must(fmt.Sprintf(reprice, 1, 2) + `DELETE FROM bills WHERE order_id = 4`)
	p.same(`SELECT count(*) FROM bills, payments`)
	// No cut can be taken while a commit stands in the gate.
	require.NoError(t, pgtest.Connect(t, p.cluster.StoreDSN("east")).PgConn().Exec(t.Context(), `BEGIN; SELECT cleave.pass_gate()`).Close())
	for _, begin := range modes[:2] {
		p.same(begin, fmt.Sprintf(amounts, 1), fmt.Sprintf(amounts, 9),
			`SELECT * FROM payments p JOIN orders o ON o.id = p.order_id JOIN bills b USING (order_id) WHERE p.order_id IN (1, 2)`,
			`SELECT * FROM orders o LEFT JOIN bills b ON b.order_id = o.id WHERE o.id = 4`, "COMMIT")
	}
}

// Other transactions commit between a statement's looks. Its answer must be that of one moment all the same.
func TestChangesBetweenLooks(t *testing.T) {
	p := splitInThree(t)
	other := p.cluster.Connect(1)
	for _, c := range []struct {
		name, afterFirst, afterOpen string
		want                        int
	}{
		{"a new price", fmt.Sprintf(reprice, 1, 2), "", 2},
		{"a price that comes and goes", fmt.Sprintf(reprice, 1, 2), fmt.Sprintf(reprice, 1, 1), 1},
		{"a price after the open fetch", "", fmt.Sprintf(reprice, 1, 3), 3},
	} {
		p.same(fmt.Sprintf(amounts, 2)) // once it is planned, it is evaluated beside its second look
		_, err := other.Exec(t.Context(), fmt.Sprintf(reprice, 1, 1))
		require.NoError(t, err)
		looked, read := p.cluster.Arm("join/looked", clustertest.Pause), p.cluster.Arm("join/read", clustertest.Pause)
		done := make(chan answer)
		go func() {
			got, _ := p.ask(p.routed, statement{sql: fmt.Sprintf(amounts, 1)})
			done <- got
		}()
		for i, trap := range []*clustertest.Trap{looked, read} {
			router := trap.Wait()
			_, err := other.Exec(t.Context(), []string{c.afterFirst, c.afterOpen}[i])
			require.NoError(t, err, c.name)
			p.cluster.Resume(router)
		}
		assert.Equal(t, []string{fmt.Sprintf(`"%d" "%[1]d" "%[1]d" `, c.want)}, (<-done).Rows, c.name)
	}
}

// A transaction shows on its decider alone, as its router has stopped. The join must show all of it.
func TestJoinByKeyInAnOpenWindow(t *testing.T) {
	p := splitInThree(t)
	writer := p.cluster.Connect(1)
	for i, c := range []struct{ decider, change, want string }{
		{"payments", `DELETE FROM orders WHERE id = 1; INSERT INTO payments VALUES (1, 0)`, ""},
		{"payments", `INSERT INTO orders VALUES (1, 1, 1); INSERT INTO payments VALUES (1, 0)`, `"1" "1" "1" `},
		{"payments", `UPDATE orders SET total = 2 WHERE id = 1; UPDATE bills SET amount = 2 WHERE order_id = 1; INSERT INTO payments VALUES (1, 1)`, `"2" "2" "2" `},
		{"orders", `UPDATE orders SET total = 3 WHERE id = 1; INSERT INTO payments VALUES (1, 1)`, `"3" "2" "3" `},
		{"orders", `UPDATE orders SET total = 4 WHERE id = 1; DELETE FROM bills WHERE order_id = 1`, `"4" NULL "3" `},
		{"orders", `UPDATE orders SET total = 5 WHERE id = 1; INSERT INTO bills VALUES (1, 5)`, `"5" "5" "3" `},
	} {
		p.same(fmt.Sprintf(amounts, 2))
		trap := p.cluster.Arm("commit/decided", clustertest.Pause)
		done := make(chan error)
		go func() {
			_, err := writer.Exec(t.Context(), c.change+`; SELECT pg_notify('decider', '') FROM `+c.decider+` LIMIT 1`)
			done <- err
		}()
		router := trap.Wait()
		got, err := p.ask(p.routed, statement{sql: fmt.Sprintf(amounts, 1)})
		p.cluster.Resume(router)
		require.NoError(t, errors.Join(err, <-done))
		assert.Equal(t, c.want, strings.Join(got.Rows, "; "), "case %d", i)
	}
}

func TestJoinsByKeySeeWholeTransactionsThroughFlips(t *testing.T) {
	p := splitInThree(t)
	var stop atomic.Bool
	var checked atomic.Int64
	all, ctx := errgroup.WithContext(t.Context())
	repeat := func(router int, work func(conn *pgx.Conn, n int) error) {
		conn := p.cluster.Connect(router)
		all.Go(func() (err error) {
			for n := 0; err == nil && !stop.Load(); n++ {
				err = work(conn, n)
			}
			return err
		})
	}
	for order := 1; order <= 3; order++ {
		// A notification makes its store the decider, so each order has another.
		decider := []string{"orders", "bills", "payments"}[order-1]
		repeat(order%2, func(conn *pgx.Conn, n int) error {
			_, err := conn.Exec(ctx, fmt.Sprintf(reprice+`SELECT pg_notify('decider', '') FROM %[3]s LIMIT 1`, order, n%2, decider))
			return err
		})
		repeat(1-order%2, func(conn *pgx.Conn, _ int) error {
			var total, billed, paid int
			err := conn.QueryRow(ctx, fmt.Sprintf(amounts, order)).Scan(&total, &billed, &paid)
			if checked.Add(1); err == nil && (total != billed || total != paid) {
				return fmt.Errorf("order %d has a total of %d, a bill of %d and payments of %d", order, total, billed, paid)
			}
			return err
		})
	}
	for _, command := range [][]string{{"reverse", "billing"}, {"flip", "billing"}, {"reverse", "bills"}, {"flip", "bills"}} {
		goal := checked.Load() + 300
		require.Eventually(t, func() bool { return checked.Load() > goal || ctx.Err() != nil }, patience, poll)
		p.cluster.Run(command...)
	}
	stop.Store(true)
	require.NoError(t, all.Wait())
}
