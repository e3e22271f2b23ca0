package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"cleave/internal/move/mover"
	"cleave/internal/store/group"
)

// groupTimeout ends the wait for a first store that is down.
const groupTimeout = 30 * time.Second

func init() { commands = append(commands, groupCommand) }

func groupCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "group", Short: "Declare and list groups of tables"}
	cmd.AddCommand(groupCreateCommand(a), groupApplyCommand(a), groupListCommand(a))
	return cmd
}

func groupCreateCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create GROUP --owner TEAM --tables TABLE,...",
		Short:   "Declare a group of tables that move together",
		Example: "  cleave group create orders --owner checkout --tables 'orders,order_*,sales.refunds'",
		Args:    cobra.ExactArgs(1),
	}
	var mode group.Mode
	owner := cmd.Flags().String("owner", "", "the team that owns the group")
	role := cmd.Flags().String("role", "", "a PostgreSQL role; its members may move the group, and only they may change its schema")
	tables := cmd.Flags().StringArray("tables", nil, "table names or patterns, separated by commas")
	cmd.Flags().BoolVar(&mode.Redefine, "replace", false, "change the group if it exists")
	move := moveFlag(cmd)
	_, _ = cmd.MarkFlagRequired("owner"), cmd.MarkFlagRequired("tables")
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		d := group.Declaration{Name: args[0], Owner: *owner, Role: *role, Tables: splitNames(strings.Join(*tables, ","))}
		groups, err := declare(ctx, c, []group.Declaration{d}, mode, *move)
		if err != nil {
			return nil, err
		}
		return &answer{groups[0], groupTable(groups)}, nil
	})
}

// splitNames splits at the commas that are outside SQL's double quotes.
func splitNames(list string) []string {
	quoted := false
	return strings.FieldsFunc(list, func(r rune) bool {
		quoted = quoted != (r == '"')
		return r == ',' && !quoted
	})
}

func groupApplyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "apply FILE", Short: "Create or change all the groups in a file, or none", Args: cobra.ExactArgs(1)}
	mode := group.Mode{Redefine: true}
	cmd.Flags().BoolVar(&mode.DryRun, "dry-run", false, "show the groups that would result, and change nothing")
	move := moveFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("dry-run", "move")
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		declarations, err := group.ReadFile(args[0])
		if err != nil {
			return nil, err
		}
		groups, err := declare(ctx, c, declarations, mode, *move)
		if err != nil {
			return nil, err
		}
		text := groupTable(groups)
		if mode.DryRun {
			text += "\nThis was a dry run, and changed nothing."
		}
		return &answer{groups, text}, nil
	})
}

// carrying says whether and how tables may change stores.
type carrying struct{ asked, evict bool }

func moveFlag(cmd *cobra.Command) *carrying {
	var move carrying
	cmd.Flags().BoolVar(&move.asked, "move", false, "move, flip and finish the tables that are not in the store of the group that they join")
	cmd.Flags().BoolVar(&move.evict, "evict", false, "with --move, roll back slow writers, if those tables are never without one")
	return &move
}

func declare(ctx context.Context, c *mover.Client, declarations []group.Declaration, mode group.Mode, move carrying) ([]group.Group, error) {
	for {
		limited, cancel := context.WithTimeout(ctx, groupTimeout)
		groups, err := group.Declare(limited, c.Stores, declarations, mode)
		cancel()
		if elsewhere, ok := errors.AsType[*group.ElsewhereError](err); ok && move.asked {
			var name string
			if name, err = group.Transit(ctx, c.Stores, elsewhere); err == nil {
				err = carry(ctx, c, name, elsewhere.To, move.evict)
			}
		} else if left, ok := errors.AsType[*group.TransitError](err); ok && move.asked {
			err = carryOn(ctx, c, left.Group, move.evict)
		} else {
			return groups, err
		}
		if err != nil {
			return nil, err
		}
	}
}

// carryOn sees through the trip of an earlier command.
func carryOn(ctx context.Context, c *mover.Client, name string, evict bool) error {
	job, err := c.Job(ctx, name)
	switch {
	case err != nil:
	case !job.Active():
		err = c.Settle(ctx, name)
	case job.Stage == mover.Aborting:
		_, err = c.Abort(ctx, name)
	case job.Stage == mover.Finishing:
		_, err = c.Finish(ctx, name, func(mover.Job) error { return nil })
	default:
		err = carry(ctx, c, name, job.To, evict)
	}
	return err
}

// carry takes a transit group to another store.
func carry(ctx context.Context, c *mover.Client, name, to string, evict bool) (err error) {
	var flip mover.FlipRequest
	if _, err = c.Move(ctx, name, to, 0); err == nil {
		flip, err = c.Flip(ctx, name, mover.FlipOptions{Evict: evict})
	}
	if flip.Refusal != "" { // so that the command can be given again
		c.EndFeeds = true // the target has never owned the tables
		if _, failure := c.Abort(ctx, name); failure == nil {
			return fmt.Errorf("%w\nthe tables rest in group %s until you declare the groups again", err, name)
		}
	}
	if err == nil {
		_, err = c.Finish(ctx, name, func(mover.Job) error { return nil })
	}
	if err != nil {
		return fmt.Errorf("%w\nthe tables are in group %s; repeat the command to go on, or declare the groups as they were", err, name)
	}
	return nil
}

func groupListCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the groups and their tables", Args: cobra.NoArgs}
	return a.order(cmd, func(ctx context.Context, c *mover.Client, _ []string) (*answer, error) {
		ctx, cancel := context.WithTimeout(ctx, groupTimeout)
		defer cancel()
		db, err := c.Stores.First().Pool(ctx)
		if err != nil {
			return nil, err
		}
		groups, err := group.List(ctx, db)
		if err != nil {
			return nil, err
		}
		return &answer{groups, groupTable(groups)}, nil
	})
}

func groupTable(groups []group.Group) string {
	if len(groups) == 0 {
		return "there are no groups; declare one with `cleave group create`"
	}
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, "GROUP\tOWNER\tROLE\tTABLES")
	for _, g := range groups {
		fmt.Fprintf(w, "\n%s\t%s\t%s\t%s", g.Name, g.Owner, cmp.Or(g.Role, "-"), strings.Join(g.Tables, ", "))
	}
	_ = w.Flush()
	return text.String()
}
