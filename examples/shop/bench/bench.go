// Package bench finds the highest order rate that keeps its p99: on one unsplit store, on the split cluster, and through
// the whole split.
package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
	"cleave/internal/base/config"
	"cleave/internal/ops/dev"
)

// The sides.
const (
	Unsplit = "unsplit"
	Split   = "split"
	Through = "through"
)

// Sides lists the sides in the order in which they are measured.
var Sides = []string{Unsplit, Split, Through}

const (
	minConns = 2
	maxConns = 4096
)

// Options say what to measure.
type Options struct {
	Cleave   string   // the program
	Existing *rig.Rig // a cluster to use for all sides, or nil; any shop in it is dropped
	KeepIn   string   // a directory for the logs and records of the clusters that the benchmark starts
	Sides    []string
	Size     schema.Size
	Load     traffic.Load   // the search starts at its rate, and chooses its number of connections if that is zero
	Fixed    bool           // make one run at that rate, and no search
	Beside   []traffic.Load // run at fixed rates in every trial
	Literals bool
	Feeds    bool // publish the tables that move, allow their batching, and read their changes
	Routers  int
	P99      time.Duration
	Trial    time.Duration // of a short steady trial; the one that is reported takes three times as long
	Plan     Plan
	Pause    time.Duration // between two steps of the split
	Seed     uint64
	Kill     string // the store whose primary is killed after the split, if any
	Timeline bool   // log each second of a run through the split
}

// Result is one side's best trial, or its only one. It is empty if no trial passed.
type Result struct {
	Side    string        `json:"side"`
	Passed  bool          `json:"passed"`
	Offered float64       `json:"offered_per_second"`
	Goodput float64       `json:"orders_per_second"`
	P50     time.Duration `json:"p50_ns"`
	P99     time.Duration `json:"p99_ns"`
	Max     time.Duration `json:"max_ns"`
	Stall   time.Duration `json:"longest_stall_ns"`
	Failed  int           `json:"failed"`
	Conns   int           `json:"connections"`
	Length  time.Duration `json:"length_ns"`

	Recovery *time.Duration `json:"recovery_ns,omitempty"` // from the failover until the p99 held again, if a primary was killed
}

func newResult(side string, load traffic.Load, warmUp time.Duration, record *history.Record) Result {
	f := history.Summarize(warmUp, record).Of(load.Label())
	counted := history.Event{Start: record.Start + history.Time(warmUp), End: record.End}
	return Result{
		Side: side, Offered: load.Rate, Goodput: f.Goodput, P50: f.P50, P99: f.P99, Max: f.Max, Conns: load.Conns,
		Stall: history.Stall(record.Waits(), counted).Length(), Length: counted.End.Sub(counted.Start),
		Failed: f.Outcomes[history.Failed] + f.Outcomes[history.Unknown],
	}
}

// String ends with the rate.
func (r Result) String() string {
	if r.Offered == 0 {
		return r.Side + ": no rate passed: 0 orders/s"
	}
	missed := ""
	if r.Recovery != nil {
		missed = ", recovery " + history.Millis(*r.Recovery)
	}
	if !r.Passed {
		missed += ", MISSED"
	}
	return fmt.Sprintf("%s: offered %.0f/s on %d connections for %.0f s, p50 %s, p99 %s, slowest %s, longest stall %s, %d failed%s: %.0f orders/s",
		r.Side, r.Offered, r.Conns, r.Length.Seconds(), history.Millis(r.P50), history.Millis(r.P99), history.Millis(r.Max),
		history.Millis(r.Stall), r.Failed, missed, r.Goodput)
}

type bench struct {
	Options
	log io.Writer
}

// Run measures each side, and writes its progress to log.
func Run(ctx context.Context, log io.Writer, o Options) ([]Result, error) {
	b := &bench{o, log}
	var results []Result
	first := o.Load.Rate
	for _, side := range o.Sides {
		var result Result
		var err error
		if side == Through {
			result, err = b.through(ctx, first)
		} else {
			result, err = b.steady(ctx, side)
		}
		if err != nil {
			return results, fmt.Errorf("%s: %w", side, err)
		}
		if side == Split && !o.Fixed {
			first = max(result.Offered/2, first)
		}
		results = append(results, result)
	}
	return results, nil
}

// withShop calls use with a newly loaded, unsplit shop. It is on a cluster of its own, unless one was given.
func (b *bench) withShop(ctx context.Context, side string, use func(*rig.Rig) ([]*history.Record, error)) error {
	fmt.Fprintf(b.log, "%s: loading a new shop\n", side)
	load := func(r *rig.Rig) ([]*history.Record, error) {
		r.KeepIn = b.KeepIn
		if err := r.Load(ctx, b.Size); err != nil {
			return nil, err
		}
		if b.Feeds {
			stop, err := publish(ctx, r)
			if err != nil {
				return nil, err
			}
			defer func() { fmt.Fprintf(b.log, "%s: %s\n", side, stop()) }()
		}
		return use(r)
	}
	if r := b.Existing; r != nil {
		if err := r.AwaitWhole(ctx); err != nil {
			return err
		}
		if err := r.Wipe(ctx); err != nil {
			return err
		}
		_, err := load(r)
		return err
	}
	o := dev.Options{Shape: dev.Shape{Routers: b.Routers}, Launch: dev.Launch{Binary: b.Cleave, AnyRelease: true}}
	if b.Feeds {
		o.Settings, o.Edit = map[string]string{"wal_level": "logical"}, func(c *config.Cluster) { c.HotRows.MergeInFeeds = []string{"*"} }
	}
	if side == Unsplit { // the same nodes and settings, with clients connected straight to them
		o.Stores, o.AnyRelease = dev.Defaults.Stores[:1], false // it has no process that would install cleave's SQL
		o.Edit = func(c *config.Cluster) { c.Routers, c.Coordinators, c.Movers = nil, nil, nil }
	}
	return rig.With(ctx, o, load)
}

func (b *bench) traffic(dsns []string, load traffic.Load) traffic.Config {
	return traffic.Config{Routers: dsns, Loads: append([]traffic.Load{load}, b.Beside...), Conns: 32, Literals: b.Literals, Seed: b.Seed}
}

// connsFor is enough connections for every order to take 200 ms.
func connsFor(rate float64) int { return min(max(int(rate/5), 32), maxConns) }
