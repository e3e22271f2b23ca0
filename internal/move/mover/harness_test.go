package mover_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/control"
	"cleave/internal/move/mover"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

const schema = `
	CREATE TABLE customers (id int PRIMARY KEY);
	CREATE SEQUENCE tickets;
	CREATE TABLE orders (id bigserial PRIMARY KEY, customer int REFERENCES customers, ticket bigint UNIQUE DEFAULT nextval('tickets'));
	CREATE TABLE order_totals (writer int PRIMARY KEY, n bigint NOT NULL);
	INSERT INTO customers VALUES (1);
	INSERT INTO order_totals SELECT generate_series(0, 3), 0`

// cluster has the group "orders", declared and not yet moved.
type cluster struct {
	*clustertest.Cluster
	t       testing.TB
	stores  *store.Set
	control *control.Client
}

func start(t *testing.T, o clustertest.Options) *cluster {
	t.Helper()
	t.Parallel()
	return newCluster(t, o)
}

func newCluster(t testing.TB, o clustertest.Options) *cluster {
	t.Helper()
	o.Routers = 2
	c := &cluster{Cluster: clustertest.Start(t, o), t: t}
	var err error
	c.stores, err = store.Open(c.Config, nil)
	require.NoError(t, err)
	t.Cleanup(c.stores.Close)
	c.control, err = control.Open(c.Config)
	require.NoError(t, err)
	t.Cleanup(c.control.Close)
	c.exec(c.Connect(0), schema)
	c.Run("group", "create", "orders", "--owner", "checkout", "--tables", "order*")
	return c
}

func (c *cluster) exec(db store.Execer, sql string) {
	c.t.Helper()
	_, err := db.Exec(c.t.Context(), sql)
	require.NoError(c.t, err, sql)
}

func (c *cluster) number(conn *pgx.Conn, sql string) (n int64) {
	c.t.Helper()
	require.NoError(c.t, conn.QueryRow(c.t.Context(), sql).Scan(&n), sql)
	return n
}

// direct connects to a store as an application that bypasses the routers.
func (c *cluster) direct(name string) *pgx.Conn { return pgtest.Connect(c.t, c.StoreDSN(name)) }

// bypass runs one statement directly in a store, hangs up, and returns the error's SQLSTATE if there is one.
func (c *cluster) bypass(name, sql string) string {
	conn := c.direct(name)
	_, err := conn.Exec(c.t.Context(), sql)
	require.NoError(c.t, conn.Close(c.t.Context()))
	return sqlstate.Of(err)
}

// relay connects to a store with the right to read and write its placeholders.
func (c *cluster) relay(name string) *pgx.Conn {
	return pgtest.Connect(c.t, store.NodeURL(c.Config, c.Primary(name).Postgres)+"&application_name=cleave&cleave.relay=on&session_replication_role=replica")
}

func (c *cluster) refuses(reason string, args ...string) {
	c.t.Helper()
	_, err := c.Try(args...)
	require.ErrorContains(c.t, err, reason)
}

// background starts a command, and returns a function that waits for its error.
func (c *cluster) background(args ...string) func() error {
	result := make(chan error, 1)
	go func() { _, err := c.Try(args...); result <- err }()
	return func() error { return <-result }
}

func (c *cluster) await(what string, ready func(mover.GroupStatus) bool) (s mover.GroupStatus) {
	c.t.Helper()
	for deadline := time.Now().Add(clustertest.Timeout); ; time.Sleep(20 * time.Millisecond) {
		if groups, err := mover.Groups(c.t.Context(), c.stores, c.control); err == nil {
			if s = groups[0]; ready(s) {
				return s
			}
		}
		require.True(c.t, time.Now().Before(deadline), "waiting for %s: %+v", what, s)
	}
}

func (c *cluster) awaitPhase(phase, in string) mover.GroupStatus {
	c.t.Helper()
	return c.await(phase+" in "+in, func(s mover.GroupStatus) bool { return s.Phase == phase && s.Store == in })
}

