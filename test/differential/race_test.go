package differential_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

const twoStores = `
	CREATE TABLE orders (id int PRIMARY KEY, total int, payer int);
	CREATE TABLE payments (order_id int, amount int);
	CREATE TABLE drafts (order_id int)`

// A READ COMMITTED write runs later than its cut. Each case commits another transaction in between, and expects what
// PostgreSQL does when one commits just after a statement has taken its snapshot.
func TestWriteAfterItsCut(t *testing.T) {
	p := newPair(t, twoStores+`; CREATE VIEW open_orders AS TABLE orders;
		CREATE VIEW sums (amount_due, key) AS SELECT total, id FROM open_orders; CREATE VIEW totals AS SELECT total FROM orders;
		CREATE VIEW amounts AS SELECT total::numeric FROM orders; CREATE ROLE clerk; GRANT SELECT (id, total), DELETE ON orders TO clerk;
		GRANT SELECT ON payments TO clerk`)
	p.move("billing", "payments", "east")
	other := p.cluster.Connect(1)
	const unpaid = `DELETE FROM orders o WHERE total > (SELECT coalesce(sum(amount), 0) FROM payments WHERE order_id = o.id)`
	const page = `SELECT FROM orders o LEFT JOIN payments ON order_id = o.id ORDER BY o.id LIMIT 2 FOR UPDATE OF o`
	const replace = `DELETE FROM orders WHERE id = 2; INSERT INTO orders VALUES (2, 7, 2); INSERT INTO payments VALUES (2, 7)`
	retry := answer{Error: sqlstate.Retry}
	const merge = `MERGE INTO orders o USING payments p ON o.payer = p.order_id WHEN MATCHED THEN UPDATE SET total = total + amount`
	for _, c := range []struct {
		name, statement, meanwhile string
		want                       answer
		orders                     string
	}{
		{"a new row is left alone", unpaid, `INSERT INTO orders VALUES (3, 5, 3); INSERT INTO payments VALUES (3, 5)`,
			answer{Tag: "DELETE 1"}, "1:5 3:5"},
		{"so is a row that did not qualify", unpaid, `UPDATE orders SET total = 9 WHERE id = 1; INSERT INTO payments VALUES (1, 4)`,
			answer{Tag: "DELETE 1"}, "1:9"},
		{"and one that no longer does", unpaid, `UPDATE orders SET total = 0 WHERE id = 2`,
			answer{Tag: "DELETE 0"}, "1:5 2:0"},
		{"no update is lost", `UPDATE orders o SET total = total + amount FROM payments WHERE order_id = o.id AND total >= amount AND id < 9`,
			`UPDATE orders SET total = total + 100`, answer{Tag: "UPDATE 1"}, "1:110 2:107"},
		{"a changed join key fails", `UPDATE orders o SET total = (SELECT amount FROM payments WHERE order_id = o.payer) WHERE id = 2`,
			`UPDATE orders SET payer = 1 WHERE id = 2`, answer{Error: sqlstate.Retry}, "1:5 2:7"},
		{"also where it would hide the row", `UPDATE orders o SET total = 0 WHERE id = 1 AND (SELECT amount > 0 FROM payments WHERE order_id = o.payer)`,
			`UPDATE orders SET payer = 2 WHERE id = 1; INSERT INTO payments VALUES (2, 1)`, answer{Error: sqlstate.Retry}, "1:5 2:7"},
		{"so does a changed primary key", `UPDATE orders o SET total = 0 FROM payments WHERE order_id = o.payer`,
			`UPDATE orders SET id = 0 WHERE id = 1`, answer{Error: sqlstate.Retry}, "0:5 2:7"},
		{"also one that another row has given up", unpaid, `DELETE FROM orders WHERE id = 1; UPDATE orders SET id = 1 WHERE id = 2`,
			answer{Error: sqlstate.Retry}, "1:7"},
		{"and a new row under an old key", unpaid, `DELETE FROM orders WHERE id = 2; INSERT INTO orders VALUES (2, 7, 2); INSERT INTO payments VALUES (2, 7)`,
			answer{Error: sqlstate.Retry}, "1:5 2:7"},
		{"through a view too", strings.Replace(unpaid, "orders", "open_orders", 1),
			`DELETE FROM orders WHERE id = 2; INSERT INTO orders VALUES (2, 7, 9); INSERT INTO payments VALUES (2, 7)`, answer{Error: sqlstate.Retry}, "1:5 2:7"},
		{"also if the view shows no difference", `DELETE FROM sums WHERE key NOT IN (SELECT order_id FROM payments)`, replace, retry, "1:5 2:7"},
		{"or no key", `DELETE FROM totals WHERE total NOT IN (SELECT amount FROM payments)`, replace, retry, "1:5 2:7"},
		{"or no column as it is", `DELETE FROM amounts WHERE total NOT IN (SELECT amount FROM payments)`, replace, retry, "1:5 2:7"},
		{"or the role may read only some columns", "clerk " + unpaid, replace, retry, "1:5 2:7"},
		{"but not for a deleted row of a view", `DELETE FROM sums WHERE key NOT IN (SELECT order_id FROM payments)`,
			`DELETE FROM orders WHERE id = 1`, answer{Tag: "DELETE 1"}, ""},
		{"nor for one that was not fetched", "clerk " + unpaid + ` AND id = 2`, `UPDATE orders SET total = 6 WHERE id = 1`, answer{Tag: "DELETE 1"}, "1:6"},
		{"in a MERGE too", merge, `DELETE FROM orders WHERE id = 1; INSERT INTO orders VALUES (1, 5, 1); DELETE FROM payments`,
			answer{Error: sqlstate.Retry}, "1:5 2:7"},
		{"a page fails if one of its rows has a new key", page, `UPDATE orders SET id = 0 WHERE id = 1`, answer{Error: sqlstate.Retry}, "0:5 2:7"},
		{"but not a deleted row", unpaid, `DELETE FROM orders WHERE id = 2`, answer{Tag: "DELETE 0"}, "1:5"},
		{"MERGE fails if it would match a new row", merge, `INSERT INTO orders VALUES (3, 5, 1); DELETE FROM payments`,
			answer{Error: sqlstate.Retry}, "1:5 2:7 3:5"},
		{"but not for other changes", merge, `UPDATE orders SET total = total + 100; INSERT INTO orders VALUES (3, 5, 3)`,
			answer{Tag: "MERGE 1"}, "1:110 2:107 3:5"},
		{"a new row with no key fails", `DELETE FROM drafts d WHERE NOT EXISTS (SELECT FROM payments p WHERE p.order_id = d.order_id)`,
			`INSERT INTO drafts VALUES (3); INSERT INTO payments VALUES (3, 5)`, answer{Error: sqlstate.Retry}, "1:5 2:7"},
	} {
		p.must(`RESET ROLE; DELETE FROM orders; DELETE FROM payments; DELETE FROM drafts;
			INSERT INTO orders VALUES (1, 5, 1), (2, 7, 2); INSERT INTO payments VALUES (1, 5)`)
		sql, asClerk := strings.CutPrefix(c.statement, "clerk ")
		if asClerk {
			p.must(`SET ROLE clerk`)
		}
		trap := p.cluster.Arm("join/fetched", clustertest.Pause)
		done := make(chan answer)
		go func() {
			got, _ := p.ask(p.routed, statement{sql: sql})
			done <- got
		}()
		router := trap.Wait()
		_, err := other.Exec(t.Context(), c.meanwhile)
		require.NoError(t, err, c.name)
		p.cluster.Resume(router)
		assert.Equal(t, c.want, <-done, c.name)
		var orders string
		require.NoError(t, other.QueryRow(t.Context(), `SELECT coalesce(string_agg(id || ':' || total, ' ' ORDER BY id), '') FROM orders`).Scan(&orders))
		assert.Equal(t, c.orders, orders, c.name)
	}
}

