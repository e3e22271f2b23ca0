// Package shopcli is the sample shop's command line.
package shopcli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs one command and returns the exit code.
func Main(args []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	root := &cobra.Command{
		Use:           "shop",
		Short:         "A sample shop that runs on cleave or on one PostgreSQL, and checks every answer",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(loadCommand(), runCommand(), checkCommand(), reportCommand(), demoCommand(), benchCommand(), chaosCommand(), peakCommand(), bigCommand(), soakCommand())
	root.SetArgs(args)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "shop:", err)
		return 1
	}
	return 0
}

const (
	dsnUsage      = "connection string of a router or of PostgreSQL; the PG* variables fill in the rest"
	literalsUsage = "send literals in the simple protocol, not prepared statements"
)

// output adds --json to a command. The returned function prints a result as JSON or as text.
func output(cmd *cobra.Command) func(result any, text func(io.Writer)) error {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return func(result any, text func(io.Writer)) error {
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
		}
		text(cmd.OutOrStdout())
		return nil
	}
}
