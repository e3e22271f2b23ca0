package mover_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/ops/dev"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

var (
	benchCluster = flag.String("cluster", "", "the file of an empty cluster for a benchmark, with a store named orders; it needs cleave in PATH, and a new PGPASSWORD")
	benchRate    = flag.Int("rate", 55_000, "rows that the benchmarks write a second")
	benchBacklog = flag.Duration("backlog", 3*time.Minute, "how long BenchmarkFlipAfterABacklog pauses the move")
)

const benchTables, benchClients, rowsEach = 140, 48, 10

// busyGroup is a group of 140 tables that another store follows, while clients insert rows at a fixed rate.
type busyGroup struct {
	b                *testing.B
	cluster          *dev.Cluster
	written, slowest atomic.Int64
}

func startBusyGroup(b *testing.B) (g *busyGroup, stopAndCheck func()) {
	g = &busyGroup{b: b}
	if *benchCluster == "" {
		g.cluster = clustertest.Start(b, clustertest.Options{Nodes: 3, Routers: 2, Settings: map[string]string{"shared_buffers": "1GB"}}).Dev
	} else {
		var err error
		g.cluster, err = dev.Attach(b.Context(), *benchCluster, "bench", os.Getenv("PGPASSWORD"))
		require.NoError(b, err)
		g.cluster.Binary = "cleave"
	}
	routers := g.cluster.RouterDSNs()
	_, err := pgtest.Connect(b, routers[0]).Exec(b.Context(), eachTable(`CREATE TABLE t%d (id bigserial PRIMARY KEY, n int);`))
	require.NoError(b, err)
	g.run("group", "create", "g", "--owner", "team", "--tables", "t*")
	g.run("move", "g", "--to", "orders")

	ctx, stop := context.WithCancel(b.Context())
	var writers sync.WaitGroup
	began := time.Now()
	for i := range benchClients {
		writers.Go(func() { g.write(ctx, routers[i%len(routers)]) })
	}
	time.Sleep(3 * time.Second)
	return g, func() {
		stop()
		writers.Wait()
		b.ReportMetric(float64(g.written.Load())/time.Since(began).Seconds(), "rows/s")
		b.ReportMetric(0, "ns/op")
		var verdict struct{ Rows int64 }
		require.NoError(b, json.Unmarshal([]byte(g.run("verify", "g", "--json")), &verdict))
		require.Equal(b, g.written.Load(), verdict.Rows)
	}
}

func eachTable(format string) string {
	var script strings.Builder
	for i := range benchTables {
		fmt.Fprintf(&script, format, i)
	}
	return script.String()
}

// run returns what a command printed: its standard output if that is JSON.
func (g *busyGroup) run(args ...string) string {
	cmd, err := g.cluster.Command(g.b.Context(), args...)
	require.NoError(g.b, err)
	output := cmd.CombinedOutput
	if slices.Contains(args, "--json") {
		output = cmd.Output
	}
	out, err := output()
	require.NoError(g.b, err, "%s", out)
	return string(out)
}

func (g *busyGroup) write(ctx context.Context, dsn string) {
	conn := pgtest.Connect(g.b, dsn)
	table := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, benchTables-1)
	for due := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(due)) {
		began := time.Now()
		if _, err := conn.Exec(g.b.Context(), fmt.Sprintf(`INSERT INTO t%d (n) SELECT generate_series(1, $1::int)`, table.Uint64()), rowsEach); err != nil {
			g.b.Error(err)
			return
		}
		g.written.Add(rowsEach)
		for took, was := int64(time.Since(began)), g.slowest.Load(); took > was && !g.slowest.CompareAndSwap(was, took); {
			was = g.slowest.Load()
		}
		due = due.Add(time.Duration(rand.ExpFloat64() * benchClients * rowsEach / float64(*benchRate) * float64(time.Second)))
	}
}

// slowestMS is the slowest write that has ended since the last call.
func (g *busyGroup) slowestMS() float64 {
	return float64(g.slowest.Swap(0)) / float64(time.Millisecond)
}

// BenchmarkFlip flips to and fro. A flip's stall, as clients see it, is the slowest write during its command. Run it
// with -benchtime 50x.
func BenchmarkFlip(b *testing.B) {
	g, stopAndCheck := startBusyGroup(b)
	var byMover, byClients, quiet []float64
	for i := 0; b.Loop(); i++ {
		g.slowestMS()
		time.Sleep(500 * time.Millisecond)
		quiet = append(quiet, g.slowestMS())
		var flip struct {
			StallMS float64 `json:"stall_ms"`
		}
		require.NoError(b, json.Unmarshal([]byte(g.run([]string{"flip", "reverse"}[i%2], "g", "--json")), &flip))
		time.Sleep(300 * time.Millisecond) // for the writes that were held to end
		byMover, byClients = append(byMover, flip.StallMS), append(byClients, g.slowestMS())
	}
	for name, ms := range map[string][]float64{"mover": byMover, "clients": byClients, "quiet": quiet} {
		slices.Sort(ms)
		b.ReportMetric(ms[len(ms)/2], name+"-p50-ms")
		b.ReportMetric(ms[len(ms)*9/10], name+"-p90-ms")
		b.ReportMetric(ms[len(ms)-1], name+"-max-ms")
	}
	if *benchCluster == "" {
		b.Log(g.cluster.LogTail("mover-1", 4), g.cluster.LogTail("mover-2", 4))
	}
	stopAndCheck()
}

// BenchmarkFlipAfterABacklog asks for a flip as soon as a paused move is resumed. Run it with -benchtime 1x.
func BenchmarkFlipAfterABacklog(b *testing.B) {
	g, stopAndCheck := startBusyGroup(b)
	g.run("pause", "g")
	g.slowestMS()
	time.Sleep(*benchBacklog)
	b.ReportMetric(g.slowestMS(), "quiet-max-ms")
	g.run("resume", "g")
	began := time.Now()
	fmt.Print(g.run("flip", "g"))
	b.ReportMetric(time.Since(began).Seconds(), "s-to-flip")
	time.Sleep(300 * time.Millisecond)
	b.ReportMetric(g.slowestMS(), "clients-max-ms")
	stopAndCheck()
}