// Each statement waits for a row that another transaction has changed. PostgreSQL then goes on with the new version.
func TestWriteThatWaitsForItsRow(t *testing.T) {
	p := newPair(t, twoStores+`; CREATE ROLE clerk; GRANT SELECT ON payments TO clerk;
		GRANT SELECT (id, total, payer), UPDATE (total), DELETE ON orders TO clerk`)
	p.move("billing", "payments", "east")
	other := p.session()
	watchers := map[*pgconn.PgConn]*pgx.Conn{
		p.plain: pgtest.Connect(t, p.plainDSN), p.routed: pgtest.Connect(t, p.cluster.StoreDSN("shared")),
	}
	race := func(conn, rival *pgconn.PgConn, sql, change string) []answer {
		require.NoError(t, rival.Exec(t.Context(), "BEGIN; "+change).Close())
		done := make(chan answer)
		go func() {
			got, _ := p.ask(conn, statement{sql: sql})
			done <- got
		}()
		require.Eventually(t, func() (waits bool) {
			err := watchers[conn].QueryRow(t.Context(), `SELECT EXISTS (SELECT FROM pg_stat_activity
				WHERE wait_event = 'transactionid' AND query ~ 'orders')`).Scan(&waits)
			return err == nil && waits
		}, patience, poll, sql)
		require.NoError(t, rival.Exec(t.Context(), "COMMIT").Close())
		got := <-done
		orders, _ := p.ask(rival, statement{sql: "TABLE orders"})
		return []answer{got, orders}
	}
	for _, role := range []string{"app", "clerk"} {
		p.must("SET ROLE " + role)
		for _, sql := range []string{
			`UPDATE orders o SET total = 0 FROM payments WHERE order_id = o.payer`,
			`UPDATE orders SET total = 0 WHERE payer = (SELECT min(order_id) FROM payments)`,
			`DELETE FROM orders o WHERE total >= (SELECT sum(amount) FROM payments WHERE order_id = o.payer)`,
			`DELETE FROM orders o WHERE total > (SELECT count(*) FROM payments WHERE order_id = o.id) AND payer = 1`,
			`SELECT o.id FROM orders o JOIN payments ON order_id = o.payer FOR UPDATE OF o`,
		} {
			for change, mayFail := range map[string]bool{
				`UPDATE orders SET id = 0 WHERE id = 1`:                                  true,
				`DELETE FROM orders WHERE id = 2; UPDATE orders SET id = 2 WHERE id = 1`: true,
				`UPDATE orders SET total = 6 WHERE id = 1`:                               role == "clerk",
				`DELETE FROM orders WHERE id = 1`:                                        false,
			} {
				other.must(`DELETE FROM orders; DELETE FROM payments;
					INSERT INTO orders VALUES (1, 5, 1), (2, 7, 2); INSERT INTO payments VALUES (1, 5)`)
				want, got := race(p.plain, other.plain, sql, change), race(p.routed, other.routed, sql, change)
				if !mayFail || got[0].Error != sqlstate.Retry {
					assert.Equal(t, want, got, "%s: %s; meanwhile %s", role, sql, change)
				}
			}
		}
	}
}

