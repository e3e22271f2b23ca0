package shopcli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cleave/examples/shop/bench"
	"cleave/examples/shop/demo"
	"cleave/examples/shop/history"
	"cleave/examples/shop/traffic"
)

// cleaveFlag adds --cleave to a command that starts a cluster, and makes the path absolute before it runs.
func cleaveFlag(cmd *cobra.Command, path *string) {
	self, _ := os.Executable() // without it the default is looked up in PATH
	cmd.Flags().StringVar(path, "cleave", filepath.Join(filepath.Dir(self), "cleave"), "the cleave program")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		found, err := exec.LookPath(*path)
		if err != nil {
			return fmt.Errorf("run `make build`, or name the cleave program with --cleave: %w", err)
		}
		*path, err = filepath.Abs(found)
		return err
	}
}

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "demo", Short: "Start a cluster, split a live shop's database, and judge every promise", Args: cobra.NoArgs}
	var o demo.Options
	cleaveFlag(cmd, &o.Cleave)
	cmd.Flags().Float64Var(&o.Rate, "rate", 0, "flash-sale orders a second (default: 50 to 1000, by the idle cores)")
	cmd.Flags().DurationVar(&o.Pause, "pause", 8*time.Second, "how long the shop trades after each cutover")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !cmd.Flags().Changed("rate") {
			if o.Rate, err = demo.FairRate(cmd.Context()); err != nil {
				return fmt.Errorf("cannot tell how busy this machine is, so give --rate: %w", err)
			}
		}
		if err := (traffic.Load{Name: "flash", Rate: o.Rate}).Validate(); err != nil {
			return err
		}
		if o.Pause <= 0 {
			return errors.New("--pause must be positive")
		}
		if err := demo.Run(cmd.Context(), cmd.OutOrStdout(), o); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "Every promise held.")
		return nil
	}
	return cmd
}

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bench", Short: "Find the highest order rate that keeps its p99, unsplit and split", Args: cobra.NoArgs}
	var o bench.Options
	show, flags := output(cmd), cmd.Flags()
	cleaveFlag(cmd, &o.Cleave)
	only := flags.String("only", "", "measure one side: unsplit or split")
	config := flags.String("config", "", "the cluster file of a new and empty cluster to use, in place of one on this machine")
	flags.Float64Var(&o.Load.Rate, "from", 100, "the rate at which the search starts")
	flags.StringVar(&o.Load.Name, "load", "flash", strings.Join(traffic.CheckoutLoads, ", "))
	flags.StringVar(&o.Load.Style, "style", traffic.Statements, strings.Join(traffic.StyleNames(), ", "))
	flags.IntVar(&o.Load.Conns, "conns", 0, "connections (default: whichever number does best)")
	beside := flags.StringArray("beside", nil, "another load to run in every trial, written as for the run command")
	flags.BoolVar(&o.Literals, "literals", false, literalsUsage)
	flags.IntVar(&o.Routers, "routers", 2, "routers of the split cluster")
	flags.DurationVar(&o.P99, "p99", 100*time.Millisecond, "the latency that 99% of orders must keep")
	flags.DurationVar(&o.Trial, "trial", 3*time.Second, "length of a trial in the search; the reported one is three times as long")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		o.Sides = []string{bench.Unsplit, bench.Split}
		if o.Beside, err = parseLoads(*beside); err != nil {
			return err
		}
		switch {
		case !slices.Contains(traffic.CheckoutLoads, o.Load.Name):
			return fmt.Errorf("--load must be one of %s", strings.Join(traffic.CheckoutLoads, ", "))
		case o.Trial <= 0 || o.P99 <= 0:
			return errors.New("--trial and --p99 must be positive")
		case slices.Contains(o.Sides, *only):
			o.Sides = []string{*only}
		case *only != "":
			return errors.New("--only must be unsplit or split")
		}
		if err := o.Load.Validate(); err != nil {
			return err
		}
		if *config != "" {
			if o.Existing, err = attach(cmd.Context(), *config, o.Cleave); err != nil {
				return err
			}
		}
		results, err := bench.Run(cmd.Context(), cmd.ErrOrStderr(), o)
		if err != nil {
			return err
		}
		return show(results, func(w io.Writer) {
			for _, r := range results {
				fmt.Fprintf(w, "%s, %s, %d connections, p99 %s: %.0f orders/s\n", r.Side, o.Load.Label(), r.Conns, history.Millis(r.P99), r.Goodput)
			}
		})
	}
	return cmd
}
