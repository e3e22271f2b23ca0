package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"time"
)

var tables = flag.Int("tables", 414, "besides the shop's")

type kind struct {
	name   string
	weight int // in 1,000
	play   func(*client)
}

var kinds = []kind{
	{"read", 300, func(c *client) { c.run(on("SELECT n FROM t%d WHERE id = $1"), row()) }},
	{"blind", 200, func(c *client) { checkout(c, false) }},
	{"locking", 50, func(c *client) { checkout(c, true) }},
	{"update", 200, func(c *client) { c.run(on(add), 1, row()) }},
	{"transfer", 150, transfer},
	{"job", 50, job},
	{"join", 20, func(c *client) {
		c.run(fmt.Sprintf("SELECT a.n + b.n FROM t%d a JOIN t%d b USING (id) WHERE id = $1", rand.IntN(*tables), rand.IntN(*tables)), row())
	}},
	{"audit", 10, audit},
	{"bulk", 8, func(c *client) {
		c.run(on("UPDATE t%[1]d SET n = n + 1 WHERE id IN (SELECT id FROM t%[1]d WHERE id > 50 ORDER BY id FOR UPDATE)"))
	}},
	{"slow", 10, slow},
	{"restock", 2, func(c *client) {
		c.run("UPDATE stock SET on_hand = held + 300 WHERE id = $1 AND on_hand < held + 50", product())
	}},
}

const add = "UPDATE t%d SET n = n + $1 WHERE id = $2"

func on(sql string) string { return fmt.Sprintf(sql, rand.IntN(*tables)) }
func row() int             { return 1 + rand.IntN(100) }

// product is the first for half of the orders.
func product() int {
	if rand.IntN(2) == 0 {
		return 1
	}
	return 2 + rand.IntN(1+rand.IntN(50))
}

func checkout(c *client, locking bool) {
	p := product()
	c.run("BEGIN")
	order, _ := c.run("INSERT INTO orders (customer, total) VALUES ($1, 500) RETURNING id", 1+rand.IntN(5000))
	c.run("INSERT INTO order_lines (order_id, product) VALUES ($1, $2)", order, p)
	var sold bool
	if !locking {
		_, sold = c.run("UPDATE stock SET held = held + 1 WHERE id = $1 AND held < on_hand", p)
	} else if left, _ := c.run("SELECT on_hand - held FROM stock WHERE id = $1 FOR UPDATE", p); left > 0 {
		_, sold = c.run("UPDATE stock SET held = held + 1 WHERE id = $1", p)
	}
	if !sold {
		c.run("ROLLBACK")
		return
	}
	c.run("INSERT INTO reservations (product, order_id) VALUES ($1, $2)", p, order)
	c.run("INSERT INTO invoices (order_id, amount) VALUES ($1, 500)", order)
	c.run("COMMIT")
}

func transfer(c *client) {
	from, r := rand.IntN(*tables-1), row()
	c.run("BEGIN")
	c.run(fmt.Sprintf(add, from), -1, r)
	c.run(fmt.Sprintf(add, from+1+rand.IntN(*tables-1-from)), 1, r)
	c.run("COMMIT")
}

func job(c *client) {
	t := rand.IntN(*tables)
	c.run("BEGIN")
	r, _ := c.run(fmt.Sprintf("SELECT id FROM t%d ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", t))
	c.run(fmt.Sprintf(add, t), 1, r)
	c.run("COMMIT")
}

func audit(c *client) {
	c.run("BEGIN ISOLATION LEVEL REPEATABLE READ")
	for range 10 {
		c.run(on("SELECT sum(n)::bigint FROM t%d"))
	}
	c.run("COMMIT")
}

func slow(c *client) {
	c.run("BEGIN")
	c.run(on(add), 1, row())
	time.Sleep(200 * time.Millisecond)
	c.run("COMMIT")
}
