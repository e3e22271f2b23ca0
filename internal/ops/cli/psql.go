package cli

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/pg/pgbin"
	"cleave/internal/store"
)

func init() { commands = append(commands, psqlCommand) }

func psqlCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "psql STORE [-- PSQL_OPTION...]",
		Short: "Run psql on a store's primary, as cleave's own user",
		Long: "Psql bypasses the routers. Use it to create the first role of a cluster that has only managed stores, or to look\n" +
			"into one store. Send everything else through a router.",
		Example: `  cleave psql shared -- -c 'CREATE ROLE admin SUPERUSER LOGIN' -c '\password admin'`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			return a.withStores(func(stores *store.Set) error {
				s, err := stores.Get(args[0])
				if err != nil {
					return err
				}
				return runPsql(cmd.Context(), c, s, args[1:])
			})
		},
	}
}

func runPsql(ctx context.Context, c *config.Cluster, s *store.Store, options []string) error {
	bin, err := pgbin.Find(c.PGBin)
	if err != nil {
		return err
	}
	g, err := s.AwaitBriefly(ctx)
	if err != nil {
		return err
	}
	address, err := g.URL(c, s.Config)
	if err != nil {
		return err
	}
	password, err := store.Password(ctx, g.ConnConfig())
	if err != nil {
		return err
	}
	// Ctrl-C cancels psql's statement, and must not end psql.
	psql := exec.CommandContext(context.WithoutCancel(ctx), filepath.Join(string(bin), "psql"), append([]string{"--dbname", address}, options...)...)
	psql.Env = append(os.Environ(), "PGPASSWORD="+password)
	psql.Stdin, psql.Stdout, psql.Stderr = os.Stdin, os.Stdout, os.Stderr
	return psql.Run()
}
