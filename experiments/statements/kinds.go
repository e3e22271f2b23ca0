package main

import (
	"fmt"

	"github.com/jackc/pgx/v5"
)

type kind struct {
	name string
	run  func(*client)
}

var kinds = []kind{
	{"read by key, prepared", readByKey},
	{"read by key, unnamed", unnamed(readByKey)},
	{"read by key, literals", literals(readByKey)},
	{"read in a transaction", func(c *client) { c.exec("BEGIN"); readByKey(c); c.exec("COMMIT") }},
	{"read at REPEATABLE READ", func(c *client) { c.exec("BEGIN ISOLATION LEVEL REPEATABLE READ"); readByKey(c); c.exec("COMMIT") }},
	{"read by another index", keyed(`SELECT id, total FROM orders WHERE customer = $1 ORDER BY id LIMIT 5`)},
	{"read 10,000 rows", keyed(`SELECT id, total, note FROM orders WHERE id >= $1 ORDER BY id LIMIT 10000`)},
	{"read 10,000 listed values", listed(10000, `SELECT count(*) FROM orders WHERE id IN (%s)`, "", "")},
	{"read a sum of 100,000 rows", keyed(`SELECT sum(total) FROM orders WHERE total <> $1`)},
	{"read through a function", keyed(`SELECT total_of($1)`)},
	{"read through a cursor", func(c *client) {
		c.exec("BEGIN", "DECLARE c CURSOR FOR SELECT id FROM orders ORDER BY id", "FETCH 100 c", "FETCH 100 c", "COMMIT")
	}},
	{"read a pipeline of 100", func(c *client) { c.pipeline(100, `SELECT total FROM orders WHERE id = $1`) }},
	{"read the catalog", func(c *client) {
		c.query(`SELECT attname FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attnum > 0 ORDER BY attnum`)
	}},

	{"join by key, prepared", joinByKey},
	{"join by key, unnamed", unnamed(joinByKey)},
	{"join by key, literals", literals(joinByKey)},
	{"join by key, three stores", keyed(`SELECT o.total, c.name, b.amount FROM orders o JOIN customers c ON c.id = o.customer
		JOIN bills b ON b."order" = o.id WHERE o.id = $1`)},
	{"join the newest 20", func(c *client) {
		c.query(`SELECT o.id, c.name FROM orders o JOIN customers c ON c.id = o.customer ORDER BY o.id DESC LIMIT 20`)
	}},
	{"join 10,000 listed values", listed(10000, `SELECT count(*), max(c.name) FROM orders o JOIN customers c ON c.id = o.customer WHERE o.id IN (%s)`, "", "")},
	{"join a report of 100,000 rows", func(c *client) {
		c.query(`SELECT c.region, sum(o.total) FROM orders o JOIN customers c ON c.id = o.customer GROUP BY 1 ORDER BY 1`)
	}},
	{"join by NOT EXISTS", keyed(`SELECT count(*) FROM orders o WHERE customer = $1 AND NOT EXISTS (SELECT FROM bills b WHERE b."order" = o.id)`)},

	{"insert", keyed(`INSERT INTO events (kind) VALUES ($1)`)},
	{"insert, parent elsewhere", keyed(`INSERT INTO visits VALUES ($1, 1)`)},
	{"insert 1,000 listed rows", listed(1000, `INSERT INTO events (kind, body) VALUES %s`, "(", ", 'body')")},
	{"insert 1,000 listed rows, parents elsewhere", listed(1000, `INSERT INTO visits VALUES %s`, "(", ", 1)")},
	{"insert a pipeline of 100, parents elsewhere", func(c *client) { c.pipeline(100, `INSERT INTO visits VALUES ($1, 1)`) }},
	{"insert 1,000 rows of another store", keyed(`INSERT INTO events (kind) SELECT id FROM products WHERE id BETWEEN $1 AND $1 + 999`)},
	{"insert or update", keyed(`INSERT INTO stock (id) VALUES ($1) ON CONFLICT (id) DO UPDATE SET held = stock.held + 1`)},
	{"update by key", keyed(`UPDATE stock SET held = held + 1 WHERE id = $1`)},
	{"update 1,000 rows", keyed(`UPDATE bills SET amount = amount + 1 WHERE "order" BETWEEN $1 AND $1 + 999`)},
	{"update from another store", keyed(`UPDATE bills b SET amount = o.total FROM orders o WHERE o.id = b."order" AND o.id = $1`)},
	{"update a pipeline of 100", func(c *client) { c.pipeline(100, `UPDATE bills SET amount = amount + 1 WHERE "order" = $1`) }},
	{"delete, cascading to two stores", func(c *client) {
		order := placeOrder(c)
		c.restart()
		c.query(`DELETE FROM orders WHERE id = $1`, order)
	}},
	{"copy in 10,000 rows", func(c *client) { c.copyIn(10000, "events (kind, body)") }},
	{"copy in 10,000 rows, parents elsewhere", func(c *client) { c.copyIn(10000, "visits") }},
	{"copy out 20,000 rows", func(c *client) {
		_, err := c.conn.PgConn().CopyTo(ctx, c.answers, `COPY (SELECT id, held FROM stock ORDER BY id) TO STDOUT`)
		check(err)
	}},

	{"checkout, prepared", checkout},
	{"checkout, unnamed", unnamed(checkout)},
	{"checkout, literals", literals(checkout)},

	{"session: connect and read", func(c *client) {
		other := connect(c.dsn)
		readByKey(other)
		check(other.conn.Close(ctx))
	}},
	{"session: set, read and reset", func(c *client) { c.exec("SET work_mem = '8MB'"); readByKey(c); c.exec("RESET work_mem") }},
	{"session: savepoint", func(c *client) { c.exec("BEGIN", "SAVEPOINT a"); readByKey(c); c.exec("ROLLBACK TO a", "COMMIT") }},
	{"session: advisory lock", plain("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)")},
	{"session: notify", plain("NOTIFY news")},
	{"session: temporary table", plain("CREATE TEMP TABLE mine (n int)", "INSERT INTO mine VALUES (1)", "DROP TABLE mine")},

	{"truncate", plain("TRUNCATE scratch")},
	{"analyze", plain("ANALYZE stock")},
	{"ddl: add a column", undone("ALTER TABLE filler_1 ADD z int", "ALTER TABLE filler_1 DROP IF EXISTS z")},
	{"ddl: create a table", undone("CREATE TABLE fresh (id bigserial PRIMARY KEY, made timestamptz DEFAULT now())", "DROP TABLE IF EXISTS fresh")},
	{"ddl: create an index", undone("CREATE INDEX fresh_a ON filler_2 (a)", "DROP INDEX IF EXISTS fresh_a")},
	{"ddl: ten statements in a transaction", func(c *client) {
		c.exec("BEGIN")
		for n := range 5 {
			c.exec(fmt.Sprintf("ALTER TABLE filler_1%d ADD z int", n), fmt.Sprintf("ALTER TABLE filler_1%d DROP z", n))
		}
		c.exec("COMMIT")
	}},
}

