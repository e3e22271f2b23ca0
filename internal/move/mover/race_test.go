package mover_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/move/mover"
	"cleave/internal/store/fence"
	"cleave/internal/testkit/clustertest"
)

// racer is one of two groups with a foreign key between them.
type racer struct {
	*cluster
	client *mover.Client
	name   string
}

// state is what an operation needs of its group.
type state int

const (
	atRest state = iota
	following
	flipped
)

type operation struct {
	name  string
	needs state
	run   func(racer, context.Context) error
}

var operations = []operation{
	{"move", atRest, racer.move},
	{"flip", following, func(r racer, ctx context.Context) error { return r.turn(ctx, false) }},
	{"abort", following, func(r racer, ctx context.Context) error { _, err := r.client.Abort(ctx, r.name); return err }},
	{"verify", following, racer.verify},
	{"reverse", flipped, func(r racer, ctx context.Context) error { return r.turn(ctx, true) }},
	{"finish", flipped, func(r racer, ctx context.Context) error {
		_, err := r.client.Finish(ctx, r.name, func(mover.Job) error { return nil })
		return err
	}},
}

func (r racer) status() mover.GroupStatus {
	groups, err := mover.Groups(r.t.Context(), r.stores, r.control)
	assert.NoError(r.t, err)
	for _, g := range groups {
		if g.Name == r.name {
			return g
		}
	}
	return mover.GroupStatus{}
}

func (r racer) move(ctx context.Context) error {
	_, err := r.client.Move(ctx, r.name, map[string]string{"shared": "orders", "orders": "shared"}[r.status().Store], 0)
	return err
}

func (r racer) turn(ctx context.Context, reverse bool) error {
	_, err := r.client.Flip(ctx, r.name, mover.FlipOptions{Reverse: reverse})
	return err
}

func (r racer) verify(ctx context.Context) error {
	verdict, err := r.client.Verify(ctx, r.name, false)
	if err != nil {
		return err
	}
	assert.NoError(r.t, verdict.Err(r.name))
	return nil
}

