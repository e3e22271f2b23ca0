package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"cleave/internal/move/check"
	"cleave/internal/store"
)

func init() { commands = append(commands, crossingsCommand) }

func crossingsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "crossings GROUP [--baseline FILE [--save]]",
		Short: "List what still ties a group to other tables, the costliest first, before or after its move",
		Args:  cobra.ExactArgs(1),
	}
	baseline := cmd.Flags().String("baseline", "", "show only those that this file lacks, and fail if there are any")
	save := cmd.Flags().Bool("save", false, "write the baseline")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *save && *baseline == "" {
			return errors.New("--save goes with --baseline FILE")
		}
		return a.withFirstStore(cmd, func(stores *store.Set) error {
			found, err := check.Crossings(cmd.Context(), stores, args[0])
			if err == nil && *save {
				err = saveBaseline(*baseline, found)
			}
			switch {
			case err != nil:
				return err
			case *baseline == "" || *save:
				return a.printCrossings(cmd, found, "Nothing crosses the group's border, in the schema or in the recorded traffic.")
			}
			return a.compareCrossings(cmd, found, *baseline)
		})
	}
	return cmd
}

func saveBaseline(path string, found []check.Crossing) error {
	var lines []string
	for _, c := range found {
		lines = append(lines, c.ID+"\n")
	}
	slices.Sort(lines)
	return os.WriteFile(path, []byte(strings.Join(slices.Compact(lines), "")), 0o644) //nolint:gosec // it is for a source tree, and has no values
}

func (a *app) compareCrossings(cmd *cobra.Command, found []check.Crossing, baseline string) error {
	text, err := os.ReadFile(baseline)
	if err != nil {
		return fmt.Errorf("%w; --save writes one", err)
	}
	known := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' || r == '\r' })
	found = slices.DeleteFunc(found, func(c check.Crossing) bool { return slices.Contains(known, c.ID) })
	if err := a.printCrossings(cmd, found, "Nothing new crosses the group's border."); err != nil || len(found) == 0 {
		return err
	}
	return fmt.Errorf("%s lacks %d of the group's crossings", baseline, len(found))
}

func (a *app) printCrossings(cmd *cobra.Command, found []check.Crossing, ifNone string) error {
	return a.print(cmd, found, func(w io.Writer) {
		for _, c := range found {
			fmt.Fprintln(w, c.Finding)
		}
		if len(found) == 0 {
			fmt.Fprintln(w, ifNone)
		}
	})
}