var (
	readByKey = keyed(`SELECT total, note FROM orders WHERE id = $1`)
	joinByKey = keyed(`SELECT o.total, c.name FROM orders o JOIN customers c ON c.id = o.customer WHERE o.id = $1`)
)

func keyed(sql string) func(*client) { return func(c *client) { c.query(sql, c.key()) } }

func plain(statements ...string) func(*client) { return func(c *client) { c.exec(statements...) } }

func unnamed(run func(*client)) func(*client) {
	return func(c *client) { c.mode = pgx.QueryExecModeExec; run(c) }
}

func literals(run func(*client)) func(*client) {
	return func(c *client) { c.mode = pgx.QueryExecModeSimpleProtocol; run(c) }
}

func listed(n int, format, before, after string) func(*client) {
	return literals(func(c *client) {
		sql := fmt.Sprintf(format, c.list(n, before, after))
		c.restart()
		c.query(sql)
	})
}

// undone times a statement that follows other DDL, as one in a migration does.
func undone(do, undo string) func(*client) {
	return func(c *client) {
		c.exec(undo)
		c.restart()
		c.exec(do)
	}
}

func checkout(c *client) { placeOrder(c) }

func placeOrder(c *client) (order int) {
	a, b := c.key(), c.key()
	c.exec("BEGIN")
	order = c.value(`INSERT INTO orders (customer, total) VALUES ($1, 500) RETURNING id`, c.key())
	c.query(`INSERT INTO lines ("order", product) VALUES ($1, $2), ($1, $3)`, order, a, b)
	c.query(`UPDATE stock SET held = held + 1 WHERE id = $1`, a)
	c.query(`UPDATE stock SET held = held + 1 WHERE id = $1`, b)
	c.query(`INSERT INTO holds ("order", stock) VALUES ($1, $2), ($1, $3)`, order, a, b)
	c.query(`INSERT INTO bills ("order", amount) VALUES ($1, 500)`, order)
	c.exec("COMMIT")
	return order
}
