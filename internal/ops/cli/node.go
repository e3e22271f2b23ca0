package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/node"
	"cleave/internal/ops/recovery"
)

func init() { commands = append(commands, nodeCommand, switchoverCommand) }

func nodeCommand(a *app) *cobra.Command {
	var options node.Options
	cmd := a.roleCommand(config.RoleNode, "Run and supervise one PostgreSQL of a store", func(ctx context.Context, r role) error {
		r.cluster.KeepNode(r.name)
		r.Ready(func(ctx context.Context) error { return node.Ready(ctx, r.cluster, r.name) })
		go recovery.KeepBackups(ctx, r.cluster, r.name)
		return node.Run(ctx, r.cluster, r.name, options)
	})
	cmd.Flags().BoolVar(&options.TrustDisk, "trust-disk", false, "lead with this node's data although most nodes are empty; writes that only they held are lost")
	return cmd
}

func switchoverCommand(a *app) *cobra.Command {
	var to string
	var discard bool
	cmd := &cobra.Command{
		Use:   "switchover STORE",
		Short: "Make another node the primary of a store",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			switchover := node.Switchover
			if discard {
				switchover = node.SwitchoverDiscardingUnlogged
			}
			done, err := switchover(cmd.Context(), c, args[0], to)
			if err != nil {
				return err
			}
			return a.print(cmd, done, func(w io.Writer) {
				fmt.Fprintf(w, "%s is the primary of %s (term %d, was %s)\n", done.To, done.Store, done.Term, done.From)
			})
		},
	}
	cmd.Flags().StringVar(&to, "to", "", "the node to make the primary (default: the furthest standby)")
	cmd.Flags().BoolVar(&discard, "discard-unlogged", false, "go on although the store's unlogged tables will be emptied")
	return cmd
}
