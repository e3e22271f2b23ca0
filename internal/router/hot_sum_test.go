package router_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/sqlstate"
)

// countUp has clients add to each of the keys' counters until 1,000 updates were deferred, and returns how often they did.
func countUp(t *testing.T, c *compared, keys ...[2]string) []atomic.Int64 {
	counts := make([]atomic.Int64, len(keys))
	var clients errgroup.Group
	for i := range 12 {
		conn, key := c.Connect(0), keys[i%len(keys)]
		clients.Go(func() error {
			for c.Metric("router-1", `cleave_hot_deferred_total\{table="public.b"\}`) < 1000 {
				err := pgx.BeginFunc(t.Context(), conn, func(tx pgx.Tx) error {
					_, err := tx.Exec(t.Context(), `UPDATE b SET n = n + 1 WHERE shop = $1 AND item = $2`, key[0], key[1])
					return err
				})
				if err == nil {
					counts[i%len(keys)].Add(1)
				} else if sqlstate.Of(err) != sqlstate.Retry {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	return counts
}

func TestSummedUpdatesKeepToTheirOwnRows(t *testing.T) {
	c := compare(t, forEach(`CREATE TABLE @ (shop text, item text, n int DEFAULT 0, PRIMARY KEY (shop, item)); CREATE TABLE @_log (id int);`)+
		`INSERT INTO b VALUES ('New', 'York pizza'), ('New York', 'pizza')`)
	counts := countUp(t, c, [2]string{"New", "York pizza"}, [2]string{"New York", "pizza"})
	var got string
	require.NoError(t, c.routed.QueryRow(t.Context(), `SELECT string_agg(n::text, ' ' ORDER BY shop) FROM b`).Scan(&got))
	require.Equal(t, fmt.Sprint(counts[0].Load(), counts[1].Load()), got)
}
