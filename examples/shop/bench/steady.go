package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/traffic"
)

const (
	warmUp = 2 * time.Second // for new connections to prepare their statements
	// An overloaded trial drops arrivals that have waited this long, and so ends soon after its time.
	patience   = time.Second
	firstConns = 16
)

// steady measures a cluster on which nothing moves.
type steady struct {
	*bench
	rig     *rig.Rig
	records []*history.Record
	best    Result // the last trial that passed
	conns   int    // the number that last did well
	err     error  // once set, every trial fails at once
}

func (b *bench) steady(ctx context.Context, side string) (Result, error) {
	s := &steady{bench: b, best: Result{Side: side}, conns: firstConns}
	err := b.withShop(ctx, side, func(r *rig.Rig) ([]*history.Record, error) {
		s.rig = r
		err := s.measure(ctx)
		return s.records, err
	})
	return s.best, err
}

func (s *steady) measure(ctx context.Context) error {
	if s.best.Side == Split {
		if err := s.split(ctx); err != nil {
			return err
		}
	}
	conns := s.choices(s.Load.Rate)[0]
	s.trial(ctx, s.Load.Rate, conns, s.Trial) // a failure on a cold cluster would cap the search
	s.best = Result{Side: s.best.Side}
	if s.Fixed {
		s.trial(ctx, s.Load.Rate, conns, 3*s.Trial)
	} else if search(s.Load.Rate,
		func(rate float64) bool { return s.passes(ctx, rate, s.Trial) },
		func(rate float64) bool { return s.passes(ctx, rate, 3*s.Trial) }) == 0 {
		s.best = Result{Side: s.best.Side}
	}
	if s.err != nil {
		return s.err
	}
	verdict, err := s.rig.Check(ctx, s.records...)
	if err != nil {
		return err
	}
	verdict.Print(s.log)
	return verdict.Err()
}

func (s *steady) split(ctx context.Context) error {
	steps, err := Plan{Order: Groups()}.steps(ctx, s.rig, s.Feeds)
	for i := 0; i < len(steps) && err == nil; i++ {
		_, err = s.rig.Cleave(ctx, steps[i].args...)
	}
	return err
}

func (s *steady) dsns() []string {
	if s.best.Side == Unsplit {
		return s.rig.StoreDSNs()[:1]
	}
	return s.rig.DSNs()
}

// choices are the numbers of connections to try. One PostgreSQL does well only with the right number.
func (s *steady) choices(rate float64) []int {
	switch {
	case s.Load.Conns != 0:
		return []int{s.Load.Conns}
	case s.best.Side == Split:
		return []int{connsFor(rate), connsFor(rate) / 4}
	}
	return slices.DeleteFunc([]int{s.conns, s.conns / 2, 2 * s.conns, s.conns / 4}, func(n int) bool { return n < minConns || n > maxConns })
}

func (s *steady) passes(ctx context.Context, rate float64, length time.Duration) bool {
	return slices.ContainsFunc(s.choices(rate), func(conns int) bool { return s.trial(ctx, rate, conns, length) })
}

func (s *steady) trial(ctx context.Context, rate float64, conns int, length time.Duration) bool {
	if s.err != nil {
		return false
	}
	load := s.Load
	load.Rate, load.Conns = rate, conns
	running, giveUp := context.WithCancel(ctx)
	defer giveUp()
	config := s.traffic(s.dsns(), load)
	config.Patience, config.Seed = patience, s.Seed+uint64(len(s.records))
	if !s.Fixed {
		config.Watch = s.whenHopeless(load, length, giveUp)
	}
	record, err := traffic.Run(running, config, warmUp+length)
	if s.err = errors.Join(err, ctx.Err()); s.err != nil {
		return false
	}
	s.records = append(s.records, record)
	result := newResult(s.best.Side, load, warmUp, record)
	result.Passed = running.Err() == nil && result.P99 <= s.P99
	fmt.Fprintln(s.log, result)
	if result.Passed || s.Fixed {
		s.best, s.conns = result, conns
	}
	return result.Passed
}

// whenHopeless returns a watcher that gives up once so many orders were late that the trial cannot keep its p99.
func (s *steady) whenHopeless(load traffic.Load, length time.Duration, giveUp func()) func(*history.Op) {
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
