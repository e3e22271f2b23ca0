package main

import (
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// client is one side of the comparison. Both sides draw the same numbers.
type client struct {
	conn    *pgx.Conn
	dsn     string
	random  *rand.Rand
	mode    pgx.QueryExecMode
	answers hash.Hash64
	began   time.Time
}

func (c *client) reset(seed, run uint64) {
	c.random, c.answers = rand.New(rand.NewPCG(seed, run)), fnv.New64a() //nolint:gosec // it picks rows
	c.mode, c.began = pgx.QueryExecModeCacheStatement, time.Now()
}

// restart leaves what has run so far out of the time.
func (c *client) restart() { c.began = time.Now() }

// key picks a customer, a product or an old order.
func (c *client) key() int { return 1 + c.random.IntN(20000) }

// list returns about n items, since a text of a new length is new to every cache.
func (c *client) list(n int, before, after string) string {
	items := make([]string, n+c.random.IntN(n/10))
	for i := range items {
		items[i] = before + strconv.Itoa(c.key()) + after
	}
	return strings.Join(items, ", ")
}

func (c *client) exec(statements ...string) {
	for _, sql := range statements {
		_, err := c.conn.Exec(ctx, sql)
		check(err)
	}
}

func (c *client) query(sql string, args ...any) {
	rows, _ := c.conn.Query(ctx, sql, append([]any{c.mode}, args...)...)
	for rows.Next() {
		for _, value := range rows.RawValues() {
			c.answers.Write(value)
		}
	}
	check(rows.Err())
	c.answers.Write([]byte(rows.CommandTag().String()))
}

func (c *client) value(sql string, args ...any) (n int) {
	check(c.conn.QueryRow(ctx, sql, append([]any{c.mode}, args...)...).Scan(&n))
	return n
}

func (c *client) pipeline(n int, sql string) {
	var batch pgx.Batch
	for range n {
		batch.Queue(sql, c.key())
	}
	check(c.conn.SendBatch(ctx, &batch).Close())
}

func (c *client) copyIn(n int, into string) {
	var rows strings.Builder
	for range n {
		rows.WriteString(strconv.Itoa(c.key()) + "\t1\n")
	}
	c.restart()
	_, err := c.conn.PgConn().CopyFrom(ctx, strings.NewReader(rows.String()), "COPY "+into+" FROM STDIN")
	check(err)
}
