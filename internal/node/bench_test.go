package node_test

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

// BenchmarkFailover reports the longest time without an acknowledged write, from each fault until the lost node has
// rejoined. The writers do not pause. Run it with -benchtime 5x.
func BenchmarkFailover(b *testing.B) {
	faults := maps.Clone(faults)
	for _, ms := range []int{160, 400, 550, 900, 2000} {
		faults["slow network/"+strconv.Itoa(ms)] = delaying(time.Duration(ms) * time.Millisecond)
	}
	for _, ms := range []int{120, 200, 450, 570} {
		faults["machine stutters/"+strconv.Itoa(ms)] = stuttering(time.Duration(ms) * time.Millisecond)
	}
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		b.Run(name, func(b *testing.B) {
			kind, _, _ := strings.Cut(name, "/")
			g, l := groupFor(b, kind)
			l.pause.Store(0)
			var stalls []time.Duration
			var replaced time.Duration // one that stutters acknowledges a few writes meanwhile
			for b.Loop() {
				time.Sleep(time.Second)
				start := time.Now()
				survive(g, l, func(g *group, primary int) func() {
					old, undo := l.store.Last().Primary, faults[name](g, primary)
					g.await("another primary", func() bool { return l.store.Last().Primary != old })
					replaced = max(replaced, time.Since(start))
					return undo
				})
				stalls = append(stalls, l.longestGap(start))
			}
			slices.Sort(stalls)
			b.ReportMetric(float64(stalls[0].Milliseconds()), "best-ms")
			b.ReportMetric(float64(stalls[len(stalls)/2].Milliseconds()), "median-ms")
			b.ReportMetric(float64(stalls[len(stalls)-1].Milliseconds()), "worst-ms")
			b.ReportMetric(float64(replaced.Milliseconds()), "replaced-ms")
			b.ReportMetric(float64(l.next.Load())/b.Elapsed().Seconds(), "writes/s")
		})
	}
}

// BenchmarkOverload runs 50 busy queries a core on the primary, and fails if that causes an election. Confine it with
// taskset, and set its length with -benchtime.
func BenchmarkOverload(b *testing.B) {
	busy := 50 * runtime.NumCPU()
	g := newGroup(b, 3, map[string]string{"max_connections": strconv.Itoa(busy + 100), "jit": "off"})
	g.network.direct = true
	_, l := g.underLoad()
	l.pause.Store(0)
	primary := g.healthy()
	term := g.status(primary).Term
	ctx, stop := context.WithCancel(b.Context())
	var queries sync.WaitGroup
	for range busy {
		conn := pgtest.Connect(b, store.NodeURL(g.cluster, g.nodes[primary].Postgres))
		queries.Go(func() {
			for err := error(nil); err == nil && ctx.Err() == nil; {
				_, err = conn.Exec(b.Context(), `SELECT count(*) FROM (SELECT generate_series(1, 1000000)) numbers`)
			}
		})
	}
	start := time.Now()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(float64(l.longestGap(start).Milliseconds()), "longest-gap-ms")
	b.ReportMetric(float64(l.next.Load())/b.Elapsed().Seconds(), "writes/s")
	stop()
	queries.Wait()
	require.Equal(b, term, g.status(g.healthy()).Term, "the overload caused an election")
}
