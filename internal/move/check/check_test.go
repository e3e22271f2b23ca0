package check_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/move/check"
	"cleave/internal/store"
	"cleave/internal/store/group"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func exec(t *testing.T, db store.Execer, statements ...string) {
	t.Helper()
	for _, sql := range statements {
		_, err := db.Exec(t.Context(), sql)
		require.NoError(t, err, sql)
	}
}

func start(t *testing.T) (*clustertest.Cluster, *pgx.Conn) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	schema, err := os.ReadFile("testdata/schema.sql")
	require.NoError(t, err)
	conn := pgtest.Connect(t, c.DSN(0)+"&application_name=web")
	exec(t, conn, string(schema))
	return c, conn
}

// run returns the command's report, and whether its exit code says that all is well.
func run(t *testing.T, c *clustertest.Cluster, name string) (report check.Report, passed bool) {
	out, err := c.Try("check", name, "--to", "orders", "--json")
	require.NoError(t, json.Unmarshal([]byte(out), &report), "%v", err)
	return report, err == nil
}

func subjects(r *check.Report, v check.Verdict) (list []string) {
	for _, f := range r.With(v) {
		list = append(list, f.Kind+" "+f.Subject)
	}
	return list
}

func TestSchemaFindings(t *testing.T) {
	c, conn := start(t)
	exec(t, conn, `INSERT INTO orders (total) SELECT generate_series(1, 5000)`, `ANALYZE orders`)
	c.Run("group", "create", "clean", "--owner", "team", "--tables", "orders,lines")
	c.Run("group", "create", "tangled", "--owner", "team", "--tables", "t_*")

	clean, passed := run(t, c, "clean")
	assert.True(t, passed)
	assert.ElementsMatch(t, []string{
		"view public.named_orders", "view public.nested",
		"foreign key orders_customer_fkey, from public.orders to public.customers",
	}, subjects(&clean, check.Costs))
	assert.EqualValues(t, 5000, clean.Estimate.Rows)
	assert.Greater(t, clean.Estimate.DiskBytes, int64(5000*30))
	assert.InDelta(t, 10.2, clean.Estimate.MaxSeconds, 0.01, "one key crosses the border")

	tangled, passed := run(t, c, "tangled")
	assert.False(t, passed)
	assert.ElementsMatch(t, []string{
		"sequence of public.t_payments.id", "trigger charge on public.t_payments", "trigger eager on public.t_payments",
		"function public.paid()", "function public.try_refund()", "row security on public.t_payments",
		"materialized view public.refund_count", "unlogged table public.t_scratch",
		"foreign key t_payments_at_fkey, from public.t_payments to public.accounts",
	}, subjects(&tangled, check.BlocksMove))

	for _, args := range [][]string{{"check", "--to", "orders"}, {"check", "clean"}, {"check", "none", "--to", "orders"}, {"check", "clean", "--to", "none"}, {"check", "clean", "--to", "shared"}} {
		_, err := c.Try(args...)
		assert.Error(t, err, "%v", args)
	}
}

func TestTableWithNoColumnsIsRefusedBeforeItIsCopied(t *testing.T) {
	c, conn := start(t)
	exec(t, conn, `CREATE TABLE bare (gone int)`, `INSERT INTO bare VALUES (1), (2)`, `ALTER TABLE bare DROP gone`)
	c.Run("group", "create", "bare", "--owner", "team", "--tables", "bare")
	report, passed := run(t, c, "bare")
	assert.False(t, passed)
	assert.Equal(t, []string{"table public.bare"}, subjects(&report, check.BlocksMove))
	out, err := c.Try("move", "bare", "--to", "orders")
	require.Error(t, err)
	assert.Contains(t, out+err.Error(), "It has no columns")

	exec(t, conn, `ALTER TABLE bare ADD n int`)
	c.Run("move", "bare", "--to", "orders")
	_, err = conn.Exec(t.Context(), `ALTER TABLE bare DROP n`)
	require.ErrorContains(t, err, "would have no columns")
	c.Run("flip", "bare")
	var rows int
	require.NoError(t, conn.QueryRow(t.Context(), `SELECT count(*) FROM bare WHERE n IS NULL`).Scan(&rows))
	assert.Equal(t, 2, rows)
}

