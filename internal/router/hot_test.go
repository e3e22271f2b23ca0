package router_test

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

const (
	take    = `UPDATE stock SET available = available - $1 WHERE id = $2`
	guarded = take + ` AND available >= $1`
	reserve = `INSERT INTO reservations VALUES ($1, $2, $3)`
	order   = `INSERT INTO orders (product) VALUES ($1) RETURNING id`
)

type hotShop struct {
	*clustertest.Cluster
	t           *testing.T
	stopHeating func()
}

// startHotShop moves stock and reservations to a store of their own, and keeps stock hot with orders for product 0.
func startHotShop(t *testing.T) hotShop {
	t.Helper()
	return startEditedHotShop(t, nil)
}

func startEditedHotShop(t *testing.T, edit func(*config.Cluster)) hotShop {
	t.Helper()
	t.Parallel()
	h := hotShop{Cluster: clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "inventory"}, Edit: edit}), t: t}
	h.exec(`CREATE TABLE orders (id bigserial PRIMARY KEY, product int);
		CREATE TABLE stock (id int PRIMARY KEY, available int CHECK (available >= 0));
		CREATE TABLE reservations (order_id bigint REFERENCES orders, product int REFERENCES stock, n int, PRIMARY KEY (order_id, product));
		INSERT INTO stock VALUES (0, 1e9), (1, 100), (2, 100)`)
	h.Run("group", "create", "inventory", "--owner", "stock", "--tables", "stock,reservations")
	h.Run("move", "inventory", "--to", "inventory")
	h.Run("flip", "inventory")

	h.heat()
	return h
}

// heat keeps stock hot with orders for product 0.
func (h *hotShop) heat() {
	t := h.t
	ctx, stop := context.WithCancel(t.Context())
	var heaters sync.WaitGroup
	for range 3 {
		conn := h.Connect(0)
		heaters.Go(func() {
			for ctx.Err() == nil {
				_, _ = buy(context.Background(), conn, 0, 1, 10*time.Millisecond)
			}
		})
	}
	h.stopHeating = func() { stop(); heaters.Wait() }
	t.Cleanup(h.stopHeating) // before their connections close
	h.awaitDeferring()
}

func (h hotShop) awaitDeferring() {
	const deferred = `cleave_hot_deferred_total\{table="public.stock"\}`
	before := h.metric(deferred)
	require.Eventually(h.t, func() bool { return h.metric(deferred) > before }, time.Minute, 20*time.Millisecond)
}

func (h hotShop) exec(sql string) {
	h.t.Helper()
	_, err := h.Connect(0).Exec(h.t.Context(), sql)
	require.NoError(h.t, err)
}

func (h hotShop) count(sql string) (n int) {
	h.t.Helper()
	require.NoError(h.t, h.Connect(0).QueryRow(h.t.Context(), sql).Scan(&n))
	return n
}

func (h hotShop) metric(pattern string) int { return h.Metric("router-1", pattern) }

func buy(ctx context.Context, conn *pgx.Conn, product, n int, think time.Duration) (sold bool, err error) {
	tx, err := conn.Begin(ctx)
	if err != nil {
		return false, err
	}
	defer func() { _ = tx.Rollback(ctx) }()
	var id int64
	if err := tx.QueryRow(ctx, order, product).Scan(&id); err != nil {
		return false, err
	}
	if tag, err := tx.Exec(ctx, guarded, n, product); err != nil || tag.RowsAffected() == 0 {
		return false, err
	}
	if _, err := tx.Exec(ctx, reserve, id, product, n); err != nil {
		return false, err
	}
	time.Sleep(think)
	err = tx.Commit(ctx)
	return err == nil, err
}

// begin starts a transaction, and runs statements in it that must each change one row.
func (h hotShop) begin(statements ...string) pgx.Tx {
	h.t.Helper()
	tx, err := h.Connect(0).Begin(h.t.Context())
	require.NoError(h.t, err)
	for _, sql := range statements {
		tag, err := tx.Exec(h.t.Context(), sql)
		require.NoError(h.t, err, sql)
		require.EqualValues(h.t, 1, tag.RowsAffected(), sql)
	}
	return tx
}

