package big

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/move/mover"
)

const (
	lookEvery = 250 * time.Millisecond
	ddlEvery  = 10 * time.Second
	caughtUp  = 1000 // ms
)

func (r *run) group(ctx context.Context) (mover.GroupStatus, error) {
	var status struct{ Groups []mover.GroupStatus }
	out, err := r.Rig.Cleave(ctx, "status", "--json")
	if json.Unmarshal([]byte(out), &status) != nil || len(status.Groups) == 0 {
		return mover.GroupStatus{}, fmt.Errorf("cleave status shows no group: %w", err)
	}
	return status.Groups[0], nil
}

// kill is due once some part of a step is done, or the step is over.
type kill struct {
	whom string // a store, for its primary, or else the movers
	due  func(mover.GroupStatus) bool
}

func copied(part float64) func(mover.GroupStatus) bool {
	return func(g mover.GroupStatus) bool {
		return g.RowsTotal > 0 && float64(g.RowsCopied) >= part*float64(g.RowsTotal)
	}
}

// move watches the command's progress, and kills on the way.
func (r *run) move(ctx context.Context) error {
	var kills []kill
	if r.Kills {
		kills = []kill{{config.RoleMover, copied(0.2)}, {source, copied(0.4)}, {target, copied(0.6)}, {config.RoleMover, func(g mover.GroupStatus) bool {
			return g.Phase == "verifying" && g.Progress > 0.9 || g.Phase == "following"
		}}}
	}
	r.steps.begin("preparing")
	ended := make(chan error, 1)
	go func() { ended <- r.command(ctx, "move", table, "--to", target) }()
	var told forecasts
	for began := time.Now(); sleep.For(ctx, lookEvery); {
		select {
		case err := <-ended:
			r.steps.begin("")
			r.steps.say("the move took %.1f s; %s", time.Since(began).Seconds(), told.judge(began))
			for _, k := range kills { // a small table is too quick for them
				err = cmp.Or(err, r.kill(ctx, k.whom))
			}
			return err
		default:
		}
		g, err := r.group(ctx)
		if err != nil {
			continue
		}
		r.steps.follow(g)
		if told = append(told, forecast{time.Now(), g.SecondsLeft}); len(kills) > 0 && kills[0].due(g) {
			if err := r.kill(ctx, kills[0].whom); err != nil {
				return err
			}
			kills = kills[1:]
		}
	}
	return context.Cause(ctx)
}

// kill crashes processes, and returns once they are back.
func (r *run) kill(ctx context.Context, whom string) error {
	names := r.Names(config.RoleMover)
	if whom != config.RoleMover {
		primary, err := r.Primary(ctx, whom)
		if err != nil {
			return err
		}
		names = []string{primary.Name}
	}
	began := time.Now()
	for _, do := range []func(string) error{r.KillTree, r.Start} {
		for _, name := range names {
			if err := do(name); err != nil {
				return err
			}
		}
	}
	waiting, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	err := r.AwaitReady(waiting)
	for ; err != nil && sleep.For(waiting, lookEvery); err = r.AwaitReady(waiting) { // whose own limit may be too short for a recovery
	}
	r.steps.say("killed %s, which was back after %.1f s", strings.Join(names, " and "), time.Since(began).Seconds())
	return err
}

// forecast is the time left that the status gave at one moment.
type forecast struct {
	at      time.Time
	seconds float64
}

type forecasts []forecast

// judge compares them with the truth, now that the move has ended.
func (all forecasts) judge(began time.Time) string {
	var ratios []string
	for _, least := range []float64{0.25, 0.5, 0.75} {
		for _, f := range all {
			if part := f.at.Sub(began).Seconds() / time.Since(began).Seconds(); f.seconds > 0 && part >= least {
				ratios = append(ratios, fmt.Sprintf("%.2f at %.0f%%", f.seconds/time.Since(f.at).Seconds(), 100*part))
				break
			}
		}
	}
	return "the time left, over the true one: " + strings.Join(ratios, ", ")
}

// fallBehind pauses the relay, and then has it catch up while the table is altered again and again.
func (r *run) fallBehind(ctx context.Context) error {
	r.steps.begin("paused")
	if err := r.command(ctx, "pause", table); err != nil {
		return err
	}
	sleep.For(ctx, r.Behind)
	r.steps.begin("catching up")
	if err := r.command(ctx, "resume", table); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	behind, done := context.WithCancel(ctx)
	tasks.Go(func() error {
		defer done()
		for sleep.For(ctx, lookEvery) {
			g, err := r.group(ctx)
			if r.steps.follow(g); err == nil && g.LagMS != nil && *g.LagMS < caughtUp {
				return nil
			}
		}
		return context.Cause(ctx)
	})
	tasks.Go(func() error {
		var longest time.Duration
		n, start := 0, time.Now()
		for ; sleep.For(behind, time.Until(start.Add(time.Duration(n)*ddlEvery+time.Second))); n++ {
			began := time.Now()
			if err := execute(ctx, r.RouterDSNs()[0], []string{`ALTER TABLE big ADD note text`, `ALTER TABLE big DROP note`}[n%2]); err != nil {
				return err
			}
			longest = max(longest, time.Since(began))
		}
		r.steps.say("caught up in %.1f s, through %d migrations of at most %.1f s", time.Since(start).Seconds(), n, longest.Seconds())
		return nil
	})
	return tasks.Wait()
}
