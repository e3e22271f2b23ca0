package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"cleave/internal/coordinator"
	"cleave/internal/store"
)

func init() { commands = append(commands, transactionsCommand) }

func transactionsCommand(a *app) *cobra.Command {
	var minAge time.Duration
	cmd := &cobra.Command{
		Use:   "transactions",
		Short: "List the transactions that are in doubt, and say what each is waiting for",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withStores(func(stores *store.Set) error {
				doubts, unread := coordinator.Doubts(cmd.Context(), stores, minAge)
				return errors.Join(unread, a.print(cmd, doubts, func(w io.Writer) {
					if len(doubts) == 0 && unread == nil {
						fmt.Fprintln(w, "No transaction is in doubt.")
					}
					for _, d := range doubts {
						fmt.Fprintf(w, "%s by %s, prepared on %s for %.1f s\n  %s\n", cmp.Or(d.Transaction, d.GID), d.User, d.Store, d.Seconds, d.Explanation)
					}
				}))
			})
		},
	}
	cmd.Flags().DurationVar(&minAge, "older-than", 500*time.Millisecond, "list only transactions that have been prepared this long")
	return cmd
}