func (h hotShop) locked(product int) bool {
	_, err := h.Connect(0).Exec(h.t.Context(), `SELECT FROM stock WHERE id = $1 FOR UPDATE NOWAIT`, product)
	return sqlstate.Of(err) == "55P03"
}

func TestHotRowSellsOutExactly(t *testing.T) { startHotShop(t).sellOut() }

// A stock PostgreSQL cannot prepare, so it decides the batches although the hot row is in another store.
func TestASaleIsBatchedBesideAStoreThatCannotPrepare(t *testing.T) {
	h := startEditedHotShop(t, func(c *config.Cluster) {
		c.Stores[0].Settings = maps.Clone(c.Stores[0].Settings)
		c.Stores[0].Settings["max_prepared_transactions"] = "0"
	})
	require.Zero(t, h.count(`SELECT current_setting('max_prepared_transactions')::int`))
	h.awaitWholeDeferring()
	const batched = `cleave_hot_batch_parts_sum`
	before := h.Metric("coordinator-1", batched)
	require.Eventually(t, func() bool { return h.Metric("coordinator-1", batched) > before+20 }, time.Minute, 20*time.Millisecond)
	h.sellOut()
}

func (h hotShop) sellOut() {
	t := h.t
	var sold atomic.Int64
	var buyers errgroup.Group
	for i := range 12 {
		conn := h.Connect(0)
		buyers.Go(func() error {
			for n := 1 + i%3; ; {
				ok, err := buy(t.Context(), conn, 1, n, 0)
				switch {
				case ok:
					sold.Add(int64(n))
				case sqlstate.Of(err) != sqlstate.Retry:
					return err
				}
			}
		})
	}
	require.NoError(t, buyers.Wait())
	require.EqualValues(t, 100, sold.Load())
	require.Zero(t, h.count(`SELECT available FROM stock WHERE id = 1`))
	require.Equal(t, 100, h.count(`SELECT sum(n) FROM reservations WHERE product = 1`))
	require.Equal(t, h.count(`SELECT count(*) FROM orders WHERE product = 1`), h.count(`SELECT count(*) FROM reservations WHERE product = 1`))
}

func TestDeferredUpdateCannotBeToldFromARealOne(t *testing.T) {
	h := startHotShop(t)
	ctx := t.Context()
	const takeFive = `UPDATE stock SET available = available - 5 WHERE id = 1 AND available >= 5`

	tx := h.begin(takeFive)
	require.False(t, h.locked(1), "the update is deferred")
	_, err := tx.Exec(ctx, `SELECT count(*) FROM orders`)
	require.NoError(t, err)
	require.True(t, h.locked(1), "a read of any table may rely on the lock")
	var left int
	require.NoError(t, tx.QueryRow(ctx, `SELECT available FROM stock WHERE id = 1`).Scan(&left))
	require.Equal(t, 95, left)
	require.NoError(t, tx.Rollback(ctx))

	for _, statements := range [][]string{
		{`UPDATE stock SET available = available - 5 WHERE id = 1 AND clock_timestamp() IS NOT NULL`},
		{takeFive, `INSERT INTO orders VALUES (-1, extract(year FROM clock_timestamp()))`},
		{takeFive, `SELECT statement_timestamp()`},
	} {
		tx = h.begin(statements...)
		require.True(t, h.locked(1), "the clock's values follow the order of the row's updates: %s", statements)
		require.NoError(t, tx.Rollback(ctx))
	}

	tx = h.begin(takeFive)
	_, err = tx.Exec(ctx, reserve, -1, 1, 5)
	require.Equal(t, "23503", sqlstate.Of(err), "a missing parent is found at the statement")
	require.NoError(t, tx.Rollback(ctx))

	tx = h.begin(`INSERT INTO orders VALUES (-2, 1)`, takeFive, `INSERT INTO reservations VALUES (-2, 1, 5)`)
	h.exec(`UPDATE stock SET available = 4 WHERE id = 1`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(tx.Commit(ctx)), "the answer no longer holds")
	require.Zero(t, h.count(`SELECT count(*) FROM orders WHERE id = -2`))

	tx = h.begin(`INSERT INTO orders VALUES (-3, 2)`, `UPDATE stock SET available = available - 5 WHERE id = 2 AND available >= 5`)
	tag, err := tx.Exec(ctx, takeFive)
	require.NoError(t, err)
	require.Zero(t, tag.RowsAffected())
	h.exec(`UPDATE stock SET available = 50 WHERE id = 1`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(tx.Commit(ctx)), "nor does an answer of no rows")

	tx = h.begin(`INSERT INTO orders VALUES (4000000, 1)`, takeFive, `INSERT INTO reservations VALUES (4000000, 1, 5)`)
	_, err = tx.Exec(ctx, `INSERT INTO reservations VALUES (4000000, 1, 5)`)
	require.Equal(t, "23505", sqlstate.Of(err), "a duplicate is found at the statement")
	require.NoError(t, tx.Rollback(ctx))
	require.Equal(t, 150, h.count(`SELECT sum(available) FROM stock WHERE id > 0`))
}

