package shopcli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cleave/examples/shop/chaos"
)

func chaosCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "chaos", Short: "Strike a cluster with faults while its groups move, and judge every promise", Args: cobra.NoArgs}
	var o chaos.Options
	show, flags := output(cmd), cmd.Flags()
	cleaveFlag(cmd, &o.Cleave)
	all, unprivileged := chaos.Kinds()
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the faults and the traffic (default: a new one)")
	flags.IntVar(&o.Routers, "routers", 2, "routers")
	flags.IntVar(&o.Rounds, "rounds", 110, "rounds of one fault or two")
	flags.StringSliceVar(&o.Faults, "faults", all, "kinds of fault")
	flags.StringSliceVar(&o.Targets, "targets", chaos.Targets(), "what the faults strike")
	flags.Float64Var(&o.Pairs, "pairs", 0.3, "the share of rounds with two faults")
	flags.Float64Var(&o.Rate, "rate", 150, "orders a second")
	flags.BoolVar(&o.Sale, "sale", false, "trade a flash sale, only flip and reverse, and hold each order to 2 s")
	flags.BoolVar(&o.Day, "day", false, "add a sale that takes every step of hot rows, with migrations, a feed, a restore, a new store and slow disks")
	flags.IntVar(&o.Points, "restores", 0, "with --day, restore only so many points, evenly spread (default: all)")
	limit := flags.Duration("duration", 0, "begin no round after this time (default: no limit)")
	plainFlag(cmd, &o.Plain)
	cmd.MarkFlagsMutuallyExclusive("day", "plain")
	cmd.MarkFlagsMutuallyExclusive("day", "sale")
	flags.StringVar(&o.KeepIn, "keep", "", "keep the logs and the record in this directory, even if the run passes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Rounds < 1 || o.Pairs < 0 || o.Pairs > 1 {
			return errors.New("--rounds must be positive, and --pairs from 0 to 1")
		}
		if !flags.Changed("seed") {
			o.Seed = rand.Uint64N(1_000_000)
		}
		if !flags.Changed("faults") && os.Geteuid() != 0 {
			o.Faults = unprivileged
			fmt.Fprintf(cmd.ErrOrStderr(), "Partitions and full disks need root, so the faults are: %s\n", strings.Join(o.Faults, ", "))
		}
		if !flags.Changed("faults") && chaos.FakeTime() == "" {
			o.Faults = slices.DeleteFunc(o.Faults, func(name string) bool { return name == "clock-jump" })
			fmt.Fprintln(cmd.ErrOrStderr(), "Clock jumps need libfaketime, so there are none.")
		}
		if !flags.Changed("faults") && !o.Day {
			o.Faults = slices.DeleteFunc(o.Faults, func(name string) bool { return name == "slow-disk" || name == "two-queues" })
		}
		if *limit > 0 {
			o.Until = time.Now().Add(*limit)
		}
		report, err := chaos.Run(cmd.Context(), cmd.ErrOrStderr(), o)
		if report != nil {
			err = errors.Join(err, show(report, report.Print))
		}
		return err
	}
	return cmd
}
