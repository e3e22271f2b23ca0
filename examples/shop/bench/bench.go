// Package bench finds the highest order rate that keeps its p99, for one unsplit store and for the split cluster.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
	"cleave/internal/base/config"
	"cleave/internal/ops/dev"
)

// The two sides.
const (
	Unsplit = "unsplit"
	Split   = "split"
)

const (
	warmUp = 2 * time.Second // for new connections to prepare their statements
	// An overloaded trial drops arrivals that have waited this long, and so ends soon after its time.
	patience   = time.Second
	firstConns = 16
	minConns   = 2
	maxConns   = 2048
)

// Options say what to measure.
type Options struct {
	Cleave   string   // the program
	Existing *rig.Rig // a new and empty cluster to use for all sides, or nil
	Sides    []string
	Load     traffic.Load   // the search starts at its rate, and chooses its number of connections if that is zero
	Beside   []traffic.Load // run at fixed rates in every trial
	Literals bool
	Routers  int
	P99      time.Duration
	Trial    time.Duration // of a short trial; the trial that is reported takes three times as long
}

// Result is one side's best trial.
type Result struct {
	Side    string        `json:"side"`
	Goodput float64       `json:"orders_per_second"`
	P99     time.Duration `json:"p99_ns"`
	Conns   int           `json:"connections"`
}

// Run measures each side, on a fresh cluster of its own unless one is given, and writes its progress to log.
func Run(ctx context.Context, log io.Writer, o Options) ([]Result, error) {
	var results []Result
	var records []*history.Record // of the existing cluster
	for _, name := range o.Sides {
		s := &side{Options: o, log: log, records: records, best: Result{Side: name, Conns: firstConns}}
		fmt.Fprintf(log, "%s: starting\n", name)
		measure := func(r *rig.Rig) ([]*history.Record, error) {
			s.rig = r
			err := s.measure(ctx)
			return s.records, err
		}
		var err error
		if o.Existing != nil {
			records, err = measure(o.Existing)
		} else {
			err = rig.With(ctx, s.cluster(), measure)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		results = append(results, s.best)
	}
	return results, nil
}

type side struct {
	Options
	log     io.Writer
	rig     *rig.Rig
	records []*history.Record
	best    Result // the last trial that passed
	err     error  // once set, every trial fails at once
}

// cluster describes the side. The unsplit store has the same nodes and settings, and clients connect straight to it.
func (s *side) cluster() dev.Options {
	o := dev.Options{Shape: dev.Shape{Routers: s.Routers}, Launch: dev.Launch{Binary: s.Cleave}}
	if s.best.Side == Unsplit {
		o.Stores = dev.Defaults.Stores[:1]
		o.Edit = func(c *config.Cluster) { c.Routers, c.Coordinators, c.Movers = nil, nil, nil }
	}
	return o
}

func (s *side) measure(ctx context.Context) error {
	if len(s.records) == 0 {
		if err := s.rig.Load(ctx, schema.Default); err != nil {
			return err
		}
	}
	if s.best.Side == Split {
		if err := s.rig.Split(ctx); err != nil {
			return err
		}
	}
	s.trial(ctx, s.Load.Rate, cmp.Or(s.Load.Conns, firstConns), s.Trial) // a failure on a cold cluster would cap the search
	rate := search(s.Load.Rate,
		func(rate float64) bool { return s.passes(ctx, rate, s.Trial) },
		func(rate float64) bool { return s.passes(ctx, rate, 3*s.Trial) })
	if s.err != nil {
		return s.err
	}
	verdict, err := s.rig.Check(ctx, s.records...)
	if err != nil {
		return err
	}
	verdict.Print(s.log)
	if rate == 0 {
		return errors.Join(verdict.Err(), fmt.Errorf("no rate kept a p99 of %s", s.P99))
	}
	return verdict.Err()
}

func (s *side) dsns() []string {
	if s.best.Side == Unsplit {
		return s.rig.StoreDSNs()[:1]
	}
	return s.rig.DSNs()
}

// passes tries a rate with the number of connections that last did well, then with others near it.
func (s *side) passes(ctx context.Context, rate float64, length time.Duration) bool {
	choices := []int{s.best.Conns, 4 * s.best.Conns, 2 * s.best.Conns, s.best.Conns / 2, s.best.Conns / 4}
	choices = slices.DeleteFunc(choices, func(n int) bool { return n < minConns || n > maxConns })
	if s.Load.Conns != 0 {
		choices = []int{s.Load.Conns}
	}
	return slices.ContainsFunc(choices, func(conns int) bool { return s.trial(ctx, rate, conns, length) })
}

func (s *side) trial(ctx context.Context, rate float64, conns int, length time.Duration) bool {
	if s.err != nil {
		return false
	}
	load := s.Load
	load.Rate, load.Conns = rate, conns
	running, giveUp := context.WithCancel(ctx)
	defer giveUp()
	record, err := traffic.Run(running, traffic.Config{
		Routers: s.dsns(), Loads: append([]traffic.Load{load}, s.Beside...), Conns: 32, Literals: s.Literals,
		Patience: patience, Seed: uint64(len(s.records)), Watch: s.whenHopeless(load, length, giveUp),
	}, warmUp+length)
	if s.err = errors.Join(err, ctx.Err()); s.err != nil {
		return false
	}
	s.records = append(s.records, record)
	f := history.Summarize(warmUp, record).Of(load.Label())
	fmt.Fprintf(s.log, "%s: offered %5.0f/s on %4d connections for %4.1f s: %5.0f orders/s, p50 %s, p99 %s, %d errors\n",
		s.best.Side, rate, conns, record.End.Sub(record.Start).Seconds(), f.Goodput, history.Millis(f.P50), history.Millis(f.P99),
		f.Outcomes[history.Failed]+f.Outcomes[history.Unknown])
	if running.Err() != nil || f.P99 > s.P99 {
		return false
	}
	s.best = Result{Side: s.best.Side, Goodput: f.Goodput, P99: f.P99, Conns: conns}
	return true
}

// whenHopeless returns a watcher that gives up once so many orders were late that the trial cannot keep its p99.
func (s *side) whenHopeless(load traffic.Load, length time.Duration, giveUp func()) func(*history.Op) {
	var first, late atomic.Int64
	label, allowed := load.Label(), int64(10+0.02*load.Rate*length.Seconds())
	return func(op *history.Op) {
		first.CompareAndSwap(0, int64(op.Due))
		counts := op.Load == label && op.Due.Sub(history.Time(first.Load())) > warmUp
		if counts && (!op.Answered() || op.End.Sub(op.Due) > s.P99) && late.Add(1) > allowed {
			giveUp()
		}
	}
}
