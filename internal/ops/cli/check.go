package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"cleave/internal/move/check"
	"cleave/internal/move/traffic"
	"cleave/internal/store"
	"cleave/internal/store/group"
)

func init() { commands = append(commands, checkCommand, suggestCommand) }

// withStores runs work on the cluster's stores, which may be down.
func (a *app) withStores(work func(*store.Set) error) error {
	c, err := a.cluster()
	if err != nil {
		return err
	}
	if c.HasOnlyStores() {
		return errReleased
	}
	stores, err := store.Open(c, nil)
	if err != nil {
		return err
	}
	defer stores.Close()
	return work(stores)
}

// withFirstStore runs work once the first store answers.
func (a *app) withFirstStore(cmd *cobra.Command, work func(*store.Set) error) error {
	return a.withStores(func(stores *store.Set) error {
		if _, err := stores.First().AwaitBriefly(cmd.Context()); err != nil {
			return err
		}
		return work(stores)
	})
}

func checkCommand(a *app) *cobra.Command {
	var target, application string
	var forget, all bool
	cmd := &cobra.Command{
		Use:   "check [GROUP --to STORE]",
		Short: "Report what crosses a group's border, what blocks its move, and how hot statements are served",
		Args:  cobra.MaximumNArgs(1),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 0) != (target == "") {
			return errors.New("name a group and a store: cleave check GROUP --to STORE")
		}
		if application != "" && !forget {
			return errors.New("--application goes with --forget-traffic")
		}
		return a.withFirstStore(cmd, func(stores *store.Set) error {
			if forget {
				if err := traffic.Forget(cmd.Context(), stores, application); err != nil {
					return err
				}
			}
			switch {
			case len(args) > 0:
				return a.printCheck(cmd, stores, args[0], target, all)
			case forget:
				return a.print(cmd, map[string]bool{"forgotten": true}, func(w io.Writer) { fmt.Fprintln(w, "The recorded traffic is forgotten.") })
			}
			return a.printHot(cmd, stores, all)
		})
	}
	cmd.Flags().StringVar(&target, "to", "", "the store that the group would move to")
	cmd.Flags().BoolVar(&all, "all", false, "print every finding in full, and not only what blocks and what costs most")
	cmd.Flags().BoolVar(&forget, "forget-traffic", false, "first drop the recorded traffic, after an application has been fixed")
	cmd.Flags().StringVar(&application, "application", "", "forget only this application's traffic")
	return cmd
}

func (a *app) printCheck(cmd *cobra.Command, stores *store.Set, name, target string, all bool) error {
	report, err := check.Run(cmd.Context(), stores, name, target)
	if err != nil {
		return err
	}
	show := report.Print
	if all {
		show = report.PrintAll
	}
	if err := a.print(cmd, report, show); err != nil {
		return err
	}
	if n := len(report.With(check.BlocksMove, check.BlocksFlip)); n > 0 {
		return fmt.Errorf("%d of the findings must be dealt with before group %s can live in store %s", n, name, target)
	}
	return nil
}

func (a *app) printHot(cmd *cobra.Command, stores *store.Set, all bool) error {
	hot, err := traffic.Standings(cmd.Context(), stores, traffic.Keep)
	if err != nil {
		return err
	}
	return a.print(cmd, map[string]any{"hot": hot}, func(w io.Writer) { check.PrintHot(w, hot, all) })
}

func suggestCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "suggest",
		Short: "Propose groups from the foreign keys and the traffic, as a groups file",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withFirstStore(cmd, func(stores *store.Set) error {
				suggestions, err := check.Suggest(cmd.Context(), stores)
				if err != nil {
					return err
				}
				return a.print(cmd, suggestions, func(w io.Writer) { printSuggestions(w, suggestions) })
			})
		},
	}
}

func printSuggestions(w io.Writer, suggestions []check.Suggestion) {
	fmt.Fprintf(w, "# Review the names and owners, then run `cleave group apply` on this file.\nversion: %d\ngroups:\n", group.FileVersion)
	if len(suggestions) == 0 {
		fmt.Fprintln(w, "  [] # no foreign key or traffic ties together tables that are free to move")
	}
	for _, s := range suggestions {
		fmt.Fprintf(w, "  - name: %q # foreign keys: %d inside, %d across its border\n    owner: %q\n    tables:\n", s.Name, s.Inside, s.Crossed, s.Owner)
		for _, table := range s.Tables {
			fmt.Fprintf(w, "      - %q\n", table)
		}
	}
}