func TestOnePipelineGetsRealResults(t *testing.T) {
	h := startHotShop(t)
	ctx := t.Context()
	pipeline := func(conn *pgx.Conn, id, product int) (left int, failedAt int, err error) {
		var b pgx.Batch
		b.Queue(`INSERT INTO orders VALUES ($1, $2)`, id, product)
		b.Queue(take+` RETURNING available`, 1, product)
		b.Queue(reserve, id, product, 1)
		results := conn.SendBatch(ctx, &b)
		_, orderErr := results.Exec()
		takeErr := results.QueryRow().Scan(&left)
		for i, err := range []error{orderErr, takeErr, results.Close()} {
			if err != nil {
				return 0, i, err
			}
		}
		return left, -1, nil
	}
	var ids atomic.Int32
	// sell has ten buyers order so many times each, or until they are refused.
	sell := func(product, each int) {
		var seen sync.Map
		var buyers errgroup.Group
		for range 10 {
			conn := h.Connect(0)
			buyers.Go(func() error {
				for range each {
					left, at, err := pipeline(conn, int(ids.Add(-1)), product)
					if sqlstate.Of(err) == "23514" && at == 1 {
						return nil
					}
					if _, twice := seen.LoadOrStore(left, true); err != nil || twice {
						return fmt.Errorf("got %d, and at statement %d: %w", left, at, err)
					}
				}
				return nil
			})
		}
		require.NoError(t, buyers.Wait())
		require.Equal(t, 100, h.count(fmt.Sprint(`SELECT count(*) FROM orders WHERE product = `, product)))
		require.Equal(t, 100, h.count(fmt.Sprint(`SELECT count(*) FROM reservations WHERE product = `, product)))
	}
	sell(1, 10)
	require.Zero(t, h.metric(`cleave_hot_slow_total`), "every order that finds a unit goes in a batch, the last one too")
	sell(2, 101)
	require.Equal(t, h.metric(`cleave_hot_slow_total\{reason="its batch has handed it back".*\}`), h.metric(`cleave_hot_slow_total`),
		"only an order that has lost the race for the last units runs by itself")
	require.LessOrEqual(t, h.metric(`cleave_hot_slow_total`), 10, "which each buyer does once")
}

func TestLockedRowDelaysOnlyItsOwnOrders(t *testing.T) {
	h := startHotShop(t)
	ctx := t.Context()
	locker := h.begin(`SELECT FROM stock WHERE id = 1 FOR UPDATE`)
	waiting := make(chan error)
	conn := h.Connect(0)
	go func() {
		_, err := buy(ctx, conn, 1, 1, 0)
		waiting <- err
	}()
	h.awaitWaiter()
	sold, err := buy(ctx, h.Connect(0), 2, 1, 0)
	require.NoError(t, err)
	require.True(t, sold)

	var orders int // the barrier must not wait for an order that waits for this lock
	require.NoError(t, locker.QueryRow(ctx, `SELECT count(*) FROM orders WHERE product = 1`).Scan(&orders))
	require.Zero(t, orders)
	require.NoError(t, locker.Commit(ctx))
	require.NoError(t, <-waiting)
	require.Equal(t, 99, h.count(`SELECT available FROM stock WHERE id = 1`))
}

