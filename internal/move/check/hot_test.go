package check_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/move/traffic"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func tellsHowHotStatementsAreServed(t *testing.T, c *clustertest.Cluster) {
	exec(t, c.Connect(0), `CREATE TABLE seats (id int PRIMARY KEY, free int); INSERT INTO seats SELECT generate_series(1, 9), 1e9;
		CREATE TABLE gates (n int); CREATE TABLE fans (n int)`)
	c.Run("group", "create", "seats", "--owner", "team", "--tables", "seats,gates")
	c.Run("move", "seats", "--to", "orders")
	c.Run("flip", "seats")
	const take, pause = `UPDATE seats SET free = free - 1 WHERE id = #`, 20 * time.Millisecond
	cases := []struct {
		name                string
		steps               []string
		way                 traffic.Way
		statement, why, fix string
	}{
		{"blind", []string{take + ` AND free > 0`, `INSERT INTO fans VALUES (1)`}, traffic.Batched, "UPDATE", "nothing in its transaction", ""},
		{"late", []string{`INSERT INTO fans SELECT 1`, take}, traffic.Late, "UPDATE", "at `INSERT INTO fans SELECT ?`", "Move that write"},
		{"last", []string{`INSERT INTO gates SELECT 1`, take}, traffic.Last, "UPDATE", "at `INSERT INTO gates SELECT ?`", "Move that write"},
		{"locks", []string{`SELECT free FROM seats WHERE id = # FOR UPDATE`, take}, traffic.Holder, "SELECT", "it locks", "as one pipeline"},
		{"returns", []string{take + ` RETURNING free`}, traffic.Holder, "UPDATE", "what it returns", "Drop RETURNING"},
		{"rereads", []string{take, `SELECT free FROM seats WHERE id = #`}, traffic.Holder, "UPDATE", "at `SELECT free FROM seats", "Move that statement"},
		{"unkeyed", []string{`UPDATE seats SET free = free - 1 WHERE id + 0 = #`}, traffic.Holder, "UPDATE", "no key names", "primary key"},
	}

	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for i, k := range cases {
		steps := strings.Split(strings.ReplaceAll("BEGIN;"+strings.Join(k.steps, ";")+";COMMIT", "#", string(rune('1'+i))), ";")
		for range 1 + 4*(1-min(i, 1)) { // the first kind's crowd keeps the table hot
			conn := pgtest.Connect(t, c.DSN(0)+"&application_name="+k.name)
			clients.Go(func() {
				for n := 0; ctx.Err() == nil; n++ {
					_, _ = conn.Exec(t.Context(), steps[n%len(steps)])
					time.Sleep(pause)
				}
			})
		}
	}

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		var report struct{ Hot []traffic.Standing }
		c.RunJSON(&report, "check")
		for _, k := range cases {
			i := slices.IndexFunc(report.Hot, func(s traffic.Standing) bool {
				return s.Application == k.name && s.Way == k.way && strings.Contains(s.Why, k.why)
			})
			require.NotEqual(t, -1, i, "%s in %+v", k.name, report.Hot)
			s := report.Hot[i]
			assert.True(t, strings.HasPrefix(s.Statement, k.statement), s.Statement)
			assert.Contains(t, s.Change, k.fix)
			assert.Equal(t, k.fix == "", s.Change == "")
			assert.InDelta(t, 1000, s.HeldMS*s.Allows, 1)
			assert.True(t, k.way != traffic.Holder || s.HeldMS >= float64(pause.Milliseconds()), "a holder has the row while its client pauses: %+v", s)
		}
	}, clustertest.Timeout, 200*time.Millisecond)
	assert.Regexp(t, `HOT STATEMENTS \(\d+\)\n  holder .*\n    It has the row for [\d.]+ ms, which allows`, c.Run("check", "seats", "--to", "shared"))
}
