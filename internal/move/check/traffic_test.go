package check_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/move/check"
	"cleave/internal/testkit/clustertest"
)

func TestWhatTrafficTeaches(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	t.Run("tables that are written together stay together", func(t *testing.T) { suggestsFromWrites(t, c) })
	t.Run("a table that is gone is not blamed", func(t *testing.T) { ignoresDroppedTables(t, c) })
	t.Run("each hot statement is told how it is served", func(t *testing.T) { tellsHowHotStatementsAreServed(t, c) })
}

func suggestsFromWrites(t *testing.T, c *clustertest.Cluster) {
	conn := c.Connect(0)
	// Keys and reads pull the items towards the catalogue, and the sale towards its buyer.
	exec(t, conn, `CREATE TABLE brands (id int PRIMARY KEY); CREATE TABLE products (id int PRIMARY KEY, brand int REFERENCES brands ON DELETE CASCADE);
		CREATE TABLE buyers (id int PRIMARY KEY); CREATE TABLE cards (buyer int REFERENCES buyers ON DELETE CASCADE);
		CREATE TABLE sales (id int PRIMARY KEY, buyer int REFERENCES buyers ON DELETE CASCADE);
		CREATE TABLE items (sale int REFERENCES sales, product int REFERENCES products ON DELETE CASCADE);
		CREATE TABLE debits (n int); CREATE TABLE credits (n int); CREATE TABLE visits (n int)`)
	c.Run("group", "create", "visits", "--owner", "team", "--tables", "visits") // returns once the router knows the tables
	for i := range 5 {
		exec(t, conn, fmt.Sprintf(`INSERT INTO sales VALUES (%d); INSERT INTO items VALUES (%[1]d)`, i), `UPDATE sales SET buyer = NULL`,
			`SELECT FROM items, products`, `SELECT FROM sales, buyers`, `INSERT INTO visits VALUES (1)`,
			`INSERT INTO debits VALUES (1); INSERT INTO credits VALUES (1)`)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var suggestions []check.Suggestion
		c.RunJSON(&suggestions, "suggest")
		group := func(table string) int {
			return slices.IndexFunc(suggestions, func(s check.Suggestion) bool { return slices.Contains(s.Tables, "public."+table) })
		}
		assert.NotEqual(t, -1, group("sales"))
		assert.Equal(t, group("sales"), group("items"))
		assert.NotEqual(t, -1, group("debits"))
		assert.Equal(t, group("debits"), group("credits"))
		assert.NotEqual(t, group("sales"), group("debits"))
	}, clustertest.Timeout, 100*time.Millisecond)
}

func ignoresDroppedTables(t *testing.T, c *clustertest.Cluster) {
	conn := c.Connect(0)
	exec(t, conn, `CREATE SCHEMA old; CREATE TABLE tasks (id int); CREATE TABLE retired (id int); CREATE TABLE renamed (id int)`)
	c.Run("group", "create", "tasks", "--owner", "team", "--tables", "tasks")
	exec(t, conn, `SELECT pg_advisory_lock(1)`, `INSERT INTO tasks TABLE retired`, `DO $$ BEGIN INSERT INTO tasks TABLE retired; END $$`, `DROP TABLE retired`,
		`INSERT INTO tasks TABLE renamed`, `ALTER TABLE renamed RENAME TO other`, `CREATE TEMP TABLE scratch (id int)`)
	for _, name := range []string{`before`, `old.before`, `"Before"`} {
		steps := []string{`CREATE TABLE ` + name + ` (id int)`, `INSERT INTO tasks TABLE ` + name, `DROP TABLE ` + name}
		exec(t, conn, steps...)
		exec(t, conn, slices.Concat([]string{`BEGIN`}, steps, []string{`COMMIT`})...)
	}
	exec(t, conn, `INSERT INTO tasks SELECT `+strings.Repeat("id + ", 100)+`id FROM scratch`)

	var report check.Report
	require.Eventually(t, func() bool {
		report, _ = run(t, c, "tasks")
		return slices.ContainsFunc(report.Findings, func(f check.Finding) bool { return strings.HasSuffix(f.Subject, "FROM scratch") })
	}, clustertest.Timeout, 100*time.Millisecond)
	require.Len(t, report.With(check.BlocksMove, check.BlocksFlip), 1, "%v", report.Findings)
	out, _ := c.Try("check", "tasks", "--to", "orders")
	assert.Contains(t, out, "BLOCKS THE FLIP (1)\n  statement INSERT INTO tasks SELECT ... FROM scratch")
	assert.Contains(t, out, "temporary table scratch in store shared")
}