// Every order is committed with its payment, so no statement may ever find one without the other.
func TestJoinsSeeWholeTransactionsThroughFlips(t *testing.T) {
	p := newPair(t, twoStores)
	p.move("billing", "payments", "east")
	p.move("sales", "orders", "west")
	var stop atomic.Bool
	var placed, checked atomic.Int64
	all, ctx := errgroup.WithContext(t.Context())
	repeat := func(router int, work func(*pgx.Conn) error) {
		conn := p.cluster.Connect(router)
		all.Go(func() error {
			for !stop.Load() {
				if err := work(conn); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for i := range 4 {
		repeat(i%2, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, fmt.Sprintf(`INSERT INTO orders VALUES (%d, 1); INSERT INTO payments VALUES (%[1]d, 1)`, placed.Add(1)))
			return err
		})
	}
	for i, begin := range modes {
		for _, sql := range []string{
			`SELECT FROM orders o FULL JOIN payments p ON p.order_id = o.id WHERE o.id IS NULL OR p.order_id IS NULL`,
			`SELECT FROM (SELECT id FROM orders ORDER BY id DESC LIMIT 9) o WHERE NOT EXISTS (SELECT FROM payments WHERE order_id = o.id)`,
			`DELETE FROM orders o WHERE NOT EXISTS (SELECT FROM payments WHERE order_id = o.id)`,
		} {
			repeat(i%2, func(conn *pgx.Conn) error {
				checked.Add(1)
				return findsNothing(ctx, conn, begin, sql)
			})
		}
	}
	for _, command := range [][]string{{"reverse", "billing"}, {"reverse", "sales"}, {"flip", "billing"}, {"flip", "sales"}} {
		goal := checked.Load() + 100
		require.Eventually(t, func() bool { return checked.Load() > goal || ctx.Err() != nil }, patience, poll)
		p.cluster.Run(command...)
	}
	stop.Store(true)
	require.NoError(t, all.Wait())
	t.Logf("%d orders, %d checks", placed.Load(), checked.Load())
}

func findsNothing(ctx context.Context, conn *pgx.Conn, begin, sql string) error {
	if _, err := conn.Exec(ctx, begin); err != nil {
		return err
	}
	tag, err := conn.Exec(ctx, sql)
	// A snapshot from before a flip cannot show the table in its new store.
	if outdated := begin == modes[2] && sqlstate.Of(err) == sqlstate.Retry; err != nil && !outdated {
		return fmt.Errorf("%s; %s: %w", begin, sql, err)
	}
	if tag.RowsAffected() > 0 {
		return fmt.Errorf("%s; %s: %s", begin, sql, tag)
	}
	_, err = conn.Exec(ctx, "ROLLBACK")
	return err
}
