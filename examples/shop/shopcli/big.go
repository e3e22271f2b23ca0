package shopcli

import (
	"errors"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"cleave/examples/shop/big"
)

func bigCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "big", Short: "Move one large table under skewed writes and crashes, and compare both copies with the writers' record", Args: cobra.NoArgs}
	var o big.Options
	flags := cmd.Flags()
	cleaveFlag(cmd, &o.Cleave)
	flags.IntVar(&o.Rows, "rows", 3_000_000, "rows in the table, which take 59 bytes each in both stores")
	flags.IntVar(&o.Rate, "rate", 10_000, "rows written a second")
	flags.IntVar(&o.Together, "together", 1, "rows in each statement")
	flags.IntVar(&o.Nodes, "nodes", 1, "nodes in each store")
	flags.StringVar(&o.TargetDir, "target-dir", os.TempDir(), "where the target keeps its data; the source's is in $TMPDIR")
	flags.DurationVar(&o.Steady, "steady", 10*time.Second, "how long the writers run before and after the move, the flip and the reversal")
	flags.DurationVar(&o.Behind, "behind", 0, "pause the relay for so long before the flip, and alter the table every 10 s while it catches up")
	flags.BoolVar(&o.Kills, "kills", true, "kill the movers and each store's primary during the move")
	flags.BoolVar(&o.Plant, "plant", false, "lose one write in the target, to see the run fail")
	flags.StringToStringVar(&o.Settings, "set", nil, "PostgreSQL settings for both stores, as NAME=VALUE")
	flags.StringVar(&o.KeepIn, "keep", "", "keep the logs in this directory, even if the run passes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Rows < 10_000 || o.Rows > math.MaxInt32 || o.Rate < 1 || o.Together < 1 {
			return errors.New("--rows must be from 10000 to 2147483647, and --rate and --together at least 1")
		}
		return big.Run(cmd.Context(), cmd.OutOrStdout(), o)
	}
	return cmd
}
