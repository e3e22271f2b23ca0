package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/move/check"
	"cleave/internal/move/mover"
	"cleave/internal/move/traffic"
	"cleave/internal/router/trial"
	"cleave/internal/serve"
	"cleave/internal/sql/analyze"
	"cleave/internal/store/group"
)

func init() { commands = append(commands, trialCommand) }

func trialCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trial GROUP",
		Short: "Before a flip, time the real reads that it would divide, as they are and against the follower",
		Args:  cobra.ExactArgs(1),
	}
	limit := cmd.Flags().Duration("limit", 0, "fail if a read would take this much longer")
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		if *limit < 0 {
			return nil, errors.New("--limit cannot be negative")
		}
		job, err := c.Job(ctx, args[0])
		if err != nil || job.Stage != mover.Moving || job.Verdict == nil {
			return nil, cmp.Or(err, fmt.Errorf("group %s has no copy that follows it; run `cleave move` to its end first", args[0]))
		}
		timings, silent, err := a.askForTrials(ctx, job.Group)
		if err != nil {
			return nil, err
		}
		place, err := group.Locate(ctx, c.Stores, group.Group{ID: job.Group, Name: args[0]})
		if err != nil {
			return nil, err
		}
		report, err := check.Run(ctx, c.Stores, args[0], place.Peer)
		if err != nil {
			return nil, err
		}
		refused := report.Refusals()
		seen, err := traffic.Load(ctx, c.Stores)
		for _, s := range seen {
			if i := slices.IndexFunc(timings, func(t trial.Timing) bool { return t.Statement == s.Shape }); i >= 0 && s.HasRate() {
				timings[i].PerSecond += s.PerSecond()
			}
		}
		slices.SortFunc(timings, func(a, b trial.Timing) int {
			return cmp.Or(cmp.Compare(b.Fails, a.Fails), cmp.Compare(b.AfterMS-b.NowMS, a.AfterMS-a.NowMS))
		})
		if len(refused) > 0 {
			err = errors.New("something that works now would be refused after the flip")
		}
		if len(timings) > 0 && timings[0].Fails != "" {
			err = errors.New("a read that works now would fail after the flip")
		} else if len(timings) > 0 && *limit > 0 && timings[0].AfterMS-timings[0].NowMS > 1000*limit.Seconds() {
			err = fmt.Errorf("a read would take over %v longer after the flip", *limit)
		}
		return &answer{map[string]any{"reads": timings, "refused": refused, "silent": silent}, describeTrial(timings, refused, silent)}, err
	})
}

// askForTrials asks one router at a time, so that none slows another's reads.
func (a *app) askForTrials(ctx context.Context, group int) (timings []trial.Timing, silent []string, _ error) {
	c, err := a.cluster()
	if err != nil {
		return nil, nil, err
	}
	timings, silent = []trial.Timing{}, []string{}
	query := url.Values{"group": {strconv.Itoa(group)}}
	for _, r := range c.Routers {
		var more []trial.Timing
		page, err := serve.Get(ctx, c, config.Member{HTTP: r.HTTP}, trial.Page+"?"+query.Encode())
		if err = cmp.Or(err, json.Unmarshal(page, &more)); err != nil {
			silent = append(silent, fmt.Sprintf("%s: %v", r.Name, err))
		}
		for _, t := range more {
			timings = append(timings, t)
			query.Add("have", t.ID)
		}
	}
	if len(silent) == len(c.Routers) {
		return nil, nil, fmt.Errorf("no router has run the trial: %s", strings.Join(silent, "; "))
	}
	return timings, silent, nil
}

func describeTrial(timings []trial.Timing, refused []check.Finding, silent []string) string {
	const width = 160
	lines := []string{"   now ms  after ms  a second  statement"}
	if len(timings) == 0 {
		lines = []string{"Since they started, the routers have seen no read that the flip would divide."}
	}
	for _, t := range timings {
		times := fmt.Sprintf("%9.1f %9.1f", t.NowMS, t.AfterMS)
		if t.Fails != "" {
			times = fmt.Sprintf("%9.1f %9s", t.NowMS, t.Fails)
		} else if t.Untimed != "" {
			times = fmt.Sprintf("%9s %9s", "?", "?")
		}
		lines = append(lines, fmt.Sprintf("%s %9.3g  %s from %s", times, t.PerSecond, analyze.Abridge(t.Statement, width), t.Application))
		if t.Untimed != "" {
			lines = append(lines, "    Not timed: "+t.Untimed)
		}
	}
	for _, f := range refused {
		lines = append(lines, f.String())
	}
	for _, router := range silent {
		lines = append(lines, "This lacks the reads of "+router)
	}
	return strings.Join(lines, "\n")
}