func (c *cluster) movers() []string { return c.Dev.Names(config.RoleMover) }

// load is four clients that place orders and read each back through the other router.
type load struct {
	c      *cluster
	placed atomic.Int64
	stop   context.CancelFunc
	done   sync.WaitGroup

	mu      sync.Mutex
	acked   []int64
	errs    []error
	wrong   []error
	slowest time.Duration

	lastPlaced [4]time.Time  // by each client
	longestGap time.Duration // between one client's orders
}

func (c *cluster) load() *load {
	ctx, stop := context.WithCancel(c.t.Context())
	l := &load{c: c, stop: stop}
	for writer := range 4 {
		conn, other := c.Connect(writer%2), c.Connect(1-writer%2)
		l.done.Go(func() {
			for ctx.Err() == nil {
				l.order(conn, other, writer)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	c.t.Cleanup(func() { stop(); l.done.Wait() })
	l.flows()
	return l
}

func (l *load) order(conn, other *pgx.Conn, writer int) {
	ctx, began := l.c.t.Context(), time.Now()
	var id int64
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := tx.QueryRow(ctx, `INSERT INTO orders (customer) VALUES (1) RETURNING id`).Scan(&id); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, `UPDATE order_totals SET n = n + 1 WHERE writer = $1`, writer)
		return err
	})
	took, placed, found := time.Since(began), err == nil, true
	if placed {
		l.placed.Add(1)
		err = other.QueryRow(ctx, `SELECT EXISTS (SELECT FROM orders WHERE id = $1)`, id).Scan(&found)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.slowest = max(l.slowest, took)
	if placed {
		l.acked = append(l.acked, id)
		if last := l.lastPlaced[writer]; !last.IsZero() {
			l.longestGap = max(l.longestGap, began.Add(took).Sub(last))
		}
		l.lastPlaced[writer] = began.Add(took)
	}
	if err != nil {
		l.errs = append(l.errs, err)
	}
	if !found {
		l.wrong = append(l.wrong, fmt.Errorf("order %d was not found after its commit", id))
	}
}

// takeLongestGap returns the longest gap since the last call, also if it has not ended.
func (l *load) takeLongestGap() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	gap := max(l.longestGap, time.Since(slices.MinFunc(l.lastPlaced[:], time.Time.Compare)))
	l.longestGap = 0
	return gap
}

// flows returns once more orders have been placed.
func (l *load) flows() {
	l.c.t.Helper()
	enough := l.placed.Load() + 12
	require.Eventually(l.c.t, func() bool { return l.placed.Load() >= enough }, clustertest.Timeout, 5*time.Millisecond)
}

// end stops the load and checks the data against what the clients were told. It returns the errors that they saw.
func (l *load) end() error {
	t := l.c.t
	t.Helper()
	l.flows()
	l.stop()
	l.done.Wait()
	t.Logf("%d orders, %d errors, the slowest in %v", len(l.acked), len(l.errs), l.slowest)
	require.NoError(t, l.judge())
	return errors.Join(l.errs[:min(len(l.errs), 5)]...)
}

func (l *load) judge() error {
	conn := l.c.Connect(0)
	rows, _ := conn.Query(l.c.t.Context(), `SELECT id FROM orders WHERE customer = 1 ORDER BY id`)
	stored, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	require.NoError(l.c.t, err)
	wrong := l.wrong
	slices.Sort(l.acked)
	for i, id := range l.acked {
		if _, found := slices.BinarySearch(stored, id); !found || i > 0 && l.acked[i-1] == id {
			wrong = append(wrong, fmt.Errorf("acknowledged order %d is lost, or its id was given twice", id))
		}
	}
	if total := l.c.number(conn, `SELECT sum(n)::bigint FROM order_totals`); total != int64(len(stored)) || len(stored) > len(l.acked)+len(l.errs) {
		wrong = append(wrong, fmt.Errorf("%d orders are stored, %d counted and %d acknowledged", len(stored), total, len(l.acked)))
	}
	return errors.Join(wrong...)
}
