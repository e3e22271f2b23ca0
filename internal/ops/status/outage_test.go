package status_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/ops/status"
	"cleave/internal/testkit/clustertest"
)

func TestOutagesAreNamedAndNoFlipIsBlamed(t *testing.T) {
	ctx := t.Context()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, AllControl: true})
	_, err := c.Connect(0).Exec(ctx, `CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE people (id int PRIMARY KEY)`)
	require.NoError(t, err)
	c.Run("group", "create", "sales", "--owner", "checkout", "--tables", "orders")
	c.Run("move", "sales", "--to", "orders")
	c.Run("flip", "sales")
	await := func(is func(status.Status) bool) (s status.Status) {
		t.Helper()
		for deadline := time.Now().Add(clustertest.Timeout); ; time.Sleep(50 * time.Millisecond) {
			s = status.Status{}
			if c.RunJSON(&s, "status"); len(s.Groups) > 0 && is(s) {
				return s
			}
			require.True(t, time.Now().Before(deadline), "%+v", s)
		}
	}

	t.Log("transactions go on after their store's failover")
	next := []string{`COMMIT`, `INSERT INTO orders VALUES (-1)`, `SELECT FROM orders`, `SELECT FROM orders JOIN people USING (id)`, `INSERT INTO people VALUES (1); COMMIT`}
	var open []*pgx.Conn
	for i := range next {
		open = append(open, c.Connect(0))
		_, err := open[i].Exec(ctx, `BEGIN; INSERT INTO orders VALUES ($1)`, pgx.QueryExecModeSimpleProtocol, i)
		require.NoError(t, err)
	}
	old := c.Primary("orders")
	c.Stop(old.Name)
	other := c.Connect(0)
	require.Eventually(t, func() bool {
		_, err := other.Exec(ctx, `INSERT INTO orders VALUES (100) ON CONFLICT DO NOTHING`)
		return err == nil
	}, clustertest.Timeout, 50*time.Millisecond)
	for i, sql := range next {
		_, err := open[i].Exec(ctx, sql)
		require.Error(t, err, sql)
	}
	s := await(func(s status.Status) bool { return s.Groups[0].Phase == "flipped" && len(s.Errors) >= len(next)-1 })
	for _, e := range s.Errors {
		require.Empty(t, e.SinceFlipOf, "%+v", e)
		require.Contains(t, e.Outage, "orders", "%+v", e)
	}

	t.Log("most control members are down")
	c.Kill("control-2")
	c.Kill("control-3")
	s = await(func(s status.Status) bool {
		return strings.Contains(s.Groups[0].Detail, "waits for the control members")
	})
	said := strings.Join(slices.Concat(s.Problems, s.Warnings), "\n")
	require.Contains(t, said, "traffic goes on, and moves wait")
	require.NotContains(t, said, "job is lost")

	t.Log("the store with the copy is down")
	c.Kill("shared-1")
	c.Kill("shared-2")
	s = await(func(s status.Status) bool {
		return strings.HasPrefix(s.Groups[0].Detail, "its copy waits for store shared")
	})
	require.Contains(t, s.Groups[0].Detail, "writes fail if a foreign key")
	require.NotContains(t, strings.Join(s.Problems, "\n"), "traffic goes on")
}
