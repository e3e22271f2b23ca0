package mover_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/control"
	"cleave/internal/move/mover"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
)

func TestAGroupMovesOnAndHomeAgainUnderLoad(t *testing.T) {
	c := start(t, clustertest.Options{Stores: []string{"shared", "orders", "archive"}})
	c.awaitPhase("declared", "shared")
	c.refuses("is not moving", "flip", "orders")
	l := c.load()
	from := "shared"
	for _, to := range []string{"orders", "archive", "shared"} {
		// Every command is given twice, since each must be safe to repeat.
		for _, step := range []struct{ command, phase, in string }{
			{"move orders --to " + to, "following", from}, {"flip orders", "flipped", to}, {"reverse orders", "following", from},
			{"flip orders", "flipped", to}, {"verify orders", "flipped", to}, {"finish orders", "finished", to},
		} {
			c.Run(strings.Fields(step.command)...)
			c.Run(strings.Fields(step.command)...)
			c.awaitPhase(step.phase, step.in)
			l.flows()
		}
		require.Zero(t, c.number(c.relay(from), `SELECT count(*) FROM orders`))
		require.Equal(t, sqlstate.StaleEpoch, c.bypass(from, `TABLE orders`))
		c.refuses("is not moving", "reverse", "orders")
		from = to
	}
	require.NoError(t, l.end())
	require.Positive(t, c.awaitPhase("finished", "shared").LastStallMS)
	require.Zero(t, c.number(c.direct("shared"), leftovers))

	c.exec(c.Connect(0), `DELETE FROM orders WHERE id = (SELECT min(id) FROM orders)`)
	require.ErrorContains(t, l.judge(), "is lost", "the judge must notice a planted loss")
}

// leftovers counts what a move adds to a store's tables, or takes from them.
const leftovers = `SELECT (SELECT count(*) FROM pg_statistic_ext WHERE stxname <> 'dump_seal') + count(*) FROM pg_trigger
	WHERE tgrelid::regclass::text IN ('orders', 'order_totals', 'customers') AND (NOT tgisinternal OR tgenabled <> 'O')`

func TestAbortLeavesTheSourceAsItWas(t *testing.T) {
	c := start(t, clustertest.Options{})
	l := c.load()
	c.Run("move", "orders", "--to", "orders")
	require.Positive(t, c.number(c.direct("shared"), leftovers))
	c.refuses("still in shared", "finish", "orders")
	c.Run("flip", "orders")
	c.refuses("cleave reverse", "abort", "orders")
	c.Run("reverse", "orders")
	c.Run("abort", "orders")
	c.Run("abort", "orders")
	c.awaitPhase("declared", "shared")
	require.Zero(t, c.number(c.direct("shared"), leftovers))
	require.Zero(t, c.number(c.relay("orders"), `SELECT count(*) FROM orders`))
	require.Equal(t, "23503", c.bypass("shared", `INSERT INTO orders (customer) VALUES (404)`))

	c.Run("move", "orders", "--to", "orders")
	c.Run("flip", "orders")
	require.NoError(t, l.end())
}

func TestFlipWaitsForABacklog(t *testing.T) {
	c := start(t, clustertest.Options{})
	l := c.load()
	c.Run("move", "orders", "--to", "orders")
	c.Run("pause", "orders")
	c.refuses("is paused", "flip", "orders")
	c.exec(c.Connect(0), `INSERT INTO orders (customer) SELECT NULL FROM generate_series(1, 20000)`)
	obstacle := c.relay("orders")
	c.exec(obstacle, `BEGIN; LOCK orders IN SHARE MODE`)
	c.Run("resume", "orders")

	flip, err := c.Dev.Command(t.Context(), "flip", "orders")
	require.NoError(t, err)
	var said strings.Builder
	flip.Stderr = &said
	require.NoError(t, flip.Start())
	s := c.await("the backlog to show", func(s mover.GroupStatus) bool { return strings.Contains(s.Detail, "catch up") })
	require.EqualValues(t, 1, s.Epoch)
	l.flows()
	require.NoError(t, flip.Process.Signal(os.Interrupt))
	require.Error(t, flip.Wait())
	require.Contains(t, said.String(), "The order stands")

	c.exec(obstacle, `ROLLBACK`)
	require.EqualValues(t, 2, c.awaitPhase("flipped", "orders").Epoch)
	require.NoError(t, l.end())
	require.EqualValues(t, 20000, c.number(c.Connect(0), `SELECT count(*) FROM orders WHERE customer IS NULL`))
}

