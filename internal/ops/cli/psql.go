package cli

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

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
			if c.HasOnlyStores() {
				return psqlOnReleased(cmd.Context(), c, args[0], args[1:])
			}
			return a.withStores(func(stores *store.Set) error {
				s, err := stores.Get(args[0])
				if err != nil {
					return err
				}
				return psqlOnStore(cmd.Context(), c, s, args[1:])
			})
		},
	}
}

// psqlOnReleased leaves it to libpq to find the primary.
func psqlOnReleased(ctx context.Context, c *config.Cluster, name string, options []string) error {
	i := slices.Index(c.StoreNames(), name)
	if i < 0 || c.Stores[i].External != "" {
		return fmt.Errorf("there is no managed store %q in the cluster file", name)
	}
	nodes := c.Stores[i].Nodes
	address, err := url.Parse(store.NodeURL(c, nodes[0].Postgres))
	if err != nil {
		return err
	}
	for _, n := range nodes[1:] {
		address.Host += "," + n.Postgres
	}
	address.User, address.RawQuery = url.User(config.SystemUser), address.RawQuery+"&target_session_attrs=primary&connect_timeout=2"
	return runPsql(ctx, c, address.String(), c.Secret.Password(), options)
}

func psqlOnStore(ctx context.Context, c *config.Cluster, s *store.Store, options []string) error {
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
	return runPsql(ctx, c, address, password, options)
}

func runPsql(ctx context.Context, c *config.Cluster, address, password string, options []string) error {
	bin, err := pgbin.Find(c.PGBin)
	if err != nil {
		return err
	}
	// Ctrl-C cancels psql's statement, and must not end psql.
	psql := exec.CommandContext(context.WithoutCancel(ctx), filepath.Join(string(bin), "psql"), append([]string{"--dbname", address}, options...)...)
	psql.Env = append(os.Environ(), "PGPASSWORD="+password)
	psql.Stdin, psql.Stdout, psql.Stderr = os.Stdin, os.Stdout, os.Stderr
	return psql.Run()
}
