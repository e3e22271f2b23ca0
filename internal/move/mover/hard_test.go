package mover_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/move/mover"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
)

const hardGroups, hardTables = 9, 47

// heldByMover counts the clients that wait for a lock on a table, and for a process of cleave's own.
const heldByMover = `SELECT count(*) FROM pg_stat_activity a WHERE CASE WHEN wait_event = 'relation' AND application_name NOT LIKE 'cleave%'
	AND query NOT LIKE 'ALTER%' THEN EXISTS (
		SELECT FROM pg_stat_activity WHERE pid = ANY (pg_blocking_pids(a.pid)) AND application_name LIKE 'cleave%') END`

// every starts a statement on a random table at a steady pace, until ctx ends.
func every(ctx context.Context, running *sync.WaitGroup, pace time.Duration, run func(table string)) {
	running.Go(func() {
		for ticks := time.Tick(pace); ctx.Err() == nil; <-ticks {
			running.Go(func() { run(fmt.Sprintf("g%d_%d", rand.IntN(hardGroups), rand.IntN(hardTables))) })
		}
	})
}

// BenchmarkHardSchema moves, flips and finishes nine groups of 47 tables that each have a key to one shared table. Beside 200 inserts
// a second, a writer a second stays open for 3 s, and a column is added every 10 s. It fails if the mover ever holds a client.
func BenchmarkHardSchema(b *testing.B) {
	c := newCluster(b, clustertest.Options{Stores: []string{"shared", "s0", "s1", "s2"}})
	for g := range hardGroups {
		var schema strings.Builder
		for i := range hardTables {
			fmt.Fprintf(&schema, `CREATE TABLE g%d_%d (id bigserial PRIMARY KEY, customer int REFERENCES customers DEFAULT 1);`, g, i)
		}
		require.Empty(b, c.bypass("shared", schema.String()))
		c.Run("group", "create", fmt.Sprint("g", g), "--owner", "team", "--tables", fmt.Sprintf("g%d_*", g))
	}
	db, err := pgxpool.New(b.Context(), c.DSN(0)+"&pool_max_conns=100&default_query_exec_mode=exec")
	require.NoError(b, err)
	defer db.Close()

	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var retried, held, columns atomic.Int64
	exec := func(sql string) {
		if _, err := db.Exec(b.Context(), sql); sqlstate.Of(err) == sqlstate.Retry {
			b.Log(err)
			retried.Add(1)
		} else {
			assert.NoError(b, err, sql)
		}
	}
	every(ctx, &running, 5*time.Millisecond, func(table string) { exec(`INSERT INTO ` + table + ` DEFAULT VALUES`) })
	every(ctx, &running, time.Second, func(table string) {
		exec(`BEGIN; INSERT INTO ` + table + ` DEFAULT VALUES; SELECT pg_sleep(3); COMMIT`)
	})
	every(ctx, &running, 10*time.Second, func(table string) { exec(fmt.Sprintf(`ALTER TABLE %s ADD c%d int`, table, columns.Add(1))) })
	watch := c.relay("shared")
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			var n int64
			if err := watch.QueryRow(b.Context(), heldByMover).Scan(&n); err != nil {
				b.Error(err)
			}
			held.Add(n)
		}
	})

	var preparing []time.Duration
	for g := range hardGroups {
		name, start := fmt.Sprint("g", g), time.Now()
		moved := c.background("move", name, "--to", fmt.Sprint("s", g%3))
		for phase := ""; phase == "" || phase == "declared" || phase == "preparing"; time.Sleep(200 * time.Millisecond) {
			if groups, err := mover.Groups(ctx, c.stores, c.control); err == nil {
				phase = groups[g].Phase
			}
			require.Less(b, time.Since(start), clustertest.Timeout)
		}
		preparing = append(preparing, time.Since(start).Round(100*time.Millisecond))
		require.NoError(b, moved())
		c.Run("flip", name, "--evict")
		c.Run("finish", name)
		require.Zero(b, held.Load())
		b.Logf("%s: prepared in %v, finished after %v", name, preparing[g], time.Since(start).Round(time.Second))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(slices.Max(preparing).Seconds(), "longest-preparing-s")
	b.ReportMetric(float64(retried.Load()), "told-to-retry")
}
