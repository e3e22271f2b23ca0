package mover_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/move/mover"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
)

func TestTeamsKeepDeployingWhileTheirTablesMove(t *testing.T) {
	c := start(t, clustertest.Options{})
	l := c.load()
	c.Run("move", "orders", "--to", "orders")
	conn := c.Connect(0)
	fails := func(code, sql string) {
		t.Helper()
		_, err := conn.Exec(t.Context(), sql)
		require.Equal(t, code, sqlstate.Of(err), "%s: %v", sql, err)
	}
	for _, turn := range []string{"flip", "reverse"} {
		for _, sql := range []string{
			`CREATE TYPE state AS ENUM ('new')`, `ALTER TYPE state ADD VALUE 'paid'`, `ALTER TABLE orders ADD state state`,
			`ALTER TABLE orders ALTER state SET DEFAULT 'new'`, `UPDATE orders SET state = 'paid'`, `ALTER TABLE orders ALTER state SET NOT NULL`,
			`CREATE UNIQUE INDEX CONCURRENTLY by_state ON orders (state, id)`, `ALTER TABLE orders RENAME state TO status`,
		} {
			c.exec(conn, sql)
		}
		c.exec(conn, `BEGIN; ALTER TABLE orders ALTER status SET DEFAULT 'new'; REINDEX TABLE orders; COMMIT`)
		c.exec(conn, `ALTER TABLE orders ADD token uuid DEFAULT gen_random_uuid()`)
		c.exec(conn, `ALTER TYPE state RENAME VALUE 'new' TO 'open'`)
		l.flows()
		c.exec(conn, `ALTER TYPE state RENAME VALUE 'open' TO 'new'`)
		fails("23514", `ALTER TABLE orders ADD CHECK (status = 'new')`)
		// The owner's rows pass, though the copy cannot have changes that are not committed.
		c.exec(conn, `BEGIN; UPDATE orders SET status = 'new'; ALTER TABLE orders ADD CHECK (status = 'new'); ROLLBACK`)
		c.exec(conn, `ALTER TABLE customers ADD IF NOT EXISTS token uuid DEFAULT gen_random_uuid()`)
		l.flows()
		c.Run("verify", "orders")
		c.Run(turn, "orders")
		require.Positive(t, c.number(conn, `SELECT count(*) FROM orders WHERE status = 'paid'`))
		c.exec(conn, `DROP INDEX CONCURRENTLY by_state`)
		c.exec(conn, `ALTER TABLE orders DROP status, DROP token; DROP TYPE state`)
	}
	c.Run("verify", "orders")
	require.NoError(t, l.end())
}

// Tools that manage partitions create a table and then attach it, and detach one before they drop it.
func TestPartitionsComeAndGoWhileTheirTableMoves(t *testing.T) {
	c := start(t, clustertest.Options{})
	conn := c.Connect(0)
	c.exec(conn, `CREATE TABLE order_events (id bigserial, day int, customer int REFERENCES customers, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
		CREATE TABLE events_other PARTITION OF order_events DEFAULT; INSERT INTO order_events (day, customer) VALUES (0, 1)`)
	c.Run("group", "create", "orders", "--owner", "checkout", "--tables", "order*", "--replace")
	c.Run("move", "orders", "--to", "orders")
	l := c.load()
	fails := func(code, sql string) {
		t.Helper()
		_, err := conn.Exec(t.Context(), sql)
		require.Equal(t, code, sqlstate.Of(err), "%s: %v", sql, err)
	}
	for i, turn := range []string{"flip", "reverse", "flip"} {
		sql := strings.NewReplacer("#", strconv.Itoa(i+1)).Replace
		attach, insert := sql(`ALTER TABLE order_events ATTACH PARTITION events_# FOR VALUES IN (#)`), sql(`INSERT INTO order_events (day, customer) VALUES (#, 1)`)
		c.exec(conn, sql(`CREATE TABLE events_# (LIKE order_events)`))
		c.exec(conn, sql(`INSERT INTO events_# VALUES (-1, #, 1)`))
		fails(sqlstate.Unsupported, attach)
		c.exec(conn, sql(`TRUNCATE events_#`))
		c.exec(conn, attach)
		c.exec(c.Connect(1), insert)
		fails("23503", sql(`INSERT INTO order_events (day, customer) VALUES (#, 404)`))

		c.exec(conn, sql(`BEGIN; CREATE TABLE later_# (LIKE order_events INCLUDING ALL); ALTER TABLE order_events ATTACH PARTITION later_# FOR VALUES IN (-#)`))
		c.exec(conn, sql(`INSERT INTO order_events (day, customer) VALUES (-#, 1)`))
		c.exec(conn, `COMMIT`)
		c.exec(conn, sql(`ALTER TABLE order_events DETACH PARTITION later_#`))
		c.exec(c.Connect(1), sql(`INSERT INTO later_# (day, customer) VALUES (7, 1)`))
		fails("23503", sql(`INSERT INTO later_# (day, customer) VALUES (7, 404)`))
		c.Run("verify", "orders")
		c.Run(turn, "orders")
		c.exec(conn, insert)
		require.EqualValues(t, 2*i+3, c.number(conn, `SELECT count(*) FROM order_events`))
		require.EqualValues(t, 2, c.number(conn, sql(`SELECT count(*) FROM later_#`)))
	}
	fails(sqlstate.Unsupported, `CREATE UNLOGGED TABLE brief (LIKE later_2); ALTER TABLE order_events ATTACH PARTITION brief FOR VALUES IN (9)`)
	c.exec(conn, `DROP TABLE later_1; CREATE TABLE outside (LIKE later_2) PARTITION BY LIST (day)`)
	fails(sqlstate.Unsupported, `ALTER TABLE outside ATTACH PARTITION later_2 DEFAULT`)
	c.Run("verify", "orders")
	c.Run("finish", "orders")
	require.EqualValues(t, 2, c.number(conn, `SELECT count(*) FROM later_2`))
	require.Zero(t, c.number(c.relay("shared"), `SELECT (SELECT count(*) FROM later_2) + (SELECT count(*) FROM order_events)`))
	require.NoError(t, l.end())
}