// reach takes the group to a state by the shortest way, once any race has played out.
func (r racer) reach(ctx context.Context, want state) error {
	phases := map[string]state{"declared": atRest, "finished": atRest, "following": following, "verifying": following, "flipped": flipped}
	ways := map[[2]state]int{
		{atRest, following}: 0, {atRest, flipped}: 0, {following, flipped}: 1, {following, atRest}: 2, {flipped, following}: 4, {flipped, atRest}: 5,
	}
	for ctx.Err() == nil {
		switch now, settled := phases[r.status().Phase]; {
		case !settled:
			time.Sleep(20 * time.Millisecond)
		case now == want:
			return nil
		default:
			if err := operations[ways[[2]state{now, want}]].run(r, ctx); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// together starts functions within some milliseconds of each other, and returns their errors.
func together(round int, fs ...func() error) []error {
	errs := make([]error, len(fs))
	var running sync.WaitGroup
	for i, f := range fs {
		running.Go(func() {
			time.Sleep(time.Duration(i*(round%4)) * 7 * time.Millisecond)
			errs[i] = f()
		})
	}
	running.Wait()
	return errs
}

// migrate changes both groups' tables, and a third, until ctx ends. No change may fail.
func (c *cluster) migrate(ctx context.Context, conn *pgx.Conn) {
	for i := 0; ctx.Err() == nil; i++ {
		for _, sql := range []string{
			`ALTER TABLE orders ADD extra int DEFAULT %d`, `ALTER TABLE unrelated ALTER n SET DEFAULT %d`, `GRANT SELECT ON customers TO PUBLIC -- %d`,
			`ALTER TABLE customers ALTER id SET DEFAULT %d`, `ALTER TABLE orders DROP extra -- %d`,
		} {
			if _, err := conn.Exec(c.t.Context(), fmt.Sprintf(sql, i)); err != nil {
				c.t.Errorf("%s: %v", sql, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// Each pair of operations runs at once on two groups, and then on one, where either may lose. DDL and orders go on throughout.
func TestEveryPairOfOperationsAtOnce(t *testing.T) {
	c := start(t, clustertest.Options{})
	c.exec(c.Connect(0), `CREATE TABLE unrelated (n int)`)
	c.Run("group", "create", "people", "--owner", "accounts", "--tables", "customers")
	client := &mover.Client{Stores: c.stores, Control: c.control, Show: func(mover.Job, mover.Progress) {}}
	a, b := racer{c, client, "orders"}, racer{c, client, "people"}
	l, conn := c.load(), c.Connect(0)
	migrating, stop := context.WithCancel(t.Context())
	var migrations sync.WaitGroup
	defer migrations.Wait()
	defer stop()
	migrator := c.Connect(1)
	migrations.Go(func() { c.migrate(migrating, migrator) })

	round := 0
	race := func(x, y operation, other racer) {
		what := fmt.Sprintf("%s %s beside %s %s", x.name, a.name, y.name, other.name)
		ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
		defer cancel()
		round++
		ready := []func() error{func() error { return a.reach(ctx, x.needs) }}
		if other.name != a.name {
			ready = append(ready, func() error { return other.reach(ctx, y.needs) })
		}
		for _, err := range together(0, ready...) {
			require.NoError(t, err, "before %s", what)
		}
		errs := together(round, func() error { return x.run(a, ctx) }, func() error { return y.run(other, ctx) })
		require.NoError(t, ctx.Err(), what)
		if other.name != a.name || errs[0] != nil && errs[1] != nil {
			require.Equal(t, []error{nil, nil}, errs, what)
		}
		c.exec(conn, `UPDATE customers SET id = id`)
		_, err := conn.Exec(ctx, `INSERT INTO orders (customer) VALUES (404)`)
		require.ErrorContains(t, err, "23503", what)
		_, err = conn.Exec(ctx, `DELETE FROM customers`)
		require.ErrorContains(t, err, "23503", what)
	}
	for i, x := range operations {
		for _, y := range operations[i:] {
			race(x, y, b)
			race(x, y, a)
		}
	}
	stop()
	migrations.Wait()
	for _, r := range []racer{a, b} {
		require.NoError(t, r.reach(t.Context(), atRest))
		if r.status().Store != "shared" {
			require.NoError(t, r.reach(t.Context(), flipped))
			require.NoError(t, r.reach(t.Context(), atRest))
		}
	}
	require.NoError(t, l.end())
	require.Zero(t, c.number(c.direct("shared"), leftovers))
	require.Zero(t, c.number(c.relay("orders"), `SELECT (SELECT count(*) FROM orders) + count(*) FROM pg_proc WHERE proname ~ '^(key|capture)_\d'`))
}

// slowWriters starts a transaction every 400 ms that writes both ends of the key and stays open for 1.5 s. It returns a function
// that stops them, and gives the number committed and the errors.
func (c *cluster) slowWriters() (stop func() (int, []error)) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	var mu sync.Mutex
	var committed int
	var errs []error
	for i := range 4 {
		conn := c.Connect(i % 2)
		writers.Go(func() {
			for time.Sleep(time.Duration(i) * 400 * time.Millisecond); ctx.Err() == nil; {
				err := pgx.BeginFunc(c.t.Context(), conn, func(tx pgx.Tx) error {
					_, err := tx.Exec(c.t.Context(), `INSERT INTO orders (customer) VALUES (NULL); UPDATE customers SET id = id WHERE false`)
					time.Sleep(1500 * time.Millisecond)
					return err
				})
				mu.Lock()
				if errs = append(errs, err); err == nil {
					committed, errs = committed+1, errs[:len(errs)-1]
				}
				mu.Unlock()
				if err != nil { // or all would begin and end together from now on
					time.Sleep(time.Duration(i) * 400 * time.Millisecond)
				}
			}
		})
	}
	c.t.Cleanup(func() { cancel(); writers.Wait() })
	return func() (int, []error) { cancel(); writers.Wait(); return committed, errs }
}

func TestAGroupThatIsNeverWithoutASlowWriterMoves(t *testing.T) {
	c := start(t, clustertest.Options{})
	l, stop := c.load(), c.slowWriters()
	for _, command := range []string{"move orders --to orders", "flip orders --evict", "reverse orders --evict", "abort orders"} {
		c.Run(strings.Fields(command)...)
	}
	committed, errs := stop()
	require.NotEmpty(t, errs)
	for _, err := range errs {
		require.ErrorContains(t, err, "kept group orders from changing stores (SQLSTATE 40001)")
	}
	require.EqualValues(t, committed, c.number(c.Connect(0), `SELECT count(*) FROM orders WHERE customer IS NULL`))
	require.NoError(t, l.end())
	require.Zero(t, c.number(c.direct("shared"), leftovers))
}

func TestAMoveThatCannotSucceedSaysWhyAndAnAbortEnds(t *testing.T) {
	c := start(t, clustertest.Options{})
	conn := c.Connect(0)
	limit := func(n int) {
		c.exec(conn, fmt.Sprintf(`CREATE OR REPLACE FUNCTION allowed(n bigint) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN n < %d`, n))
	}
	limit(10)
	c.exec(conn, `ALTER TABLE order_totals ADD CONSTRAINT modest CHECK (allowed(n)); UPDATE order_totals SET n = 5`)
	limit(1)
	c.refuses(`copy public.order_totals: ERROR: new row for relation "order_totals" violates check constraint "modest"`, "move", "orders", "--to", "orders")
	c.awaitPhase("declared", "shared")

	limit(10)
	c.Run("move", "orders", "--to", "orders")
	c.Run("pause", "orders")
	c.exec(conn, `CREATE INDEX ON order_totals (allowed(n))`)
	c.exec(conn, `UPDATE order_totals SET n = 6`)
	c.exec(conn, `CREATE OR REPLACE FUNCTION allowed(n bigint) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN 1 / (n - 6) < 1`)
	c.Run("resume", "orders")
	c.refuses(`division by zero`, "flip", "orders")
	require.Contains(t, c.Run("status"), "the move of group orders has stopped")
	limit(10)
	c.await("the cure", func(s mover.GroupStatus) bool { return s.Fault == "" })
	c.Run("verify", "orders")

	stuck := c.Connect(1)
	c.exec(stuck, `SET application_name = forgotten; BEGIN; UPDATE order_totals SET n = 7`)
	require.Contains(t, c.Run("abort", "orders"), `"forgotten"`)
	moved := c.background("move", "orders", "--to", "orders")
	c.awaitPhase("preparing", "shared")
	c.exec(stuck, `INSERT INTO order_totals VALUES (9, 1); COMMIT`)
	require.NoError(t, moved())
	c.Run("flip", "orders")
	require.EqualValues(t, 29, c.number(conn, `SELECT sum(n)::bigint FROM order_totals`))
}

// A statement has found one group's store, and waits at another's door while the first flips away.
func TestAFlipBehindAWaitingStatementIsNoError(t *testing.T) {
	c := start(t, clustertest.Options{Edit: func(c *config.Cluster) { c.Movers = c.Movers[:1] }})
	c.Run("group", "create", "people", "--owner", "accounts", "--tables", "customers")
	c.Run("move", "orders", "--to", "orders")
	c.Run("move", "people", "--to", "orders")
	source, conns := c.relay("shared"), []*pgx.Conn{c.Connect(0), c.Connect(0)}
	trap := c.Arm("flip/measure", clustertest.Pause)
	flipped := c.background("flip", "people")
	resume := c.Dev.Aim(trap.Wait())
	_, err := fence.Hold(t.Context(), source, 1, 1, "orders") // routers undo it after half a second
	require.NoError(t, err)
	time.Sleep(50 * time.Millisecond)
	read := func(conn *pgx.Conn, a, b string) func() error {
		return func() error {
			_, err := conn.Exec(t.Context(), `SELECT (SELECT count(*) FROM `+a+`), (SELECT count(*) FROM `+b+`)`)
			return err
		}
	}
	errs := together(3, read(conns[0], "customers", "orders"), read(conns[1], "orders", "customers"), func() error {
		resume(syscall.SIGCONT)
		return flipped()
	})
	require.Equal(t, []error{nil, nil, nil}, errs)
}
