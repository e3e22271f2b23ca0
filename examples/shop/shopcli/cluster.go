package shopcli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"cleave/examples/shop/demo"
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
	plainFlag(cmd, &o.Plain)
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