// Orders that gave up their batches together would queue for the rows, and in a sale that queue never ends.
func TestOrdersStayInBatchesBehindASchemaChange(t *testing.T) {
	const buyers = 40
	h := startHotShop(t)
	h.awaitWholeDeferring()
	var conns []*pgx.Conn
	for range buyers {
		conn := h.Connect(0)
		_, err := buy(t.Context(), conn, 2, 1, 0)
		require.NoError(t, err)
		conns = append(conns, conn)
	}
	locker := pgtest.Connect(t, h.StoreDSN("inventory"))
	_, err := locker.Exec(t.Context(), `BEGIN; LOCK stock`)
	require.NoError(t, err)
	var buying errgroup.Group
	for _, conn := range conns {
		buying.Go(func() error {
			_, err := buy(t.Context(), conn, 1, 1, 0)
			return err
		})
	}
	_, err = locker.Exec(t.Context(), `SELECT pg_sleep(0.5); COMMIT`)
	require.NoError(t, err)
	require.NoError(t, buying.Wait())
	require.Equal(t, 100-buyers, h.count(`SELECT available FROM stock WHERE id = 1`))
	var commits int
	require.NoError(t, locker.QueryRow(t.Context(), `SELECT count(DISTINCT xmin::text) FROM reservations WHERE product = 1`).Scan(&commits))
	require.Less(t, commits, buyers)
}

// awaitWaiter waits until an order has been in the queue for a while, with nobody else there.
func (h hotShop) awaitWaiter() {
	h.stopHeating()
	seen := 0
	require.Eventually(h.t, func() bool {
		seen = (seen + 1) * h.metric(`cleave_hot_waiting`)
		return seen > 10
	}, time.Minute, 20*time.Millisecond)
}

// Each order takes one row, so on one PostgreSQL nobody could deadlock with it. A batch takes both.
func TestBatchCannotDeadlockAClient(t *testing.T) {
	h := startHotShop(t)
	h.exec(`UPDATE stock SET available = 1e9`)
	ctx, stop := context.WithCancel(t.Context())
	var buyers sync.WaitGroup
	defer buyers.Wait()
	defer stop()
	for i := range 8 {
		conn := h.Connect(0)
		buyers.Go(func() {
			for ctx.Err() == nil {
				_, _ = buy(context.Background(), conn, 1+i%2, 1, 0)
			}
		})
	}
	conn := h.Connect(0)
	runAll(t, conn, `SET deadlock_timeout = 1`)
	for i := range 40 {
		runAll(t, conn, `BEGIN`, fmt.Sprintf(`SELECT FROM stock WHERE id = %d FOR UPDATE`, 1+i%2), `SELECT pg_sleep(0.005)`,
			fmt.Sprintf(`SELECT FROM stock WHERE id = %d FOR UPDATE`, 2-i%2), `COMMIT`, `SELECT pg_sleep(0.03)`)
	}
}

// Only a router's batch is spared the triggers.
func TestAnApplicationCannotPassForABatch(t *testing.T) {
	h := startHotShop(t)
	h.stopHeating()
	_, err := pgtest.Connect(t, h.StoreDSN("inventory")).Exec(t.Context(), `SELECT cleave.begin_batch('guess', '', '', '{}')`)
	require.Equal(t, "42501", sqlstate.Of(err))

	t.Log("nor on a router's connection, where the call is out of the router's sight")
	conn := h.Connect(0)
	runAll(t, conn, `CREATE ROLE clerk`, `GRANT ALL ON orders, stock, reservations TO clerk`, `SET ROLE clerk`)
	for _, token := range []string{`'guess'`, `NULL`} {
		_, err = conn.Exec(t.Context(), `DO $$ BEGIN PERFORM FROM reservations;
			EXECUTE 'SELECT clea' || $call$ve.begin_batch(`+token+`, '', '', '{}')$call$; INSERT INTO reservations VALUES (-1, -1, 1); END $$`)
		require.ErrorContains(t, err, "only a cleave router may call this function")
	}
	require.Zero(t, h.count(`SELECT count(*) FROM reservations WHERE order_id = -1`))
}

