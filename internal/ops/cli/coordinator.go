package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/coordinator"
	"cleave/internal/router"
)

func init() { commands = append(commands, coordinatorCommand) }

func coordinatorCommand(a *app) *cobra.Command {
	const short = "Run a coordinator, which settles in-doubt transactions and breaks deadlocks across stores"
	return a.roleCommand(config.RoleCoordinator, short, func(ctx context.Context, r role) error {
		batches, err := router.New(r.cluster, r.name)
		if err != nil {
			return err
		}
		defer batches.Close()
		co := coordinator.New(r.cluster, batches.Stores())
		batches.ServeHotRows(co.RPC)
		batches.ServeCuts(co.RPC)
		co.HeldUp = batches.BatchHeldUp
		r.Ready(nil)
		self := slices.IndexFunc(r.cluster.Coordinators, func(p config.Process) bool { return p.Name == r.name })
		return co.Run(ctx, config.Bound(r.cluster.Coordinators[self].Addr))
	})
}
