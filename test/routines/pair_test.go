// Package routines_test runs triggers and functions that use several stores, and expects what one PostgreSQL gives.
package routines_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/move/check"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// client records all that it is told.
type client struct {
	t         *testing.T
	conn      *pgconn.PgConn
	extended  bool
	notices   []string
	mayBeLost bool
}

func connect(t *testing.T, dsn string) *client {
	c, err := dial(t, dsn)
	require.NoError(t, err)
	return c
}

// dial is connect for any goroutine.
func dial(t *testing.T, dsn string) (*client, error) {
	config, err := pgconn.ParseConfig(dsn + "&timezone=UTC")
	if err != nil {
		return nil, err
	}
	c := &client{t: t}
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if n.Severity != "DEBUG" && n.Severity != "LOG" && n.Code != "42622" { // which are about the server, or about a statement's text
			c.notices = append(c.notices, n.Severity+" "+n.Message)
		}
	}
	if c.conn, err = pgconn.ConnectConfig(t.Context(), config); err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = c.conn.Close(context.Background()) })
	return c, nil
}

// lost stands for the SQLSTATE of a broken connection.
const lost = "lost"

// run returns a statement's answer, a line for each part.
func (c *client) run(sql string) []string {
	c.notices = nil
	var results []*pgconn.Result
	var err error
	if c.extended {
		if _, err = c.conn.Prepare(c.t.Context(), "", sql, nil); err == nil {
			results = []*pgconn.Result{c.conn.ExecPrepared(c.t.Context(), "", nil, nil, nil).Read()}
			err = results[0].Err
		}
	} else {
		results, err = c.conn.Exec(c.t.Context(), sql).ReadAll()
	}
	return c.answer(sql, results, err)
}

func (c *client) answer(sql string, results []*pgconn.Result, err error) (answer []string) {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		if e.Code == "0A000" {
			c.t.Log(sql, e.Message, e.Detail)
		}
		return append(c.notices, strings.Join([]string{"ERROR", e.Code, e.Message, e.Hint, e.ConstraintName}, " "))
	}
	if err != nil && c.mayBeLost {
		return []string{"ERROR " + lost}
	}
	require.NoError(c.t, err)
	for _, r := range results {
		for _, field := range r.FieldDescriptions {
			answer = append(answer, fmt.Sprint(field.Name, " ", min(field.DataTypeOID, 16384)))
		}
		for _, row := range r.Rows {
			answer = append(answer, fmt.Sprintf("%q", row))
		}
		answer = append(answer, r.CommandTag.String())
	}
	return append(c.notices, answer...)
}

// pair is a cluster and a plain server that have had the same statements.
type pair struct {
	t             *testing.T
	cluster       *clustertest.Cluster
	routed, plain *client
	plainDSN      string
}

func newPair(t *testing.T) *pair { return newPairOf(t, clustertest.Options{}) }

func newEmptyPair(t *testing.T, o clustertest.Options) *pair {
	t.Parallel()
	o.Stores = []string{"shared", "east", "west"}
	p := &pair{t: t, cluster: clustertest.Start(t, o)}
	server := pgtest.Start(t)
	admin := pgtest.Connect(t, server.DSN)
	for _, sql := range []string{`CREATE ROLE app SUPERUSER LOGIN PASSWORD 'app'`, `CREATE DATABASE app TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C.UTF-8'`} {
		_, err := admin.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	p.plainDSN = "postgres://app:app@" + server.Addr + "/app?sslmode=disable"
	p.routed, p.plain = connect(t, p.cluster.DSN(0)), connect(t, p.plainDSN)
	return p
}

// newPairOf has the tables and the code of testdata.
func newPairOf(t *testing.T, o clustertest.Options) *pair {
	p := newEmptyPair(t, o)
	p.must(read(t, "schema.sql") + read(t, "kinds.sql") + read(t, "sale.sql"))
	p.cluster.Run("group", "create", "east", "--owner", "east", "--tables", "orders,lines,wishes,parcels,boxes,baskets,items,turns,visits,quotes")
	p.cluster.Run("group", "create", "west", "--owner", "west", "--tables", "stock,holds,shelves,picks,turn")
	return p
}

func read(t *testing.T, name string) string {
	text, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return string(text)
}

func (p *pair) split() {
	for _, group := range []string{"east", "west"} {
		p.cluster.Run("move", group, "--to", group)
		p.cluster.Run("flip", group)
	}
}

func (p *pair) must(sql string) {
	for _, c := range []*client{p.plain, p.routed} {
		_, err := c.conn.Exec(p.t.Context(), sql).ReadAll()
		require.NoError(p.t, err, sql)
	}
}

func (p *pair) same(sql string) {
	assert.Equal(p.t, p.plain.run(sql), p.routed.run(sql), sql)
}

// sameRows compares all tables, and then puts them back as they were.
func (p *pair) sameRows() {
	for _, sql := range []string{
		`SELECT entry FROM log ORDER BY n`, `SELECT to_jsonb(o) - 'at' FROM orders o ORDER BY id`, `SELECT * FROM lines ORDER BY id`,
		`SELECT * FROM wishes ORDER BY id`, `SELECT to_jsonb(q) - 'at' FROM quotes q ORDER BY id`, `SELECT * FROM stock ORDER BY good`, `SELECT order_id, good, quantity FROM holds ORDER BY n`,
	} {
		p.same(sql)
	}
	p.must(`DELETE FROM wishes; DELETE FROM holds; DELETE FROM lines; DELETE FROM orders; DELETE FROM log; UPDATE stock SET free = 10`)
}

// newSplitPair has tables named a_* in store east, also those that are made later, and a table log in the first.
func newSplitPair(t *testing.T, schema string) *pair {
	p := newEmptyPair(t, clustertest.Options{})
	p.must(`CREATE TABLE a_first (id int PRIMARY KEY); CREATE TABLE log (n serial PRIMARY KEY, entry text);` + schema)
	p.cluster.Run("group", "create", "east", "--owner", "east", "--tables", "a_*")
	p.cluster.Run("move", "east", "--to", "east")
	p.cluster.Run("flip", "east")
	p.cluster.Run("finish", "east", "--yes") // or a new table would have to be one that a copy can follow
	return p
}

// blocked returns the subjects of the triggers and functions for which `cleave check` would block that group's move.
func (p *pair) blocked() (subjects string) {
	out, _ := p.cluster.Try("check", "east", "--to", "east", "--all", "--json")
	var report check.Report
	require.NoError(p.t, json.NewDecoder(strings.NewReader(out[max(strings.Index(out, "{"), 0):])).Decode(&report), out)
	for _, f := range report.Findings {
		if f.Verdict == check.BlocksMove {
			p.t.Log(f.Subject, f.Detail)
			subjects += " " + f.Subject
		}
	}
	return subjects
}

func isRefusal(answer []string) bool { return strings.HasPrefix(answer[len(answer)-1], "ERROR 0A000") }