func TestBatchSurvivesItsCoordinator(t *testing.T) {
	h := startHotShop(t)
	for _, point := range []string{"hot/executed", "hot/decided"} {
		for _, action := range []clustertest.Action{clustertest.Kill, clustertest.Pause} {
			h.Arm(point, action).Wait()
			sold, err := buy(t.Context(), h.Connect(0), 1, 1, 0)
			require.True(t, sold || sqlstate.Of(err) == sqlstate.Retry, "%s: %v", point, err)
			h.Heal()
			require.Zero(t, h.count(`SELECT (SELECT count(*) FROM orders) - (SELECT count(*) FROM reservations)`), point)
			require.Equal(t, 1_000_000_200, h.count(`SELECT (SELECT sum(available) FROM stock) + (SELECT sum(n) FROM reservations)`), point)
		}
	}
}

func TestAPanicInTheQueueOrABatchEndsNoProcess(t *testing.T) {
	h := startHotShop(t)
	pid := h.Dev.PID("coordinator-1")
	for _, point := range []string{"hot/asked", "hot/executed", "hot/decided", "hot/prepared"} { // each needs the queue to be at work again
		h.Arm(point, clustertest.Panic).Wait()
		sold, err := buy(t.Context(), h.Connect(0), 1, 1, 0)
		require.True(t, sold || sqlstate.Of(err) == sqlstate.Retry, "%s: %v", point, err)
		require.Zero(t, h.count(`SELECT (SELECT count(*) FROM orders) - (SELECT count(*) FROM reservations)`), point)
		require.Equal(t, 1_000_000_200, h.count(`SELECT (SELECT sum(available) FROM stock) + (SELECT sum(n) FROM reservations)`), point)
	}
	require.Eventually(t, func() bool { sold, _ := buy(t.Context(), h.Connect(0), 1, 1, 0); return sold }, time.Minute, 100*time.Millisecond)
	require.Equal(t, pid, h.Dev.PID("coordinator-1"))
}

func TestDeferringSeesTheTransactionsOwnWrites(t *testing.T) {
	h := startHotShop(t)
	conn := h.Connect(0)
	runAll(t, conn, `ALTER TABLE stock ADD code text UNIQUE, ADD note text`, `UPDATE stock SET code = 'c' || id WHERE id > 0`,
		`CREATE FUNCTION restock(product int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			PERFORM FROM reservations LIMIT 1; EXECUTE format('INSERT INTO %I VALUES ($1, 10)', 'stock') USING product; END $$`)
	for _, test := range []struct{ name, first, then, tag string }{
		{"out of sight", `SELECT restock(3)`, `UPDATE stock SET available = available - 5 WHERE id = 3`, "UPDATE 1"},
		{"by another key", `UPDATE stock SET available = available - 60 WHERE id = 1 AND available >= 60`,
			`UPDATE stock SET available = available - 60 WHERE code = 'c1' AND available >= 60`, "UPDATE 0"},
		{"by another spelling", `UPDATE stock SET available = available - 60 WHERE id = 2 AND available >= 60`,
			`UPDATE stock SET available = available - 60 WHERE id = '02' AND available >= 60`, "UPDATE 0"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h.awaitDeferring()
			runAll(t, conn, `BEGIN`, test.first)
			defer runAll(t, conn, `COMMIT`)
			tag, err := conn.Exec(t.Context(), test.then)
			require.NoError(t, err)
			require.Equal(t, test.tag, tag.String())
		})
	}

	t.Log("a deferred trigger follows the update, so it sees the writes of all who had the row before")
	runAll(t, conn, `CREATE TABLE bans (n int)`, `CREATE TABLE audits (bans bigint)`,
		`CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE audits SET bans = (SELECT count(*) FROM bans); RETURN NULL; END $$`,
		`CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON audits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()`)
	h.awaitDeferring()
	audited := h.begin(`INSERT INTO audits VALUES (NULL)`, `UPDATE stock SET available = available + 1 WHERE id = 1`)
	rival := h.begin(`UPDATE stock SET available = available + 1 WHERE id = 1 RETURNING available`, `INSERT INTO bans VALUES (1)`)
	committed := make(chan error)
	go func() { committed <- audited.Commit(t.Context()) }()
	time.Sleep(300 * time.Millisecond) // for a trigger that would not wait
	require.NoError(t, rival.Commit(t.Context()))
	require.NoError(t, <-committed)
	require.Equal(t, 1, h.count(`SELECT bans FROM audits`))
}