func TestTrafficThatWouldBeRefusedBlocksTheFlip(t *testing.T) {
	c, conn := start(t)
	c.Run("group", "create", "clean", "--owner", "team", "--tables", "orders,lines")
	refused := []string{
		`WITH c AS (UPDATE customers SET spent = 424242 RETURNING id) UPDATE orders SET total = 424242 WHERE customer IN (TABLE c)`,
		`DO $$ BEGIN PERFORM FROM orders, customers WHERE spent = 424242; END $$`,
		`BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE lines; TABLE addresses; COMMIT`,
	}
	kept := []string{
		`SELECT * FROM orders o JOIN customers c ON c.id = o.customer WHERE spent = 424242 LIMIT 5`,
		`DELETE FROM customers WHERE id = 424242`,
		`BEGIN; UPDATE orders SET total = 1; UPDATE addresses SET id = id; COMMIT`,
		`SELECT * FROM orders JOIN lines ON order_id = orders.id`,
	}
	exec(t, conn, slices.Concat(kept, refused)...)
	var report check.Report
	for deadline := time.Now().Add(clustertest.Timeout); len(report.With(check.BlocksFlip)) < len(refused); {
		require.True(t, time.Now().Before(deadline), "%v", report.Findings)
		report, _ = run(t, c, "clean")
	}
	assert.Len(t, report.With(check.BlocksFlip), len(refused))
	assert.Contains(t, subjects(&report, check.Costs), "statement "+strings.NewReplacer("424242", "?", "5", "?").Replace(kept[0]))
	assert.Contains(t, subjects(&report, check.Costs), "transaction on public.orders in store orders and public.addresses in store shared")
	assert.Equal(t, "web", report.With(check.BlocksFlip)[0].Application)
	require.NoError(t, report.Err())

	t.Run("joins", func(t *testing.T) { testJoinsThatWouldFetchTooMuch(t, c) })

	direct := pgtest.Connect(t, c.StoreDSN("shared")+"&application_name=cron")
	var values int
	require.NoError(t, direct.QueryRow(t.Context(), `SELECT count(*) FROM cleave.traffic WHERE pattern::text LIKE '%424242%'`).Scan(&values))
	assert.Zero(t, values)

	c.Run("check", "--forget-traffic", "--application", "web")
	_, passed := run(t, c, "clean")
	assert.True(t, passed)

	exec(t, direct, `BEGIN`, `UPDATE orders SET total = 2`)
	report, passed = run(t, c, "clean")
	assert.False(t, passed)
	require.Len(t, report.With(check.BlocksFlip), 1)
	require.NoError(t, report.Err())
	assert.Contains(t, report.With(check.BlocksFlip)[0].Subject, "cron")
	exec(t, direct, `ROLLBACK`)

	for sql, harmless := range map[string]bool{
		`COPY orders TO STDOUT`: false, `SELECT setval('orders_id_seq', 1000)`: false, `SELECT nextval('orders_id_seq')`: false,
		`COPY (TABLE orders) TO STDOUT`: true, `COPY customers TO STDOUT`: true,
	} {
		exec(t, direct, sql)
		_, passed = run(t, c, "clean")
		assert.Equal(t, harmless, passed, sql)
	}

	// The check and the router agree.
	exec(t, direct, `SELECT`)
	c.Run("move", "clean", "--to", "orders")
	c.Run("flip", "clean")
	exec(t, conn, kept...)
	for _, sql := range refused {
		_, err := conn.Exec(t.Context(), sql)
		require.ErrorContains(t, err, "0A000", sql)
		exec(t, conn, `ROLLBACK`)
	}
}

func TestUnfitStores(t *testing.T) {
	t.Parallel()
	c := pgtest.Cluster(t)
	first, second := pgtest.Start(t, "max_prepared_transactions=0"), pgtest.Start(t, "max_prepared_transactions=0", "fsync=off")
	exec(t, pgtest.Connect(t, second.DSN), `CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0`)
	c.Stores = []config.Store{
		{Name: "shared", External: strings.Replace(first.DSN, first.Addr, first.Addr+","+pgtest.FreeAddr(t), 1)},
		{Name: "orders", External: strings.Replace(second.DSN, "/postgres?", "/latin?", 1)},
	}
	stores, err := store.Open(c, nil)
	require.NoError(t, err)
	defer stores.Close()
	for _, s := range stores.All() {
		db, err := s.Pool(t.Context())
		require.NoError(t, err)
		exec(t, db, `CREATE TABLE public.t (n int)`)
	}
	_, err = group.Declare(t.Context(), stores, []group.Declaration{{Name: "g", Owner: "team", Tables: []string{"t"}}}, group.Mode{})
	require.NoError(t, err)

	report, err := check.Run(t.Context(), stores, "g", "orders")
	require.NoError(t, err)
	require.Len(t, report.With(check.BlocksMove), 5)
	for _, reason := range []string{"wait for no standby", "fsync off", "not empty", "LATIN1", "None of them can prepare"} {
		assert.ErrorContains(t, report.Err(), reason)
	}
}

func TestSuggestedGroupsCanBeApplied(t *testing.T) {
	c, _ := start(t)
	var suggestions []check.Suggestion
	c.RunJSON(&suggestions, "suggest")
	var proposed [][]string
	for _, s := range suggestions {
		proposed = append(proposed, s.Tables)
	}
	// The tangled tables are tied to a materialized view, which cannot leave the first store.
	require.ElementsMatch(t, [][]string{{"public.addresses", "public.customers"}, {"public.lines", "public.orders"}}, proposed)

	file := filepath.Join(t.TempDir(), "groups.yaml")
	require.NoError(t, os.WriteFile(file, []byte(c.Run("suggest")), 0o600))
	c.Run("group", "apply", file)
	for _, s := range suggestions {
		c.Run("check", s.Name, "--to", "orders")
	}
}
