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
