package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

const upgradedSchema = `
	CREATE TABLE customers (id int PRIMARY KEY, bought int NOT NULL DEFAULT 0);
	CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0);
	CREATE TABLE orders (id serial PRIMARY KEY, customer int NOT NULL REFERENCES customers, product int NOT NULL);
	CREATE INDEX ON orders (customer);
	CREATE TABLE invoices (order_id int PRIMARY KEY REFERENCES orders ON DELETE CASCADE);
	CREATE TABLE visits (customer int PRIMARY KEY, n int NOT NULL DEFAULT 0);
	CREATE VIEW billed AS SELECT customer FROM orders JOIN invoices ON order_id = id;
	INSERT INTO customers SELECT generate_series(0, 99);
	INSERT INTO visits SELECT id FROM customers;
	INSERT INTO stock VALUES (0), (1)`

// upgradeBuyer is one customer, who alone changes its rows, and so knows what every read must give.
type upgradeBuyer struct {
	id    int
	conn  *pgx.Conn
	spare string // where it reconnects

	bought                      atomic.Int64
	visits, reconnects, retries int
	longest                     time.Duration
}

// transact runs work until it commits. The connection may end only at BEGIN.
func (b *upgradeBuyer) transact(ctx context.Context, work func(pgx.Tx) error) error {
	began := time.Now()
	defer func() { b.longest = max(b.longest, time.Since(began)) }()
	for {
		tx, err := b.conn.Begin(ctx)
		if err != nil {
			b.reconnects++
			if b.conn, err = pgx.Connect(ctx, b.spare); err != nil {
				return err
			}
			continue
		}
		if err = work(tx); err == nil {
			err = tx.Commit(ctx)
		}
		if _ = tx.Rollback(ctx); sqlstate.Of(err) != sqlstate.Retry {
			return err
		}
		b.retries++
	}
}

