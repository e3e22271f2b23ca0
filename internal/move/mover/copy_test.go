package mover_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/testkit/clustertest"
)

// The mover is paused with work in hand, and wakes to find that store's primary gone.
func TestACopyOutlastsEitherStoresPrimary(t *testing.T) {
	for _, lost := range []string{"shared", "orders"} {
		t.Run(lost, func(t *testing.T) {
			c := start(t, clustertest.Options{Nodes: 3, Edit: func(c *config.Cluster) { c.Movers = c.Movers[:1] }})
			c.exec(c.Connect(0), `INSERT INTO orders (ticket) SELECT -i FROM generate_series(1, 100000) i`)
			l := c.load()
			for _, point := range []string{"backfill/chunk-read", "backfill/indexed", "relay/applied"} {
				trap := c.Arm(point, clustertest.Pause)
				moved := c.background("move", "orders", "--to", "orders")
				paused := trap.Wait()
				c.Kill(c.Primary(lost).Name)
				l.flows()
				c.Resume(paused)
				require.NoError(t, moved())
				c.Heal()
				c.Run("flip", "orders")
				require.EqualValues(t, 100000, c.number(c.Connect(0), `SELECT count(*) FROM orders WHERE ticket < 0`))
				c.Run("verify", "orders")
				c.Run("reverse", "orders")
				c.Run("abort", "orders")
			}
			_ = l.end() // a transaction that was open on the lost primary fails
		})
	}
}
