package mover_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/ops/dev"
	"cleave/internal/pg/pgbin"
	"cleave/internal/testkit/clustertest"
)

const trimmings = `
	CREATE ROLE clerk; GRANT SELECT, UPDATE (ticket) ON orders TO clerk; GRANT USAGE ON tickets TO clerk;
	ALTER TABLE orders ADD note text COLLATE "C" DEFAULT 'none' CHECK (note <> ''), SET (fillfactor = 80, toast.autovacuum_enabled = off);
	ALTER TABLE orders ALTER note SET STORAGE EXTERNAL, ALTER note SET STATISTICS 300, ALTER note SET (n_distinct = 5),
		CLUSTER ON orders_pkey, REPLICA IDENTITY FULL, ENABLE ROW LEVEL SECURITY;
	CREATE POLICY own ON orders TO clerk USING (customer = 1);
	CREATE INDEX by_note ON orders (lower(note)) WITH (fillfactor = 60) WHERE customer IS NOT NULL;
	CREATE STATISTICS together ON customer, note FROM orders;
	COMMENT ON TABLE orders IS 'sold'; COMMENT ON COLUMN orders.note IS 'free text'; COMMENT ON INDEX by_note IS 'for search';
	INSERT INTO orders (customer) SELECT 1 FROM generate_series(1, 5000)`

// definitions is what pg_dump makes of some tables in a store.
func (c *cluster) definitions(store, tables string) string {
	bin, err := pgbin.Find("")
	require.NoError(c.t, err)
	out, err := bin.Command(c.t.Context(), "pg_dump", "--schema-only", "--table", tables, c.StoreDSN(store)).CombinedOutput()
	require.NoError(c.t, err, "%s", out)
	return regexp.MustCompile(`(?m)^\\.*restrict .*$`).ReplaceAllString(string(out), "")
}

func TestATableArrivesWithAllItsTrimmingsAndWarm(t *testing.T) {
	c := start(t, clustertest.Options{Settings: map[string]string{"autovacuum": "off"}})
	c.exec(c.Connect(0), trimmings+`; CREATE EXTENSION pg_buffercache; ALTER TABLE orders DROP CONSTRAINT orders_customer_fkey`)
	before := c.definitions("shared", "orders")
	c.Run("move", "orders", "--to", "orders")
	c.Restart(c.Primary("orders").Name) // which empties its buffers
	c.Heal()
	c.Run("flip", "orders")
	target := c.direct("orders")
	for _, relation := range []string{"orders", "orders_pkey", "by_note"} {
		require.Zero(t, c.number(target, `SELECT pg_relation_size('`+relation+`') / 8192 - count(*) FROM pg_buffercache
			WHERE relfilenode = pg_relation_filenode('`+relation+`') AND relforknumber = 0`), "pages of %s that are not in memory", relation)
	}
	require.EqualValues(t, 4, c.number(c.relay("orders"), `SELECT count(*) FROM pg_stats WHERE tablename = 'orders'`))
	c.Run("finish", "orders")
	require.Equal(t, before, c.definitions("orders", "orders"))
}

func TestAbortInMidCopyRestoresEveryDefinition(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.exec(c.Connect(0), trimmings)
	before := c.definitions("shared", "public.*")
	trap := c.Arm("backfill/rows-copied", clustertest.Kill)
	moved := c.background("move", "orders", "--to", "orders", "--rows-per-second", "1000")
	trap.Wait()
	require.NotEqual(t, before, c.definitions("shared", "public.*"))
	c.Run("abort", "orders")
	_ = moved() // it was overtaken, unless the other mover was quick
	require.Equal(t, before, c.definitions("shared", "public.*"))
	follower := c.relay("orders")
	require.Zero(t, c.number(follower, `SELECT (SELECT count(*) FROM orders) + count(*) FROM pg_index WHERE NOT (indisready AND indisvalid)`))
}

func TestRoutersConnectToTheFollowerBeforeTheFlip(t *testing.T) {
	c := start(t, clustertest.Options{})
	l := c.load()
	c.Run("move", "orders", "--to", "orders")
	follower := c.relay("orders")
	require.Eventually(t, func() bool {
		return c.number(follower, `SELECT count(*) FROM pg_stat_activity WHERE usename = '`+dev.User+`'`) >= 2
	}, clustertest.Timeout, 10*time.Millisecond)
	c.Run("flip", "orders")
	require.NoError(t, l.end())
}