func (b *upgradeBuyer) round(ctx context.Context) error {
	product := rand.IntN(2)
	err := b.transact(ctx, func(tx pgx.Tx) error {
		var order int
		err := tx.QueryRow(ctx, `INSERT INTO orders (customer, product) VALUES ($1, $2) RETURNING id`, b.id, product).Scan(&order)
		for _, write := range []struct {
			sql string
			key int
		}{{`UPDATE stock SET sold = sold + 1 WHERE id = $1`, product}, {`INSERT INTO invoices VALUES ($1)`, order}, {`UPDATE customers SET bought = bought + 1 WHERE id = $1`, b.id}} {
			if err == nil {
				_, err = tx.Exec(ctx, write.sql, write.key)
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("buy: %w", err)
	}
	bought := b.bought.Add(1)
	err = b.transact(ctx, func(tx pgx.Tx) error {
		var visits int
		var billed, recorded, unmatched int64
		err := tx.QueryRow(ctx, `SELECT (SELECT count(*) FROM billed WHERE customer = $1), (SELECT bought FROM customers WHERE id = $1),
			(SELECT sum(sold) FROM stock) - (SELECT sum(bought) FROM customers)`, b.id).Scan(&billed, &recorded, &unmatched)
		if err == nil {
			err = tx.QueryRow(ctx, `UPDATE visits SET n = n + 1 WHERE customer = $1 RETURNING n`, b.id).Scan(&visits)
		}
		if err == nil && (billed != bought || recorded != bought || unmatched != 0 || visits != b.visits+1) {
			err = fmt.Errorf("after %d orders and %d visits: %d billed, %d recorded, %d visits, and %d units without a buyer", bought, b.visits, billed, recorded, visits-1, unmatched)
		}
		return err
	})
	b.visits++
	return err
}

// Orders is reversible and billing is following, each with half of 420 tables.
func TestAnUpgradeOfFormatCutsNobodyOff(t *testing.T) {
	stores := []string{"shared", "orders", "billing"}
	c := clustertest.StartWith(t, clustertest.BuildRelease(t, clustertest.ReleaseOfFormat11)(), stores, 3)
	admin := c.Connect(0)
	mustExec(t, admin, upgradedSchema)
	groups := map[string][]string{"orders": {"orders", "stock"}, "billing": {"invoices", "visits"}}
	var filler strings.Builder
	for i := range 415 {
		group, table := stores[1+i%2], fmt.Sprint("t", i)
		groups[group] = append(groups[group], table)
		fmt.Fprintf(&filler, `CREATE TABLE %s (id int PRIMARY KEY, customer int%s);`, table, map[bool]string{true: " REFERENCES customers"}[i < 10])
	}
	mustExec(t, admin, filler.String())
	for _, group := range stores[1:] {
		c.Run("group", "create", group, "--owner", "team", "--tables", strings.Join(groups[group], ","))
	}
	var moves errgroup.Group
	moves.Go(func() error {
		_, err := c.Try("move", "billing", "--to", "billing")
		return err
	})
	c.Run("move", "orders", "--to", "orders")
	c.Run("flip", "orders")
	require.NoError(t, moves.Wait())
	c.Stop("router-3") // the spare

	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	buyers := make([]*upgradeBuyer, 8)
	for i := range buyers {
		b := &upgradeBuyer{id: i, conn: c.Connect(i % 2), spare: c.DSN(2)}
		buyers[i] = b
		load.Go(func() {
			defer func() { _ = b.conn.Close(context.Background()) }()
			for ctx.Err() == nil && assert.NoError(t, b.round(t.Context()), "buyer %d", i) {
			}
		})
	}
	total := func(sql string) (sum int) {
		for _, name := range stores {
			conn := pgtest.Connect(t, c.StoreDSN(name))
			var n int
			require.NoError(t, errors.Join(conn.QueryRow(ctx, sql).Scan(&n), conn.Close(ctx)))
			sum += n
		}
		return sum
	}
	await := func(sql string, sum int) {
		require.Eventually(t, func() bool { return t.Failed() || total(sql) == sum }, clustertest.Timeout, 250*time.Millisecond, sql)
	}
	began := time.Now()
	goOn := func(after string) {
		t.Logf("%.1f s: %s", time.Since(began).Seconds(), after)
		for _, b := range buyers {
			wanted := b.bought.Load() + 20
			require.Eventually(t, func() bool { return t.Failed() || b.bought.Load() >= wanted }, clustertest.Timeout, 10*time.Millisecond, "after %s", after)
		}
		require.False(t, t.Failed(), "after %s", after)
	}
	restart := func(names ...string) {
		for _, name := range names {
			c.Stop(name)
			require.NoError(t, c.Dev.Start(name))
		}
	}
	goOn("the start")

	c.Dev.Binary = clustertest.Binary(t)
	trap := c.Arm("upgrade/migrated", clustertest.Kill)
	restart("coordinator-2")
	trap.Wait()
	goOn("the upgrade has died with one store migrated")
	restart("coordinator-2")
	await(`SELECT count(to_regclass('cleave.upgrade'))`, 3)
	await(`SELECT count(*) FROM cleave.upgrade WHERE admitted`, 3)
	goOn("the stores are upgraded")
	const positions = `SELECT coalesce(sum(hashtext(applied::text)), 0) FROM cleave.streams`
	position := total(positions)
	goOn("the old movers have had their chance")
	require.Equal(t, position, total(positions), "an old mover has relayed")

	restart(append(c.Dev.Names(config.RoleMover), "router-3")...)
	require.Eventually(t, func() bool {
		conn, err := pgx.Connect(ctx, c.DSN(2))
		return err == nil && conn.Close(ctx) == nil
	}, clustertest.Timeout, 50*time.Millisecond)
	restart("router-1")
	goOn("routers of both formats serve")
	require.Eventually(t, func() bool { status, _ := c.Try("status"); return !strings.Contains(status, "older_movers") }, clustertest.Timeout, 250*time.Millisecond)
	c.Run("flip", "billing")
	goOn("a flip among them")
	require.Equal(t, 3, total(`SELECT count(*) FROM cleave.upgrade`))

	restart("router-2", "coordinator-1")
	goOn("all are new")
	await(`SELECT count(*) FROM cleave.upgrade`, 0)
	require.Equal(t, 3*store.Format, total(`SELECT format FROM cleave.meta`))
	goOn("the upgrade has ended")
	stop()
	load.Wait()

	var bought, billed int64
	for _, b := range buyers {
		t.Logf("buyer %d: %d orders, %d retries, and the longest transaction took %v", b.id, b.bought.Load(), b.retries, b.longest)
		bought += b.bought.Load()
		assert.Equal(t, 1, b.reconnects)
		assert.Less(t, b.longest, 2*time.Second)
	}
	c.Run("verify", "billing")
	c.Run("reverse", "orders")
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), `SELECT count(*) FROM billed`).Scan(&billed))
	require.Equal(t, bought, billed)
}
