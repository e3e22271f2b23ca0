package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"cleave/internal/ops/dev"
)

// roundTripFlag returns a function that gives the flag's value, or nil if it was left out.
func roundTripFlag(cmd *cobra.Command) func() *time.Duration {
	value := cmd.Flags().Duration("round-trip", 0, fmt.Sprintf(
		"delay every connection as a network would, by %v to %v there and back; the cluster keeps it until it is given 0", dev.ShortestRoundTrip, dev.LongestRoundTrip))
	return func() *time.Duration {
		if !cmd.Flags().Changed("round-trip") {
			return nil
		}
		return value
	}
}

func devNetworkCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:    "network --dir DIR",
		Short:  "Run the process that gives a cluster its round trip",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := dev.Open(*dir)
			if err != nil {
				return err
			}
			return c.RunNetwork(cmd.Context())
		},
	}
}
