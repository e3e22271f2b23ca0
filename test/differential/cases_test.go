package differential_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
)

func read(t *testing.T, name string) string {
	text, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return string(text)
}

// lines returns the statements of a file that has one on each line.
func lines(t *testing.T, name string) (statements []string) {
	for line := range strings.Lines(read(t, name)) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "--") {
			statements = append(statements, line)
		}
	}
	return statements
}

func shop(t *testing.T) *pair {
	p := newPair(t, read(t, "shop.sql"))
	p.move("orders", "orders,lines,notes,events", "east")
	p.move("billing", "invoices,oddities,ledger,secrets", "west")
	return p
}

func (p *pair) inEachMode(check func()) {
	for _, begin := range modes {
		p.same(begin)
		check()
		p.same("ROLLBACK")
	}
}

func TestChosenStatements(t *testing.T) {
	p := shop(t)
	t.Run("reads", func(t *testing.T) {
		for _, sql := range lines(t, "reads.sql") {
			p.inEachMode(func() {
				want, _ := p.compare(t, statement{sql: sql, ordered: strings.HasSuffix(sql, "-- ordered")})
				assert.Equal(t, strings.HasSuffix(sql, "-- fails"), want.Error != "", "%s: %s", sql, want.Error)
			})
		}
	})
	t.Run("writes", func(t *testing.T) {
		for _, sql := range lines(t, "writes.sql") {
			for _, begin := range modes[1:] {
				p.same(begin, "UPDATE invoices SET amount = amount + 1 WHERE id < 20", "DELETE FROM lines WHERE order_id = 3")
				want, _ := p.compare(t, statement{sql: sql})
				assert.Empty(t, want.Error, sql)
				p.same("TABLE orders", "TABLE invoices", "TABLE notes", "TABLE customers", "ROLLBACK")
			}
		}
	})
	t.Run("refusals", func(t *testing.T) {
		for _, sql := range lines(t, "refused.sql") {
			_, err := p.ask(p.routed, statement{sql: sql})
			var refusal *pgconn.PgError
			if assert.ErrorAs(t, err, &refusal, sql) {
				assert.Equal(t, sqlstate.Unsupported, refusal.Code, "%s: %v", sql, err)
				assert.NotEmpty(t, refusal.Hint, sql)
			}
		}
	})
	t.Run("settings that change how values print", func(*testing.T) {
		p.must(`SET extra_float_digits = -3; SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard; SET timezone = 'Asia/Kolkata'`)
		p.inEachMode(func() {
			p.same(`SELECT o.id, x.f * 3 = 1, x.fs[1] * 3 = 1, x.ats, x.span, x.pair FROM oddities x JOIN orders o ON o.at = x.ats[1]`,
				`SELECT count(*) FROM oddities x JOIN customers c ON c.score = x.f WHERE c.id = 1`)
		})
		p.must(`RESET ALL`)
	})
	t.Run("privileges and row security", func(*testing.T) {
		p.must(`SET ROLE clerk`)
		for _, sql := range lines(t, "clerk.sql") {
			p.inEachMode(func() { p.same(sql) })
		}
		p.must(`RESET ROLE`)
	})
	t.Run("cursors, locks and COPY", func(t *testing.T) {
		const query = `SELECT o.id, i.amount FROM orders o JOIN invoices i ON i.order_id = o.id ORDER BY 1, 2`
		p.same("BEGIN", "DECLARE c CURSOR FOR "+query, "FETCH 3 c", query, "FETCH ALL c", "LOCK invoices, billed IN SHARE MODE",
			"SAVEPOINT s", "SELECT 1 / (o.id - 3) FROM orders o, invoices", "ROLLBACK TO s", query, "COMMIT", "LOCK orders, invoices")
		p.inEachMode(func() {
			var want, got bytes.Buffer
			_, err := p.plain.CopyTo(t.Context(), &want, "COPY ("+query+") TO STDOUT")
			require.NoError(t, err)
			_, err = p.routed.CopyTo(t.Context(), &got, "COPY ("+query+") TO STDOUT")
			require.NoError(t, err)
			assert.Equal(t, want.String(), got.String())
		})
	})
	t.Run("temporary tables and uncommitted DDL", func(*testing.T) {
		p.must(`BEGIN; ALTER TABLE customers ADD vip bool DEFAULT true; CREATE TABLE wanted (id int); INSERT INTO wanted VALUES (2)`)
		p.same(`SELECT * FROM customers JOIN orders USING (id)`, `SELECT * FROM wanted JOIN invoices USING (id)`, "ROLLBACK")
		p.must(`CREATE TEMP TABLE picked AS SELECT o.id, i.amount FROM orders o JOIN invoices i USING (id) WHERE id < 9`)
		p.same(`INSERT INTO picked SELECT id, total FROM paid`, `SELECT * FROM picked JOIN lines ON order_id = id`, `DROP TABLE picked`)
		p.same(`UPDATE customers SET city = NULL WHERE id = 1`, `REFRESH MATERIALIZED VIEW cities`, `SELECT * FROM cities, paid`)
	})
	t.Run("two sessions", func(*testing.T) {
		sessions := map[string]*pair{"a": p, "b": p.session()}
		for _, line := range lines(t, "sessions.sql") {
			name, sql, _ := strings.Cut(line, ": ")
			sessions[name].same(sql)
		}
	})
	t.Run("one now() and prepared statements", func(*testing.T) {
		for _, begin := range modes[1:] {
			p.same(begin, `INSERT INTO orders (id, at) VALUES (500, now())`, `INSERT INTO oddities (id, ats) VALUES (500, ARRAY[now()])`,
				`SELECT id, at = ats[1] FROM orders JOIN oddities USING (id) WHERE at = now() AND ats[1] = current_timestamp`, "ROLLBACK")
		}
		p.same(`PREPARE q (state, int) AS SELECT * FROM orders o JOIN invoices USING (id) WHERE state = $1 AND id < $2`,
			`EXECUTE q ('paid', 9)`, `EXECUTE q ('new', 2 + 3)`)
	})
	t.Run("binary parameters", func(t *testing.T) {
		var n int
		require.NoError(t, p.cluster.Connect(0).QueryRow(t.Context(),
			`SELECT count(*) FROM orders o JOIN customers c ON c.id = o.customer WHERE o.id = ANY ($1) AND o.state <> $2 AND c.score < $3`,
			[]int64{1, 2, 3, 4}, "paid", 1e9).Scan(&n))
		assert.Equal(t, 3, n)
	})
	t.Run("the isolation level", func(*testing.T) {
		p.inEachMode(func() { p.same(`SELECT DISTINCT current_setting('transaction_isolation') FROM orders, secrets`) })
	})
	t.Run("long lists", func(t *testing.T) { testLongLists(t, p) })
	t.Run("values that their domains would not take", func(t *testing.T) { testDomains(t, p) })
	t.Run("a difference is noticed", func(t *testing.T) {
		_, err := p.plain.Exec(t.Context(), `UPDATE invoices SET amount = 0 WHERE id = 1`).ReadAll()
		require.NoError(t, err)
		_, same := p.compare(&assert.CollectT{}, statement{sql: `TABLE billed`})
		assert.False(t, same)
	})
}
