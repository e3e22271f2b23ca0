package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cleave/internal/ops/recovery"
)

func init() { commands = append(commands, restorePointCommand, restoreCommand, pgbackrestCommand) }

func restorePointCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "restore-point", Short: "Take and list the moments that the cluster can be restored to", Args: cobra.NoArgs, RunE: needsSubcommand}
	cmd.AddCommand(createPointCommand(a), listPointsCommand(a))
	return cmd
}

func createPointCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "create",
		Short: "Take a restore point now, and return once it is in the archive",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			p, err := recovery.Take(cmd.Context(), c)
			if err != nil {
				return fmt.Errorf("no restore point was taken: %w", err)
			}
			return a.print(cmd, p, func(w io.Writer) { fmt.Fprintf(w, "Restore point %s is in archive %s.\n", p.Name, c.Archive.Name) })
		},
	}
}

func listPointsCommand(a *app) *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the restore points, oldest first; the cluster need not run",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			repo, err := recovery.Open(c, cmp.Or(from, c.Archive.Name))
			if err != nil {
				return err
			}
			points, err := repo.List(cmd.Context())
			if err != nil {
				return err
			}
			reportSpoiled(cmd.ErrOrStderr(), points)
			points = slices.DeleteFunc(points, func(p recovery.Point) bool { return p.Spoiled != "" })
			return a.print(cmd, points, func(w io.Writer) {
				for _, p := range points {
					fmt.Fprintf(w, "%s  %s\n", p.Name, p.Time.Local().Format(time.RFC3339Nano)) // in full, or --to would take the point before
				}
			})
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the archive's name (default: the cluster file's)")
	return cmd
}

// reportSpoiled gives a line to each run of points that lack the same thing.
func reportSpoiled(w io.Writer, points []recovery.Point) {
	first := 0
	for i, p := range points {
		if i+1 < len(points) && points[i+1].Spoiled == p.Spoiled {
			continue
		}
		if p.Spoiled != "" {
			fmt.Fprintf(w, "The points from %s to %s cannot be restored: %s.\n", points[first].Name, p.Name, p.Spoiled)
		}
		first = i + 1
	}
}

func restoreCommand(a *app) *cobra.Command {
	var from, point string
	cmd := &cobra.Command{
		Use:   "restore [STORE...] --from ARCHIVE --to POINT",
		Short: "Fill the empty stores of a stopped cluster from a restore point",
		Long: "Restore fills the first node of each named store, or of all, so run it on that node's machine.\n" +
			"The other nodes clone it when they start. For an external store it says how to restore that, and then takes it in.",
		RunE: func(cmd *cobra.Command, names []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			r, err := recovery.NewRestorer(cmd.Context(), c, from, point)
			if err != nil {
				return err
			}
			var all []string
			for _, at := range r.Stores {
				all = append(all, at.Store)
			}
			if len(names) == 0 {
				names = all
			}
			for _, name := range names {
				fmt.Fprintf(cmd.ErrOrStderr(), "Restoring store %s to %s.\n", name, r.Name)
				if failed := r.Restore(cmd.Context(), name); failed != nil {
					err = errors.Join(err, fmt.Errorf("store %s: %w", name, failed))
				}
			}
			if err != nil {
				return err
			}
			return a.print(cmd, r.Point, func(w io.Writer) {
				fmt.Fprintf(w, "Restored %s. Start the cluster once all of %s are at %s.\n", strings.Join(names, ", "), strings.Join(all, ", "), r.Name)
				fmt.Fprintln(w, "Then repeat the `cleave move` of each group that was moving or reversible.")
			})
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the archive.name of the cluster to restore")
	cmd.Flags().StringVar(&point, "to", "", "a restore point's name, latest, or a time such as 2027-01-08T16:30:00Z for the last point up to it")
	_, _ = cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("to")
	return cmd
}

func pgbackrestCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "pgbackrest NODE -- COMMAND [OPTION...]",
		Short: "Run pgBackRest for a node of this machine, as for an extra backup, info or verify",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			return recovery.Run(cmd.Context(), c, args[0], args[1:], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
}
