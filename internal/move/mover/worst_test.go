package mover_test

import (
	"context"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/move/cutover"
	"cleave/internal/testkit/clustertest"
)

const promisedStall = 2 * time.Second

// A moment returns when a flip has kept writers waiting for as long as it can. The function that it returns lets the
// flip go on.
type moment struct {
	hitsTarget bool
	await      func(c *cluster, source string, begin func()) (proceed func())
}

var worstMoments = map[string]moment{
	"source behind a slow writer": {await: (*cluster).awaitEndOfLongestHold},
	"source at the deadline":      {await: slowMover(cutover.Deadline - 10*time.Millisecond)},
	// The hand-over needs only the source, so it follows the loss, with the last of the mover's time.
	"target at the hand-over": {hitsTarget: true, await: slowMover(cutover.Deadline - 100*time.Millisecond)},
}

// A loss begins with its signal, and is completed for the backends that were started too late to be aimed at.
type loss struct {
	signal   syscall.Signal
	complete func(*clustertest.Cluster, string)
}

var losses = map[string]loss{
	"killed": {syscall.SIGKILL, (*clustertest.Cluster).Kill},
	"paused": {syscall.SIGSTOP, (*clustertest.Cluster).Pause},
}

// BenchmarkPrimaryLostLateInAFlip reports how long writes stall when a failover begins just as a flip's own stall would
// have ended, and fails if that breaks P5. Run it with -benchtime 4x.
func BenchmarkPrimaryLostLateInAFlip(b *testing.B) {
	for _, when := range slices.Sorted(maps.Keys(worstMoments)) {
		for _, how := range slices.Sorted(maps.Keys(losses)) {
			b.Run(when+"/"+how, func(b *testing.B) {
				c := newCluster(b, clustertest.Options{Nodes: 3, Edit: func(c *config.Cluster) { c.Movers = c.Movers[:1] }})
				l := c.load()
				c.Run("move", "orders", "--to", "orders")
				var stalls []time.Duration
				for i := 0; b.Loop(); i++ {
					stalls = append(stalls, l.stallOfFlip(i%2, worstMoments[when], losses[how]))
				}
				slices.Sort(stalls)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(stalls[0].Milliseconds()), "best-ms")
				b.ReportMetric(float64(stalls[len(stalls)/2].Milliseconds()), "median-ms")
				b.ReportMetric(float64(slices.Max(stalls).Milliseconds()), "worst-ms")
				c.Run("verify", "orders")
				_ = l.end() // a transaction that was open on the lost primary fails
				require.LessOrEqual(b, slices.Max(stalls), promisedStall, "%v", stalls)
			})
		}
	}
}

// stallOfFlip flips (way 0) or reverses (way 1), and returns the longest that a client went without placing an order.
func (l *load) stallOfFlip(way int, m moment, how loss) time.Duration {
	c, stores := l.c, []string{"shared", "orders"}
	victim := c.Primary(stores[way]).Name
	if m.hitsTarget {
		victim = c.Primary(stores[1-way]).Name
	}
	strike := c.Dev.Aim(victim)
	var flipped func() error
	l.takeLongestGap()
	proceed := m.await(c, stores[way], func() { flipped = c.background([]string{"flip", "reverse"}[way], "orders") })
	strike(how.signal)
	proceed()
	how.complete(c.Cluster, victim)
	require.NoError(c.t, flipped())
	l.flows()
	stall := l.takeLongestGap()
	c.Heal()
	return stall
}

// slowMover stops the mover after its drain, until the stall has lasted so long.
func slowMover(stall time.Duration) func(*cluster, string, func()) func() {
	return func(c *cluster, source string, begin func()) func() {
		watch, trap := c.relay(source), c.Arm("flip/drain", clustertest.Pause)
		signalMover := c.Dev.Aim(c.movers()[0])
		begin()
		for !c.held(watch) {
		}
		began := time.Now()
		trap.Wait()
		time.Sleep(stall - time.Since(began))
		return func() { signalMover(syscall.SIGCONT) }
	}
}

// awaitEndOfLongestHold makes the flip back off until its patience has stopped growing. The writer is never old enough
// to be waited for ahead of a hold.
func (c *cluster) awaitEndOfLongestHold(source string, begin func()) func() {
	const backOffs, early = 3, 20 * time.Millisecond
	const write = `UPDATE order_totals SET n = n WHERE writer = -1`
	watch, writers := c.relay(source), []*pgx.Conn{c.Connect(0), c.Connect(0)}
	c.exec(writers[0], `BEGIN; `+write)
	begin()
	var lasted time.Duration
	for holds := 0; ; holds++ {
		for wrote := time.Now(); !c.held(watch); {
			if time.Since(wrote) > 100*time.Millisecond {
				wrote = time.Now()
				c.exec(writers[1], `BEGIN; `+write)
				c.exec(writers[0], `COMMIT`)
				slices.Reverse(writers)
			}
		}
		if holds >= backOffs {
			time.Sleep(lasted - early)
			return func() { _ = writers[0].Close(context.Background()) }
		}
		began := time.Now()
		for c.held(watch) {
		}
		lasted = time.Since(began)
	}
}

// held says, after a moment, whether a flip has closed the group in its source.
func (c *cluster) held(source *pgx.Conn) bool {
	time.Sleep(2 * time.Millisecond)
	return c.number(source, `SELECT count(*) FROM cleave.authority WHERE state IN ('holding', 'fenced')`) > 0
}
