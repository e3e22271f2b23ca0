package mover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
)

// One transaction is always open that has written a child and removed a parent. Whatever stage it began at, a transaction of the
// present stage must wait for it, and any other write must not.
func TestAKeyHoldsAtEveryStageOfItsHandOver(t *testing.T) {
	c := start(t, clustertest.Options{})
	late, source := c.Connect(0), c.relay("shared")
	open := []*pgx.Conn{c.Connect(0), c.Connect(1)}
	c.exec(late, `INSERT INTO customers SELECT generate_series(2, 9000); SET lock_timeout = '150ms'`)
	stage := func() int64 { return c.number(source, `SELECT coalesce(max(stage), 0)::bigint FROM cleave.stand_ins`) }
	kept := 0
	for _, command := range [][]string{{"move", "orders", "--to", "orders"}, {"abort", "orders"}} {
		ended := make(chan error, 1)
		go func() { _, err := c.Try(command...); ended <- err }()
		var stages []int64
		for len(ended) == 0 {
			kept += 2
			began, removed := stage(), kept+1
			c.exec(open[0], fmt.Sprintf(`BEGIN; INSERT INTO orders (customer) VALUES (%d); DELETE FROM customers WHERE id = %d`, kept, removed))
			c.exec(open[1], `COMMIT`)
			slices.Reverse(open)
			time.Sleep(300 * time.Millisecond)
			now := stage()
			for _, sql := range []string{fmt.Sprint(`DELETE FROM customers WHERE id = `, kept), fmt.Sprintf(`INSERT INTO orders (customer) VALUES (%d)`, removed)} {
				_, err := late.Exec(t.Context(), sql)
				require.Equal(t, "55P03", sqlstate.Of(err), "from stage %d to %d: %s: %v", began, now, sql, err)
			}
			c.exec(late, `INSERT INTO orders (customer) VALUES (1); UPDATE customers SET id = -id WHERE abs(id) = 9000`)
			stages = append(stages, now, stage())
		}
		require.NoError(t, <-ended)
		require.Subset(t, stages, []int64{2, 3}, command[0])
	}
}

// One transaction is always open that takes rows of a partitioned parent to other partitions, before and after each change of stage.
func TestAPartitionedParentsKeyIsHandedOverBesideItsWriters(t *testing.T) {
	c := start(t, clustertest.Options{})
	conn, source := c.Connect(0), c.relay("shared")
	c.exec(conn, `CREATE TABLE sites (id int PRIMARY KEY, writer int) PARTITION BY HASH (id);
		CREATE TABLE sites_0 PARTITION OF sites FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE sites_1 PARTITION OF sites FOR VALUES WITH (MODULUS 2, REMAINDER 1) PARTITION BY LIST (id);
		CREATE TABLE sites_rest PARTITION OF sites_1 DEFAULT;
		INSERT INTO sites SELECT n * 10000, n % 2 FROM generate_series(1, 8) n;
		ALTER TABLE orders ADD site int REFERENCES sites ON UPDATE CASCADE; INSERT INTO orders (site) SELECT id FROM sites`)
	const shift, followed = `UPDATE sites SET id = id + 1 WHERE writer = %d`, `SELECT count(DISTINCT site) FROM orders JOIN sites ON sites.id = site`
	open, turn := []*pgx.Conn{c.Connect(0), c.Connect(1)}, 0
	for _, command := range [][]string{{"move", "orders", "--to", "orders"}, {"abort", "orders"}, {"move", "orders", "--to", "orders"}} {
		ended := make(chan error, 1)
		go func() { _, err := c.Try(command...); ended <- err }()
		for len(ended) == 0 {
			turn = 1 - turn
			c.exec(open[turn], `BEGIN; `+fmt.Sprintf(shift, turn))
			c.exec(open[1-turn], `COMMIT`)
			time.Sleep(300 * time.Millisecond)
			c.exec(open[turn], fmt.Sprintf(shift, turn))
			require.EqualValues(t, 8, c.number(conn, followed))
		}
		c.exec(open[turn], `COMMIT`)
		require.NoError(t, <-ended)
	}

	// No test can hit the instant between a statement's two readings, so this gives them what they would find.
	for _, stages := range [][2]int{{2, 3}, {3, 2}, {3, 3}} {
		c.exec(source, fmt.Sprintf(`SELECT cleave.switch_triggers(ARRAY[oid], CASE WHEN tgname ~ '(begun|ended)_at_%d|row_at_%d' THEN 'O' ELSE 'D' END::"char")
			FROM pg_trigger WHERE tgname ~ '_at_[23]$'`, stages[0], stages[1]))
		_, err := conn.Exec(t.Context(), fmt.Sprintf(shift, 0))
		require.Equal(t, stages[0] != stages[1], sqlstate.Of(err) == sqlstate.Retry, "%v: %v", stages, err)
		require.EqualValues(t, 8, c.number(conn, followed))
	}
}
