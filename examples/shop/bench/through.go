package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/traffic"
	"cleave/internal/base/sleep"
)

const (
	// A run is assumed to last this long, or twice what it has so far, when deciding whether it can still keep its p99.
	longRun = 90 * time.Second
	// A run at a fixed rate ends early once as many orders have failed as arrive in this time.
	collapse = 5 * time.Second
)

// through measures the sale from a cold start on the unsplit shop to the end of the split.
func (b *bench) through(ctx context.Context, first float64) (Result, error) {
	fmt.Fprintf(b.log, "%s: the split moves %s\n", Through, b.Plan)
	if b.Fixed {
		return b.wholeRun(ctx, first)
	}
	best := Result{Side: Through}
	var err error
	narrow(first, func(rate float64) bool {
		if err != nil {
			return false
		}
		var result Result
		if result, err = b.wholeRun(ctx, rate); result.Passed {
			best = result
		}
		return result.Passed
	})
	return best, err
}

func (b *bench) wholeRun(ctx context.Context, rate float64) (result Result, err error) {
	load := b.Load
	load.Rate, load.Conns = rate, cmp.Or(load.Conns, connsFor(rate))
	err = b.withShop(ctx, Through, func(r *rig.Rig) ([]*history.Record, error) {
		record, whole, playErr := b.play(ctx, r, load)
		if record == nil {
			return nil, playErr
		}
		records := []*history.Record{record}
		if b.Timeline {
			history.NewTimeline(time.Second, record).Print(b.log)
		}
		b.printSteps(record, load)
		verdict, err := r.Check(ctx, record)
		if err != nil {
			return records, errors.Join(playErr, err)
		}
		result = newResult(Through, load, 0, record)
		result.Passed = whole && verdict.Err() == nil && result.Failed == 0 && result.P99 <= b.P99
		if b.Kill != "" {
			result.Recovery = new(recovery(record, b.P99))
			result.Passed = whole && verdict.Err() == nil && *result.Recovery <= recoverWithin
		}
		if b.Fixed || verdict.Err() != nil {
			verdict.Print(b.log)
		}
		fmt.Fprintln(b.log, result)
		if !b.Fixed {
			verdict[judge.P5].Violations = 0 // the search overloads the cluster on purpose, so a long stall only fails the run
		}
		return records, errors.Join(playErr, verdict.Err())
	})
	return result, err
}

// play trades while the split goes on, and says whether that lasted to the split's end. If the sale is given up, the
// command under way runs on without it.
func (b *bench) play(ctx context.Context, r *rig.Rig, load traffic.Load) (record *history.Record, whole bool, err error) {
	steps, err := b.Plan.steps(ctx, r, b.Feeds)
	if err != nil {
		return nil, false, err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	config := b.traffic(r.DSNs(), load)
	config.Watch = b.whenLost(load, stop)
	sale, err := traffic.Start(running, config)
	if err != nil {
		return nil, false, err
	}
	stopped := make(chan *history.Record, 1)
	context.AfterFunc(running, func() { stopped <- sale.Stop() })
	sleep.For(running, b.Pause)
	for i := 0; i < len(steps) && err == nil && running.Err() == nil; i++ {
		args := steps[i].args
		if b.Fixed {
			fmt.Fprintf(b.log, "%s %s %s\n", sale.Now(), args[0], steps[i].group)
		}
		end := sale.Mark(history.Cutover, args[0], steps[i].group)
		_, err = r.Cleave(ctx, args...)
		if end(); args[0] != "group" {
			sleep.For(running, b.Pause)
		}
	}
	if b.Kill != "" && err == nil && running.Err() == nil {
		err = b.killPrimary(ctx, r, sale)
	}
	whole = err == nil && running.Err() == nil
	stop()
	return <-stopped, whole, err
}

// whenLost returns a watcher that gives up a run which can no longer pass. One at a fixed rate goes on unless it collapses.
func (b *bench) whenLost(load traffic.Load, giveUp func()) func(*history.Op) {
	var failed, late atomic.Int64
	label, began := load.Label(), time.Now()
	return func(op *history.Op) {
		switch {
		case op.Load != label:
		case !op.Answered():
			if !b.Fixed || float64(failed.Add(1)) > load.Rate*collapse.Seconds() {
				giveUp()
			}
		case !b.Fixed && op.End.Sub(op.Due) > b.P99:
			if float64(late.Add(1)) > 0.01*load.Rate*max(longRun, 2*time.Since(began)).Seconds() {
				giveUp()
			}
		}
	}
}

// printSteps gives the figures of the orders that were due from each step's start to the next one's.
func (b *bench) printSteps(record *history.Record, load traffic.Load) {
	table := tabwriter.NewWriter(b.log, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "step\tfrom\tcommand\torders\tlate\tfailed\tp50\tp99\tslowest\tstall\t")
	steps := append([]history.Event{{Name: "cold", Target: "start", Start: record.Start, End: record.Start}}, record.Events...)
	waits, rest := record.Waits(), record.Ops
	for i, e := range steps {
		var ops []history.Op
		late := 0
		for ; len(rest) > 0 && (i == len(steps)-1 || rest[0].Due < steps[i+1].Start); rest = rest[1:] {
			if op := rest[0]; op.Load == load.Label() {
				if ops = append(ops, op); op.Answered() && op.End.Sub(op.Due) > b.P99 {
					late++
				}
			}
		}
		if len(ops) == 0 {
			continue
		}
		f := history.Summarize(0, &history.Record{Ops: ops}).Of(load.Label())
		stall := history.Stall(waits, history.Event{Start: e.Start, End: ops[len(ops)-1].Due})
		fmt.Fprintf(table, "%s %s\t%.1f s\t%.1f s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t\n", e.Name, e.Target, e.Start.Sub(record.Start).Seconds(),
			e.End.Sub(e.Start).Seconds(), len(ops), late, f.Outcomes[history.Failed]+f.Outcomes[history.Unknown],
			history.Millis(f.P50), history.Millis(f.P99), history.Millis(f.Max), history.Millis(stall.Length()))
	}
	_ = table.Flush()
	history.Summarize(0, record).PrintErrors(b.log)
}