func TestDeferredFirstStatementHasTheTransactionsTime(t *testing.T) {
	h := startHotShop(t)
	conn := h.Connect(0)
	h.Run("finish", "inventory")
	runAll(t, conn, `ALTER TABLE reservations ADD at timestamptz DEFAULT now()`, `ALTER TABLE orders ADD at timestamptz DEFAULT now()`)
	h.stopHeating() // dropping the key locks its tables in the opposite order to a purchase
	runAll(t, conn, `ALTER TABLE reservations DROP CONSTRAINT reservations_order_id_fkey`)
	h.heat()
	for id := 1_000_000_001; id <= 1_000_000_003; id++ { // the router learns from the first that the insert belongs with the update
		runAll(t, conn, `BEGIN`, fmt.Sprintf(`INSERT INTO reservations VALUES (%d, 1, 1)`, id),
			`UPDATE stock SET available = available - 1 WHERE id = 1`, fmt.Sprintf(`INSERT INTO orders VALUES (%d, 1)`, id), `COMMIT`)
	}
	require.Equal(t, 3, h.count(`SELECT count(*) FROM orders o JOIN reservations r ON r.order_id = o.id AND r.at = o.at WHERE o.id > 1e9`))
}

// A whole transaction is deferred only once the router has seen its first insert come ahead of a hot update.
func (h hotShop) awaitWholeDeferring() {
	require.Eventually(h.t, func() bool { return h.metric(`cleave_hot_deferred_total\{table="public.orders"\}`) > 0 }, time.Minute, 20*time.Millisecond)
}

func TestWholeTransactionIsDeferredUntilItReads(t *testing.T) {
	h := startHotShop(t)
	h.awaitWholeDeferring()
	ctx := t.Context()
	start := func(product int) (tx pgx.Tx, id int64) {
		tx = h.begin()
		require.NoError(t, tx.QueryRow(ctx, order, product).Scan(&id))
		_, err := tx.Exec(ctx, guarded, 1, product)
		require.NoError(t, err)
		_, err = tx.Exec(ctx, reserve, id, product, 1)
		require.NoError(t, err)
		return tx, id
	}
	tx, id := start(1)
	require.False(t, h.locked(1))
	require.NoError(t, tx.Commit(ctx))
	require.EqualValues(t, id, h.count(`SELECT order_id FROM reservations JOIN orders ON id = order_id WHERE orders.product = 1`))

	tx, id = start(2)
	var seen int64
	require.NoError(t, tx.QueryRow(ctx, `SELECT id FROM orders WHERE product = 2`).Scan(&seen))
	require.Equal(t, id, seen, "it reads its own order, under the id that it was given")
	require.True(t, h.locked(2))
	require.NoError(t, tx.Rollback(ctx))

	tx, id = start(2)
	h.exec(fmt.Sprintf(`INSERT INTO orders VALUES (%d, 7)`, id))
	require.Equal(t, sqlstate.Retry, sqlstate.Of(tx.Commit(ctx)), "its insert was answered, so the duplicate is no longer its own error")
	require.Equal(t, 100, h.count(`SELECT available FROM stock WHERE id = 2`))
	require.Zero(t, h.count(`SELECT count(*) FROM reservations WHERE product = 2`))
}

