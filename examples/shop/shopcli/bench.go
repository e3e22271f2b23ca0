package shopcli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cleave/examples/shop/bench"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
)

// benchFlags are the benchmark's options, and the flags from which the rest of them follow.
type benchFlags struct {
	bench.Options
	only, beside, order []string
	reverse, config     string
	rate                float64
}

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bench", Short: "Find the highest order rate that keeps its p99: unsplit, split, and through the whole split", Args: cobra.NoArgs}
	o := &benchFlags{Options: bench.Options{Size: schema.Default}}
	show, flags := output(cmd), cmd.Flags()
	cleaveFlag(cmd, &o.Cleave)
	plainFlag(cmd, &o.Size.Plain)
	flags.StringSliceVar(&o.only, "only", nil, "measure some sides: "+strings.Join(bench.Sides, ", "))
	flags.StringVar(&o.config, "config", "", "the file of a cluster to use, in place of new ones on this machine; any shop in it is dropped")
	flags.Float64Var(&o.rate, "rate", 0, "make one run at this rate, through the split unless --only says otherwise")
	flags.Float64Var(&o.Load.Rate, "from", 100, "the rate at which the search starts")
	flags.StringSliceVar(&o.order, "order", nil, "the order of the moves, such as "+strings.Join(bench.Groups(), ",")+" (default: by the seed)")
	flags.StringVar(&o.reverse, "reverse", "", "the group that is reversed and flipped again (default: by the seed)")
	flags.Uint64Var(&o.Seed, "seed", 1, "seed of the moves and the arrivals")
	flags.DurationVar(&o.Pause, "pause", 2*time.Second, "how long the shop trades before the split, and after each step")
	flags.BoolVar(&o.Timeline, "timeline", false, "show each second of a run through the split, with the step under way")
	flags.StringVar(&o.Kill, "kill", "", "with --rate: kill this store's primary after the split, and time the p99's recovery")
	flags.IntVar(&o.Size.Orders, "orders", o.Size.Orders, "orders from before the run")
	flags.StringVar(&o.Load.Name, "load", "flash", strings.Join(traffic.CheckoutLoads, ", "))
	flags.StringVar(&o.Load.Style, "style", traffic.Statements, strings.Join(traffic.StyleNames(), ", "))
	flags.IntVar(&o.Load.Conns, "conns", 0, "connections (default: by the rate)")
	flags.StringArrayVar(&o.beside, "beside", nil, "another load to run in every trial, written as for the run command")
	flags.BoolVar(&o.Literals, "literals", false, literalsUsage)
	flags.BoolVar(&o.Feeds, "feeds", false, "publish the tables that move, allow their batching, and read their changes")
	flags.IntVar(&o.Routers, "routers", 2, "routers of a new cluster")
	flags.DurationVar(&o.P99, "p99", 100*time.Millisecond, "the latency that 99% of orders must keep")
	flags.DurationVar(&o.Trial, "trial", 3*time.Second, "length of a steady trial in the search; the reported one is three times as long")
	flags.StringVar(&o.KeepIn, "keep", "", "keep the logs and records of new clusters in this directory")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if err := o.complete(flags.Changed("rate")); err != nil {
			return err
		}
		if o.config != "" {
			if o.Existing, err = attach(cmd.Context(), o.config, o.Cleave); err != nil {
				return err
			}
		}
		results, err := bench.Run(cmd.Context(), cmd.ErrOrStderr(), o.Options)
		if err != nil {
			return err
		}
		return show(results, func(w io.Writer) {
			for _, r := range results {
				fmt.Fprintln(w, r)
			}
		})
	}
	return cmd
}

func (o *benchFlags) complete(fixed bool) (err error) {
	if o.Fixed = fixed; fixed {
		o.Load.Rate = o.rate
	}
	switch {
	case !slices.Contains(traffic.CheckoutLoads, o.Load.Name):
		return fmt.Errorf("--load must be one of %s", strings.Join(traffic.CheckoutLoads, ", "))
	case o.Feeds && o.config != "":
		return errors.New("--feeds needs a new cluster")
	case o.Trial <= 0 || o.P99 <= 0 || o.Pause <= 0:
		return errors.New("--trial, --p99 and --pause must be positive")
	case slices.ContainsFunc(o.only, func(side string) bool { return !slices.Contains(bench.Sides, side) }):
		return fmt.Errorf("--only must name some of %s", strings.Join(bench.Sides, ", "))
	case o.Kill != "" && (!fixed || o.config != ""):
		return errors.New("--kill needs --rate, and a new cluster")
	case len(o.only) > 0:
		o.Sides = slices.DeleteFunc(slices.Clone(bench.Sides), func(side string) bool { return !slices.Contains(o.only, side) })
	case fixed:
		o.Sides = []string{bench.Through}
	default:
		o.Sides = bench.Sides
	}
	if o.Beside, err = parseLoads(o.beside); err != nil {
		return err
	}
	if o.Plan, err = bench.NewPlan(o.Seed, o.order, o.reverse); err != nil {
		return err
	}
	return o.Load.Validate()
}