func TestAPauseHoldsAVerificationUntilAnotherIsAskedFor(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.Run("move", "orders", "--to", "orders")
	obstacle := c.relay("orders")
	c.exec(obstacle, `BEGIN; LOCK orders`)
	verified := c.background("verify", "orders")
	c.awaitPhase("verifying", "shared")
	c.Run("pause", "orders")
	c.await("the mover to hear of the pause", func(s mover.GroupStatus) bool { return strings.Contains(s.Detail, "paused") })
	c.exec(obstacle, `ROLLBACK`)
	time.Sleep(time.Second)
	require.Less(t, c.awaitPhase("verifying", "shared").Progress, 1.0)
	c.Run("verify", "orders")
	require.NoError(t, verified())
}

func TestFlipNamesASlowWriterAndGoesOnAfterIt(t *testing.T) {
	c := start(t, clustertest.Options{})
	l := c.load()
	c.Run("move", "orders", "--to", "orders")
	for _, step := range []struct{ command, from string }{{"flip", ""}, {"reverse", "orders"}} {
		slow := c.Connect(0)
		if step.from != "" {
			slow = c.direct(step.from)
		}
		c.exec(slow, `SET application_name = 'nightly'`)
		c.exec(slow, `BEGIN; INSERT INTO order_totals SELECT max(writer) + 1, 0 FROM order_totals`)
		named := func(s mover.GroupStatus) bool { return strings.Contains(s.Detail, `"nightly"`) }
		withdrawn := c.background(step.command, "orders")
		c.await("the blocker's name", named)
		c.Run(step.command, "orders", "--withdraw")
		require.ErrorContains(t, withdrawn(), "stays where it was")

		flipped := c.background(step.command, "orders")
		c.await("the blocker's name", named)
		l.flows()
		c.exec(slow, `COMMIT`)
		require.NoError(t, flipped())
	}

	// A lock outside any transaction is not seen beforehand, so it costs an attempt. That one's stall is the one to report.
	unseen := c.direct("shared")
	c.exec(unseen, `SELECT pg_advisory_lock_shared(1668050481, 1)`)
	flipped := c.background("flip", "orders")
	c.await("a back-off", func(s mover.GroupStatus) bool { return strings.Contains(s.Detail, "backed off") })
	require.NoError(t, unseen.Close(t.Context()))
	require.NoError(t, flipped())
	require.Greater(t, c.awaitPhase("flipped", "orders").LastStallMS, 150.0)

	require.NoError(t, l.end())
	require.EqualValues(t, 5, c.number(c.Connect(0), `SELECT max(writer) FROM order_totals`))
}

// Under saturation some writer is always old, because it queues for a row until a hold stops the newcomers.
func TestFlipHoldsTheGroupForAnOldWriterThatOnlyQueues(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.Run("move", "orders", "--to", "orders")
	ahead, queued, source := c.Connect(0), c.Connect(0), c.relay("shared")
	c.exec(ahead, `SELECT pg_advisory_lock(1)`)
	written := make(chan error, 1)
	go func() {
		_, err := queued.Exec(t.Context(), `BEGIN; UPDATE order_totals SET n = 1; SELECT pg_advisory_xact_lock(1); COMMIT`)
		written <- err
	}()
	awaitRow := func(rows string) {
		require.Eventually(t, func() bool { return c.number(source, `SELECT count(*) FROM `+rows) > 0 }, clustertest.Timeout, 5*time.Millisecond, rows)
	}
	awaitRow(`pg_locks WHERE waitstart < now() - interval '1 s'`)
	flipped := c.background("flip", "orders")
	awaitRow(`cleave.authority WHERE state = 'holding'`)
	c.exec(ahead, `SELECT pg_advisory_unlock(1)`)
	require.NoError(t, <-written)
	require.NoError(t, flipped())
	require.EqualValues(t, 4, c.number(c.Connect(0), `SELECT sum(n)::bigint FROM order_totals`))
}

func TestADirectWriterBlocksTheFlipUnlessItIsForced(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.Run("move", "orders", "--to", "orders")
	direct := c.direct("shared")
	c.exec(direct, `BEGIN; UPDATE order_totals SET n = 7 WHERE writer = 0`)
	c.refuses("--force", "flip", "orders")
	c.exec(direct, `COMMIT`)
	c.Run("flip", "orders", "--force")
	_, err := direct.Exec(t.Context(), `UPDATE order_totals SET n = 8`)
	require.Equal(t, sqlstate.StaleEpoch, sqlstate.Of(err))
	require.EqualValues(t, 7, c.number(c.Connect(0), `SELECT sum(n)::bigint FROM order_totals`))
}

func TestADifferenceBlocksTheFlipUntilItIsRepaired(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.Run("move", "orders", "--to", "orders")
	c.exec(c.relay("orders"), `UPDATE order_totals SET n = 99 WHERE writer = 3`)
	out, err := c.Try("verify", "orders")
	require.ErrorContains(t, err, "differ")
	require.Contains(t, out, "order_totals")
	c.refuses("--repair", "flip", "orders")
	c.Run("verify", "orders", "--repair")
	c.Run("flip", "orders")
	require.Zero(t, c.number(c.Connect(0), `SELECT sum(n)::bigint FROM order_totals`))
}

