package cli

import (
	"context"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/router"
)

func init() { commands = append(commands, routerCommand) }

func routerCommand(a *app) *cobra.Command {
	return a.roleCommand(config.RoleRouter, "Serve applications over the PostgreSQL protocol", func(ctx context.Context, r role) error {
		hurry, stop := signal.NotifyContext(context.WithoutCancel(ctx), os.Interrupt)
		defer stop()
		return router.Run(ctx, hurry, r.cluster, r.name, r.Process, takeOrders(r.cluster))
	})
}
