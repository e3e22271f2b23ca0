package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
)

const (
	usualRound   = 4 * time.Second
	watchEvery   = time.Second
	notableStall = time.Second
)

// SoakOptions describe a run on a cluster that exists already, and whose faults someone else makes.
type SoakOptions struct {
	Seed     uint64
	Rate     float64 // orders a second
	Plain    bool    // load the plain shop
	Duration time.Duration
	FaultLog string // a file that history.ReadFaults reads once the traffic has ended; empty if there are no faults
}

// SoakReport adds the stalls' times, by which they can be matched to faults.
type SoakReport struct {
	*Report
	Notable []history.Wait `json:"notable_stalls"`
}

// Soak loads the shop, and trades and moves its groups until the time is up or ctx ends. Either way it then judges the run.
// It passes the record to keep first, and returns the report, if it got that far, even with an error.
func Soak(ctx context.Context, log io.Writer, r *rig.Rig, o SoakOptions, keep func(*history.Record) error) (*SoakReport, error) {
	h := &harness{Options: Options{Seed: o.Seed, Rate: o.Rate, Plain: o.Plain, Rounds: 1 + int(o.Duration/usualRound)}, log: log, rig: r}
	if err := h.awaitWhole(ctx); err != nil {
		return nil, err
	}
	if err := h.load(ctx); err != nil {
		return nil, fmt.Errorf("load the shop, which needs a new and empty cluster: %w", err)
	}
	if err := h.trade(ctx); err != nil {
		return nil, err
	}
	h.say("seed %d: trading for %s", o.Seed, o.Duration)
	record := h.endure(ctx, o.Duration)
	h.say("judging %d operations", len(record.Ops))
	var err error
	if o.FaultLog != "" {
		var faults []history.Event
		faults, err = history.ReadFaults(o.FaultLog)
		record.Events = append(record.Events, faults...)
	}
	ctx = context.WithoutCancel(ctx)
	err = errors.Join(err, keep(record), h.awaitWhole(ctx), checkLimits(record, r.Names(config.RoleRouter)))
	report, judgeErr := h.judge(ctx, record)
	if report == nil {
		return nil, errors.Join(err, judgeErr)
	}
	return &SoakReport{report, history.Stalls(record.Waits(), notableStall)}, errors.Join(err, judgeErr)
}

// endure moves the groups for the given time, or until ctx ends. A command that is under way then runs to its end.
func (h *harness) endure(ctx context.Context, d time.Duration) *history.Record {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	h.mover = newMover(h)
	var moving sync.WaitGroup
	moving.Go(func() { h.mover.run(context.WithoutCancel(ctx)) })
	h.watch(ctx)
	close(h.mover.stop)
	moving.Wait()
	return h.traffic.Stop()
}

// watch logs the stores' primaries and the cluster's problems whenever they change.
func (h *harness) watch(ctx context.Context) {
	var last string
	for sleep.For(ctx, watchEvery) {
		if now, _ := h.condition(ctx); now != last && ctx.Err() == nil {
			h.say("%s", now)
			last = now
		}
	}
}

func (h *harness) condition(ctx context.Context) (text string, whole bool) {
	status, err := h.rig.Status(ctx)
	if err != nil {
		return err.Error(), false
	}
	for _, s := range status.Stores {
		text += fmt.Sprintf("%s=%s ", s.Name, cmp.Or(s.Primary, "none"))
	}
	return text + cmp.Or(strings.Join(status.Problems, "; "), "whole"), len(status.Problems) == 0
}

func (h *harness) awaitWhole(ctx context.Context) error {
	var condition string
	err := await(ctx, "the cluster is not whole", func() (whole bool) {
		condition, whole = h.condition(ctx)
		return whole
	})
	if err != nil {
		return fmt.Errorf("%w: %s", err, condition)
	}
	return nil
}

// Print writes the report for people.
func (r *SoakReport) Print(w io.Writer) {
	for _, stall := range r.Notable {
		fmt.Fprintf(w, "%s: no checkout was committed for %s\n", stall.Start, history.Millis(stall.Length()))
	}
	r.Report.Print(w)
}
