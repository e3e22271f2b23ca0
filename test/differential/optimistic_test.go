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
	// No unique key finds the rows of this one.
	openAmounts = `SELECT o.total, b.amount, (SELECT sum(amount) FROM payments WHERE order_id = o.id)
		FROM orders o LEFT JOIN bills b ON b.order_id + 0 = o.id WHERE o.id + 0 = %d`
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
	const outer = `SELECT * FROM bills b LEFT JOIN orders o ON o.id = b.order_id WHERE `
	p.same("BEGIN", `INSERT INTO orders VALUES (7, 1, 7)`, `INSERT INTO bills VALUES (7, 7)`, `INSERT INTO payments VALUES (7, 7)`,
		outer+"o.id = 7", outer+"0 = 1", `SELECT 1 / (amount - 7) FROM payments JOIN orders ON id = order_id WHERE id = 7`, "ROLLBACK")
	p.must(`CREATE ROLE stranger; GRANT SELECT ON orders TO stranger; SET ROLE stranger`)
	for _, begin := range modes[:2] {
		p.same(begin, outer+"0 = 1", "ROLLBACK")
	}
}

// Other transactions commit between a statement's passes. Its answer must be that of one moment all the same.
func TestChangesBetweenPasses(t *testing.T) {
	p := splitInThree(t)
	other := p.cluster.Connect(1)
	// pausing runs a statement, and commits one change at each of its points. It returns the statement's rows.
	pausing := func(sql string, points []string, changes ...string) []string {
		var traps []*clustertest.Trap
		for _, point := range points {
			traps = append(traps, p.cluster.Arm(point, clustertest.Pause))
		}
		done := make(chan answer)
		go func() {
			got, _ := p.ask(p.routed, statement{sql: fmt.Sprintf(sql, 1)})
			done <- got
		}()
		for i, trap := range traps {
			router := trap.Wait()
			_, err := other.Exec(t.Context(), changes[i])
			require.NoError(t, err)
			p.cluster.Resume(router)
		}
		return (<-done).Rows
	}
	priced := func(price int) []string { return []string{fmt.Sprintf(`"%d" "%[1]d" "%[1]d" `, price)} }
	looked := []string{"join/looked"}
	for i, begin := range modes[:2] {
		p.same(begin, fmt.Sprintf(openAmounts, 2))
		assert.Equal(t, priced(5+i), pausing(openAmounts, looked, fmt.Sprintf(reprice, 1, 5+i)), "a glance after %q", begin)
		p.same("COMMIT")
	}

	// An error over rows that have changed is no answer, and must leave the transaction as it was.
	const divided = `SELECT 10 / (o.total - 6), b.amount FROM orders o LEFT JOIN bills b ON b.order_id + 0 = o.id WHERE o.id + 0 = %d`
	p.same("BEGIN", `INSERT INTO orders VALUES (8, 1, 8)`, `INSERT INTO bills VALUES (8, 8)`, fmt.Sprintf(divided, 2))
	assert.Equal(t, []string{`"10" "7" `}, pausing(divided, looked, fmt.Sprintf(reprice, 1, 7)))
	p.same(fmt.Sprintf(divided, 8), "ROLLBACK")

	// The store of the open fetch is too busy for a glance.
	pausing(amounts, looked, strings.Repeat(`BEGIN; UPDATE payments SET amount = amount; COMMIT;`, 2))
	for _, c := range []struct {
		name, afterFirst, afterOpen string
		want                        int
	}{
		{"a new price", fmt.Sprintf(reprice, 1, 2), "", 2},
		{"a price that comes and goes", fmt.Sprintf(reprice, 1, 2), fmt.Sprintf(reprice, 1, 1), 1},
		{"a price after the open fetch", "", fmt.Sprintf(reprice, 1, 3), 3},
	} {
		p.same(fmt.Sprintf(amounts, 2)) // once it is planned, it is evaluated beside its second pass
		_, err := other.Exec(t.Context(), fmt.Sprintf(reprice, 1, 1))
		require.NoError(t, err)
		assert.Equal(t, priced(c.want), pausing(amounts, append(looked, "join/read"), c.afterFirst, c.afterOpen), c.name)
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

	t.Log("a join that loses its connections after a cut runs again, and its passes then share no snapshot")
	// Its use of the clock keeps it in one transaction in each store.
	const counts = `SELECT (SELECT count(*) FROM orders WHERE total + 0 > 9), (SELECT count(*) FROM payments p WHERE amount + 0 * extract(day FROM now()) > 9
		AND NOT EXISTS (SELECT FROM orders WHERE id + 0 = p.order_id AND total + 0 > 9))`
	p.must(`INSERT INTO orders SELECT i, 10, i FROM generate_series(100, 20000) i; INSERT INTO payments SELECT id, total FROM orders WHERE id >= 100`)
	fetched, answered := p.cluster.Arm("join/fetched", clustertest.Pause), make(chan answer)
	go func() {
		got, _ := p.ask(p.routed, statement{sql: counts})
		answered <- got
	}()
	reader := fetched.Wait()
	for _, at := range []string{"shared", "east"} {
		require.NoError(t, pgtest.Connect(t, p.cluster.StoreDSN(at)).PgConn().Exec(t.Context(),
			`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app' AND state = 'idle in transaction'`).Close())
	}
	_, err := writer.Exec(t.Context(), `DELETE FROM orders WHERE id > 100; DELETE FROM payments WHERE order_id > 100`)
	require.NoError(t, err)
	for _, c := range p.cluster.Config.Coordinators { // or one would close the window
		p.cluster.Pause(c.Name)
		defer p.cluster.Resume(c.Name)
	}
	decided, done := p.cluster.Arm("commit/decided", clustertest.Pause), make(chan error)
	go func() {
		_, err := writer.Exec(t.Context(), `DELETE FROM orders WHERE id = 100; DELETE FROM payments WHERE order_id = 100;
			SELECT pg_notify('decider', '') FROM orders LIMIT 1`)
		done <- err
	}()
	router, looked := decided.Wait(), p.cluster.Arm("join/looked", clustertest.Pause)
	p.cluster.Resume(reader)
	looked.Wait() // it has seen the payment, and not its order
	p.cluster.Resume(router)
	require.NoError(t, <-done)
	p.cluster.Resume(reader)
	assert.Equal(t, []string{`"0" "0" `}, (<-answered).Rows)
}

func TestLoneReadThatFailsOnAnOldRowRunsAgain(t *testing.T) {
	p := splitInThree(t)
	const share = `SELECT 10 / total FROM orders WHERE id = %d`
	p.must(`UPDATE orders SET total = id - 1 WHERE id IN (1, 2); INSERT INTO payments VALUES (1, 1); SELECT pg_notify('decider', '') FROM payments LIMIT 1`)
	for range 3 { // so that it is known to be quick
		p.same(fmt.Sprintf(share, 2))
	}
	writer, done := p.cluster.Connect(1), make(chan error)
	trap := p.cluster.Arm("commit/decided", clustertest.Pause)
	go func() {
		_, err := writer.Exec(t.Context(), `UPDATE orders SET total = 2 WHERE id = 1; INSERT INTO payments VALUES (1, 1);
			SELECT pg_notify('decider', '') FROM payments LIMIT 1`)
		done <- err
	}()
	router := trap.Wait()
	got, err := p.ask(p.routed, statement{sql: fmt.Sprintf(share, 1)})
	p.cluster.Resume(router)
	require.NoError(t, errors.Join(err, <-done))
	assert.Equal(t, []string{`"5" `}, got.Rows)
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
		repeat(1-order%2, func(conn *pgx.Conn, n int) error {
			var total, billed, paid int
			err := conn.QueryRow(ctx, fmt.Sprintf([]string{amounts, openAmounts}[n%2], order)).Scan(&total, &billed, &paid)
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
