package cli

import (
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"cleave/internal/control"
	"cleave/internal/ops/dev"
	"cleave/internal/ops/status"
	"cleave/internal/store"
)

func init() { commands = append(commands, statusCommand) }

func statusCommand(a *app) *cobra.Command {
	var check, members bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the groups, the stores and every process, and what is wrong",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			slog.SetLogLoggerLevel(slog.LevelError)
			var src status.Source
			if src.Cluster, err = a.cluster(); err != nil {
				return err
			}
			if !src.Cluster.HasOnlyStores() {
				if src.Stores, err = store.Inspect(src.Cluster); err != nil {
					return err
				}
				defer src.Stores.Close()
			}
			if src.Control, err = control.Open(src.Cluster); err != nil {
				return err
			}
			defer src.Control.Close()
			if d, err := dev.Open(filepath.Dir(a.configPath)); err == nil && d.Config.Secret == src.Cluster.Secret {
				src.DSN = d.DSN
			}
			s := src.Collect(cmd.Context())
			if err := a.print(cmd, s, s.Print); err != nil {
				return err
			}
			if check && len(s.Problems) > 0 || members && !s.MembersAreWell() {
				return errors.New("the cluster has problems")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&check, "check", false, "fail if there is any problem")
	cmd.Flags().BoolVar(&members, "check-members", false, "fail unless every process is ready and every node has its vote, whatever the clients meet")
	return cmd
}
