package shopcli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"cleave/examples/shop/chaos"
	"cleave/examples/shop/history"
	"cleave/examples/shop/rig"
	"cleave/examples/shop/traffic"
	"cleave/internal/ops/dev"
)

const soakUser = "shop"

func soakCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "soak RECORD",
		Short: "Trade and move groups on an empty cluster of yours while you strike it, and judge every promise",
		Args:  cobra.ExactArgs(1),
	}
	var o chaos.SoakOptions
	var cleave string
	show, flags := output(cmd), cmd.Flags()
	cleaveFlag(cmd, &cleave)
	config := flags.String("config", os.Getenv("CLEAVE_CONFIG"), "the cluster file")
	flags.DurationVar(&o.Duration, "duration", 10*time.Minute, "how long to trade; Ctrl-C ends it early, and the run is still judged")
	flags.StringVar(&o.FaultLog, "fault-log", "", "a file to which you add a line for each fault: START END loss|damage NAME")
	flags.Uint64Var(&o.Seed, "seed", 1, "seed of the moves and the traffic")
	flags.Float64Var(&o.Rate, "rate", 150, "orders a second")
	plainFlag(cmd, &o.Plain)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := validateSoak(*config, o, args[0]); err != nil {
			return err
		}
		existing, err := attach(cmd.Context(), *config, cleave)
		if err != nil {
			return err
		}
		report, err := chaos.Soak(cmd.Context(), cmd.ErrOrStderr(), existing, o, func(r *history.Record) error {
			file, err := history.Create(args[0])
			if err != nil {
				return err
			}
			return r.Write(file)
		})
		if report != nil {
			err = errors.Join(err, show(report, report.Print))
		}
		return err
	}
	return cmd
}

func attach(ctx context.Context, config, cleave string) (*rig.Rig, error) {
	cluster, err := dev.Attach(ctx, config, soakUser, os.Getenv("PGPASSWORD"))
	if err != nil {
		return nil, err
	}
	if len(cluster.Config.Stores) < 2 {
		return nil, errors.New("groups need somewhere to move: add a second store to the cluster")
	}
	cluster.Binary = cleave
	return &rig.Rig{Cluster: cluster}, nil
}

// validateSoak finds the mistakes that would otherwise come to light only after the run.
func validateSoak(config string, o chaos.SoakOptions, record string) error {
	if config == "" || o.Duration <= 0 {
		return errors.New("name the cluster file with --config, and give a positive --duration")
	}
	if err := (traffic.Load{Name: "flash", Rate: o.Rate}).Validate(); err != nil {
		return err
	}
	if o.FaultLog != "" {
		if _, err := history.ReadFaults(o.FaultLog); err != nil {
			return fmt.Errorf("the fault log must exist, though it may be empty: %w", err)
		}
	}
	file, err := history.Create(record)
	if err != nil {
		return fmt.Errorf("name a new file for the record: %w", err)
	}
	return errors.Join(file.Close(), os.Remove(record))
}
