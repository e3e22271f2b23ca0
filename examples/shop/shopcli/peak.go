package shopcli

import (
	"errors"

	"github.com/spf13/cobra"

	"cleave/examples/shop/peak"
	"cleave/examples/shop/traffic"
)

func peakCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "peak", Short: "Move nine groups under a large application's mixed traffic, and judge every promise", Args: cobra.NoArgs}
	var o peak.Options
	flags := cmd.Flags()
	cleaveFlag(cmd, &o.Cleave)
	flags.Float64Var(&o.Rate, "rate", 1000, "transactions a second")
	flags.Float64Var(&o.Audits, "audits", 0, "REPEATABLE READ transactions over two groups, a second (default 0.2% of the rate)")
	flags.IntVar(&o.Tables, "tables", 420, "tables in all")
	flags.IntVar(&o.Routers, "routers", 2, "routers")
	flags.IntVar(&o.Moves, "moves", 9, "how many groups move")
	flags.StringSliceVar(&o.Without, "without", nil, "loads to leave out")
	flags.StringVar(&o.KeepIn, "keep", "", "keep the logs and the record in this directory, even if the run passes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Tables < 10 || o.Routers < 1 || o.Moves < 1 {
			return errors.New("--tables must be at least 10, and --routers and --moves at least 1")
		}
		loads := o.Loads()
		for _, name := range o.Without {
			loads = append(loads, traffic.Load{Name: name, Rate: 1})
		}
		for _, l := range loads {
			if err := l.Validate(); err != nil {
				return err
			}
		}
		return peak.Run(cmd.Context(), cmd.OutOrStdout(), o)
	}
	return cmd
}