func TestStrayDDLBlocksTheFlipUntilItIsReconciled(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.Run("move", "orders", "--to", "orders")
	c.exec(c.Connect(0), `ALTER TABLE orders ADD note text DEFAULT 'through a router'; CREATE TABLE fresh (id serial)`)
	require.Empty(t, c.bypass("shared", `CREATE INDEX by_customer ON orders (customer)`))
	c.refuses("reached only store shared", "flip", "orders")
	c.refuses("index public.by_customer is in store shared but not in store orders", "reconcile")
	require.Empty(t, c.bypass("orders", `CREATE INDEX by_customer ON orders (customer)`))
	c.Run("reconcile")
	c.Run("flip", "orders")
	require.NoError(t, c.load().end())
}

func TestAMoveToAnOccupiedStoreIsUndone(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.exec(c.direct("orders"), `CREATE TABLE squatter AS SELECT 7 AS n`)
	c.refuses("squatter", "move", "orders", "--to", "orders")
	c.awaitPhase("declared", "shared")
	require.EqualValues(t, 7, c.number(c.direct("orders"), `TABLE squatter`))
	c.exec(c.direct("orders"), `DROP TABLE squatter`)
	c.Run("move", "orders", "--to", "orders")
	c.Run("flip", "orders")
}

func TestSchemaChangesCannotStrandRowsOrSequenceValues(t *testing.T) {
	c := start(t, clustertest.Options{})
	conn := c.Connect(0)
	c.exec(conn, `CREATE TABLE order_log (day int, n bigint) PARTITION BY LIST (day);
		CREATE TABLE day_1 PARTITION OF order_log FOR VALUES IN (1); INSERT INTO order_log VALUES (1)`)
	c.Run("group", "create", "orders", "--owner", "checkout", "--tables", "order*", "--replace")
	for _, command := range []string{"move orders --to orders", "flip orders", "finish orders"} {
		c.Run(strings.Fields(command)...)
	}
	for _, sql := range []string{
		`ALTER TABLE order_log DETACH PARTITION day_1`,
		`CREATE TABLE day_2 (LIKE order_log)`, `ALTER TABLE order_log ATTACH PARTITION day_2 FOR VALUES IN (2)`,
		`CREATE TABLE day_3 (LIKE order_log)`, `INSERT INTO day_3 VALUES (3)`,
		`CREATE SEQUENCE used`, `SELECT nextval('used')`, `CREATE SEQUENCE unused START 70`,
		`BEGIN; ALTER TABLE order_log ALTER n SET DEFAULT nextval('unused'); ROLLBACK`,
		`ALTER TABLE order_log ALTER n SET DEFAULT nextval('unused')`,
	} {
		c.exec(conn, sql)
	}
	for _, sql := range []string{
		`ALTER TABLE order_log ATTACH PARTITION day_3 FOR VALUES IN (3)`, `ALTER TABLE order_log ALTER n SET DEFAULT nextval('used')`,
	} {
		_, err := conn.Exec(t.Context(), sql)
		require.Equal(t, sqlstate.Unsupported, sqlstate.Of(err), "%s: %v", sql, err)
	}
	require.EqualValues(t, 1, c.number(conn, `SELECT day FROM day_1`))
	require.EqualValues(t, 3, c.number(conn, `SELECT day FROM day_3`))
	require.EqualValues(t, 2, c.number(conn, `SELECT nextval('used')`))
	require.EqualValues(t, 70, c.number(conn, `INSERT INTO order_log VALUES (2) RETURNING n`))

	c.Run("move", "orders", "--to", "shared")
	c.Run("flip", "orders")
	require.EqualValues(t, 1, c.number(conn, `SELECT day FROM day_1`))
	require.EqualValues(t, 71, c.number(conn, `INSERT INTO order_log VALUES (2) RETURNING n`))
}

func TestNextMoverGoesOnWithAFlipsClock(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.Run("move", "orders", "--to", "orders")
	slow := c.Connect(0)
	c.exec(slow, `SET application_name = 'nightly'`)
	c.exec(slow, `BEGIN; INSERT INTO order_totals VALUES (-1, 0)`)
	flipped := c.background("flip", "orders")
	c.await("the blocker's name", func(s mover.GroupStatus) bool { return strings.Contains(s.Detail, `"nightly"`) })
	for _, name := range c.movers() {
		c.Kill(name)
	}
	_, err := control.NewTable[mover.Progress](c.control, "progress", 1).Update(t.Context(), "orders", func(p *mover.Progress, _ bool) error {
		p.Dragged = 5 * time.Minute
		return nil
	})
	require.NoError(t, err)
	c.exec(slow, `COMMIT`)
	c.Restart(c.movers()[0])
	require.ErrorContains(t, flipped(), "no drain took under")
	c.Run("flip", "orders")
}
