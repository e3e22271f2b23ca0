package cli

import (
	"context"

	"github.com/spf13/cobra"

	"cleave/internal/move/mover"
	"cleave/internal/ops/rotate"
)

func init() { commands = append(commands, rotateCommand) }

const rotateName = "rotate-secret"

func rotateCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   rotateName,
		Short: "Give the running cluster a new secret",
		Long:  "It rewrites the secret file three times. After each it waits until you have copied that to the other machines.",
		Args:  cobra.NoArgs,
	}
	skip := cmd.Flags().StringSlice("skip", nil, "members not to wait for, which are shut out until they start with the new file")
	return a.order(cmd, func(ctx context.Context, c *mover.Client, _ []string) (*answer, error) {
		cluster, err := a.cluster()
		if err != nil {
			return nil, err
		}
		show := func(text string) { c.Show(mover.Job{}, mover.Progress{Detail: text}) }
		if err := (rotate.Rotation{Cluster: cluster, Stores: c.Stores, Control: c.Control, Skip: *skip, Show: show}).Run(ctx); err != nil {
			return nil, err
		}
		return answerf(map[string]any{"rotated": true}, "the old secret opens nothing now; `cleave dashboard` prints the new passwords"), nil
	})
}
