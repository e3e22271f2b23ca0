package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/move/check"
	"cleave/internal/testkit/clustertest"
)

func TestTrafficIsPricedAndOneFindingCanBeWaived(t *testing.T) {
	c, conn := start(t)
	c.Run("group", "create", "clean", "--owner", "team", "--tables", "orders,lines")
	c.Run("move", "clean", "--to", "orders")
	exec(t, conn,
		`CREATE FUNCTION idle(q text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; RETURN 1; END $$`,
		`CREATE FUNCTION used(q text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; RETURN 1; END $$`,
		`SELECT used('SELECT') FROM orders, lines`,
		`DO $$ BEGIN PERFORM FROM orders, customers; END $$`,
		`BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE lines; TABLE addresses; COMMIT`,
		`BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE lines; COMMIT`)
	var report check.Report
	priced := func(b check.Border) bool { return b.Group == "" && b.Commits > 0 && b.Statements > 0 }
	for deadline := time.Now().Add(clustertest.Timeout); !slices.ContainsFunc(report.Borders, priced); {
		require.True(t, time.Now().Before(deadline), "%v", report.Findings)
		exec(t, conn, `BEGIN; UPDATE orders SET total = 1; UPDATE addresses SET id = id; COMMIT`, `SELECT FROM orders o JOIN customers c ON c.id = o.customer`)
		report, _ = run(t, c, "clean")
	}
	costs := subjects(&report, check.Costs)
	assert.Subset(t, costs, []string{"isolation REPEATABLE READ", "function public.used(q text)"})
	assert.NotContains(t, costs, "function public.idle(q text)")

	blockers := report.With(check.BlocksFlip)
	require.Len(t, blockers, 2)
	_, err := c.Try("flip", "clean", "--force="+blockers[0].Name)
	require.ErrorContains(t, err, blockers[1].Name)
	require.NotContains(t, err.Error(), "["+blockers[0].Name)
	c.Run("flip", "clean", "--force="+blockers[0].Name+","+blockers[1].Name)
}