func TestBatchChecksAParentThatWasOnlySeen(t *testing.T) {
	t.Parallel()
	h := hotShop{Cluster: clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "orders", "inventory"}, Routers: 2}), t: t}
	h.exec(`CREATE TABLE products (id int PRIMARY KEY); INSERT INTO products VALUES (0), (1), (3);
		CREATE TABLE orders (id bigserial PRIMARY KEY, product int REFERENCES products);
		CREATE TABLE stock (id int PRIMARY KEY, available int); INSERT INTO stock VALUES (0, 1e9), (1, 100);
		CREATE TABLE reservations (order_id bigint REFERENCES orders, product int, n int)`)
	for group, tables := range map[string]string{"orders": "orders", "inventory": "stock,reservations"} {
		h.Run("group", "create", group, "--owner", "team", "--tables", tables)
		h.Run("move", group, "--to", group)
		h.Run("flip", group)
	}
	h.heat()
	h.awaitWholeDeferring()
	ctx := t.Context()
	_, err := buy(ctx, h.Connect(0), 2, 1, 0)
	require.Equal(t, "23503", sqlstate.Of(err))

	tx := h.begin()
	require.NoError(t, tx.QueryRow(ctx, order, 1).Scan(new(int64)))
	_, err = tx.Exec(ctx, guarded, 1, 1)
	require.NoError(t, err)
	h.exec(`DELETE FROM products WHERE id = 1`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(tx.Commit(ctx)))
	require.Zero(t, h.count(`SELECT count(*) FROM orders WHERE product = 1`))
	require.Equal(t, 100, h.count(`SELECT available FROM stock WHERE id = 1`))

	t.Log("a silent router's delete of the parent holds the commit up only until a coordinator ends it")
	tx = h.begin()
	require.NoError(t, tx.QueryRow(ctx, order, 3).Scan(new(int64)))
	_, err = tx.Exec(ctx, guarded, 1, 1)
	require.NoError(t, err)
	runAll(t, h.Connect(1), `BEGIN`, `DELETE FROM products WHERE id = 3`)
	h.Pause("router-2")
	defer h.Resume("router-2")
	patient, cancel := context.WithTimeout(ctx, clustertest.Timeout)
	defer cancel()
	require.NoError(t, tx.Commit(patient))
	require.Equal(t, 1, h.count(`SELECT count(*) FROM orders WHERE product = 3`))
}

// Routers abort the participants that a paused coordinator has not answered. It must not look for each of them when it wakes.
func TestWokenCoordinatorDropsAbandonedParticipants(t *testing.T) {
	h := startHotShop(t)
	h.awaitWholeDeferring()
	const orders = 60
	var open []pgx.Tx
	for range orders {
		tx := h.begin()
		require.NoError(t, tx.QueryRow(t.Context(), order, 0).Scan(new(int64)))
		_, err := tx.Exec(t.Context(), guarded, 1, 0)
		require.NoError(t, err)
		open = append(open, tx)
	}
	coordinator := h.Config.Coordinators[0]
	redone := func() int { return h.Metric(coordinator.Name, `cleave_hot_batches_redone_total`) }
	batches := func() int { return h.Metric(coordinator.Name, `cleave_hot_batch_parts_count`) }
	redoneBefore, batchesBefore := redone(), batches()
	h.Pause(coordinator.Name)
	var clients sync.WaitGroup
	for _, tx := range open {
		clients.Go(func() { _ = tx.Commit(t.Context()) })
	}
	clients.Wait()
	h.Resume(coordinator.Name)
	require.Eventually(t, func() bool { return batches() > batchesBefore+100 }, time.Minute, 20*time.Millisecond)
	require.Less(t, redone()-redoneBefore, orders/2)
}
