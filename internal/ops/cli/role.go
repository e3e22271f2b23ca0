package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/serve"
)

// role is a long-running process that has started to serve its metrics.
type role struct {
	*serve.Process
	cluster *config.Cluster
	name    string
}

// roleCommand returns the command that runs one process of the cluster file.
func (a *app) roleCommand(kind, short string, run func(context.Context, role) error) *cobra.Command {
	var r role
	cmd := &cobra.Command{
		Use: kind + " --name " + strings.ToUpper(kind), Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if r.cluster, err = a.cluster(); err != nil {
				return err
			}
			if r.Process, err = serve.Start(r.cluster, kind, r.name); err != nil {
				return err
			}
			defer r.Close()
			return run(cmd.Context(), r)
		},
	}
	cmd.Flags().StringVar(&r.name, "name", "", "its name in the cluster file")
	_ = cmd.MarkFlagRequired("name")
	return cmd
}