func TestASchemasRenameWaitsOutAFlip(t *testing.T) {
	c := start(t, clustertest.Options{})
	conn := c.Connect(0)
	c.exec(conn, `CREATE SCHEMA one; ALTER SEQUENCE tickets SET SCHEMA one`)
	c.Run("move", "orders", "--to", "orders")
	trap := c.Arm("flip/hand-over", clustertest.Pause)
	flipped := c.background("flip", "orders")
	paused := trap.Wait()
	c.exec(conn, `ALTER SCHEMA one RENAME TO two`)
	c.Resume(paused)
	require.NoError(t, flipped())
	require.EqualValues(t, 1, c.number(conn, `INSERT INTO orders DEFAULT VALUES RETURNING ticket`))
}

func TestDDLRunsAsSoonAsTheNewOwnerIsOpen(t *testing.T) {
	c := start(t, clustertest.Options{Edit: func(c *config.Cluster) { c.Movers = c.Movers[:1] }})
	c.Run("move", "orders", "--to", "orders")
	trap := c.Arm("flip/take-over", clustertest.Pause)
	flipped := c.background("flip", "orders")
	paused, conn := trap.Wait(), c.Connect(0)
	c.exec(conn, `ALTER TABLE orders ADD extra int DEFAULT 7`)
	c.Resume(paused)
	require.NoError(t, flipped())
	require.EqualValues(t, 7, c.number(conn, `INSERT INTO orders DEFAULT VALUES RETURNING extra`))
}

func TestNotesOfOldDDLAreDropped(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.Run("move", "orders", "--to", "orders")
	const notes = `SELECT count(*) FROM cleave.witnessed`
	conn, first, other := c.Connect(0), c.direct("shared"), c.direct("orders")
	limit := c.number(first, notes) + c.number(other, notes) + 100
	for range 100 {
		c.exec(conn, `CREATE OR REPLACE VIEW latest AS SELECT max(id) FROM customers`)
	}
	c.await("the notes to be dropped", func(mover.GroupStatus) bool { return c.number(first, notes)+c.number(other, notes) < limit })
	for _, store := range []*pgx.Conn{first, other} {
		require.Zero(t, c.number(store, `SELECT count(*) FROM cleave.unwitnessed JOIN pg_rewrite ON oid = objid AND ev_class = 'latest'::regclass`))
	}
}

func TestAFlipWaitsForAConcurrentIndexChange(t *testing.T) {
	t.Parallel()
	t.Run("in the owner", func(t *testing.T) {
		flipBesideABuild(t, "shared", `CREATE UNIQUE INDEX CONCURRENTLY ON orders (customer, id)`)
	})
	t.Run("in the follower", func(t *testing.T) { flipBesideABuild(t, "orders", `CREATE INDEX CONCURRENTLY ON orders (customer)`) })
}

func flipBesideABuild(t *testing.T, stalled, create string) {
	c := start(t, clustertest.Options{})
	c.Run("move", "orders", "--to", "orders")
	old, conn, built := c.direct(stalled), c.Connect(0), make(chan error, 1)
	c.exec(old, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`) // that store's build waits for this
	go func() {
		_, err := conn.Exec(t.Context(), create)
		built <- err
	}()
	for watch := c.direct(stalled); c.number(watch, `SELECT count(*) FROM pg_stat_progress_create_index WHERE phase ~ 'old snapshots'`) == 0; {
		require.Empty(t, built)
		time.Sleep(20 * time.Millisecond)
	}
	report, _ := c.Try("check", "orders", "--to", "orders")
	require.NotContains(t, report, "failed late")
	flipped := c.background("flip", "orders")
	c.await("the flip to wait", func(s mover.GroupStatus) bool {
		return strings.Contains(s.Detail, "public.orders are being changed concurrently")
	})
	c.exec(old, `COMMIT`)
	require.NoError(t, <-built)
	require.NoError(t, flipped())
}
