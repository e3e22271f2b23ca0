package cli

import (
	"context"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/move/mover"
	"cleave/internal/ops/recovery"
)

func init() { commands = append(commands, moverCommand) }

func moverCommand(a *app) *cobra.Command {
	return a.roleCommand(config.RoleMover, "Run a mover, which copies, verifies and flips groups", func(ctx context.Context, r role) error {
		r.Ready(nil)
		go recovery.KeepPoints(ctx, r.cluster)
		return mover.Run(ctx, r.cluster, r.name, r.Control)
	})
}
