package clients

import (
	"encoding/json"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
)

var pastOrders = flag.Int("past-orders", 1_500_000, "how many orders Vendure has had before the split")

var vendureGroups = map[string]string{
	"orders": `"order",order_line,shipping_line,surcharge,order_modification,order_line_reference,fulfillment,` +
		`order_channels_channel,order_promotions_promotion,order_fulfillments_fulfillment`,
	"stock":    "stock_level,stock_movement,stock_location,stock_location_channels_channel",
	"payments": "payment,refund",
}

var vendureStages = []stage{
	{"split", []string{
		"move payments --to payments", "flip payments", "move orders --to orders", "flip orders", "move stock --to stock", "flip stock",
	}},
	{"reversed", []string{"reverse orders", "flip orders"}},
	{"finished", []string{"finish payments", "finish orders", "finish stock"}},
}

// It judges the 2 s promise, so it does not run beside the other tests.
func TestVendure(t *testing.T) {
	slow(t)
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "orders", "stock", "payments"}})
	run(t, c.DSN(0), "node", "vendure/shop.js", "setup")
	psql(t, c.StoreDSN("shared"), "--set", fmt.Sprint("past=", *pastOrders), "--file", "vendure/past.sql")
	for name, tables := range vendureGroups {
		c.Run("group", "create", name, "--owner", "team", "--tables", tables)
	}
	out := underLoad(t, c, vendureStages, `SELECT max(id)::text FROM history_entry`, "node", "vendure/shop.js", "shop", "4")

	var summary struct{ Orders, LongestWaitMs float64 }
	require.NoError(t, json.Unmarshal([]byte(out[strings.LastIndex(out, "{"):]), &summary), out)
	t.Log(out)
	assert.NotContains(t, out, "error")
	assert.Less(t, summary.LongestWaitMs, 2000.0)

	// Each order has three units, which are allocated when it is paid for.
	var placed, paid, allocated float64
	require.NoError(t, c.Connect(0).QueryRow(t.Context(), `
		SELECT (SELECT count(*) FROM "order" WHERE id > $1 AND state = 'PaymentSettled'),
			(SELECT count(*) FROM payment p JOIN "order" o ON o.id = p."orderId" WHERE o.id > $1 AND p.amount = o."subTotalWithTax" + o."shippingWithTax"),
			(SELECT sum(m.quantity) FROM stock_movement m JOIN order_line l ON l.id = m."orderLineId" WHERE l."orderId" > $1)`,
		*pastOrders+9).Scan(&placed, &paid, &allocated))
	assert.Equal(t, []float64{summary.Orders, summary.Orders, 3 * summary.Orders}, []float64{placed, paid, allocated})
}
