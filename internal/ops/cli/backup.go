package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"cleave/internal/ops/backup"
	"cleave/internal/store"
)

func init() { commands = append(commands, backupCommand) }

func backupCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Write all stores, as of one moment, to a script that psql restores into one database",
		Long: "Backup writes the roles, the schema and the rows of all stores as of one moment, and nothing of cleave's own.\n" +
			"Traffic goes on, and schema changes wait. Restore it into an empty database with `psql --file FILE`.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			stores, err := store.Inspect(c)
			if err != nil {
				return err
			}
			defer stores.Close()
			sum, err := backup.Write(cmd.Context(), c, stores, args[0])
			if err != nil {
				return fmt.Errorf("no backup was written: %w", err)
			}
			for _, warning := range sum.Warnings {
				fmt.Fprintln(cmd.ErrOrStderr(), "warning:", warning)
			}
			return a.print(cmd, sum, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s: %d rows of %d tables in %d stores, as of %s.\n", args[0], sum.Rows, sum.Tables, sum.Stores, sum.Moment.Format(time.RFC3339))
			})
		},
	}
}
