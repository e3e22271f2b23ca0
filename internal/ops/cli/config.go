package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v4"

	"cleave/internal/base/config"
	"cleave/internal/ops/adopt"
	"cleave/internal/serve"
	"cleave/internal/store"
)

func init() { commands = append(commands, initCommand, configCommand, versionCommand) }

func initCommand(a *app) *cobra.Command {
	var layout config.Layout
	cmd := &cobra.Command{
		Use:   "init URL --stores NAME,...",
		Short: "Write a cluster file for an existing database",
		Long: "Init writes a cluster file in which the existing database is the store \"shared\", and puts a new secret and the\n" +
			"database's password in private files beside it. It changes nothing in the database, and overwrites no file.",
		Example: "  PGPASSWORD=... cleave init postgres://cleave@db.example.com/shop --stores orders,billing --hosts a,b,c",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(layout.Hosts) == 0 || layout.Routers < 1 {
				return errors.New("a cluster needs at least one host and one router")
			}
			if len(layout.Hosts) > 1 && len(layout.Hosts) < max(layout.Nodes, 3) {
				return fmt.Errorf("with %d hosts, losing one can take a majority with it; give %d, or one for a trial", len(layout.Hosts), max(layout.Nodes, 3))
			}
			path := cmp.Or(a.configPath, "cluster.yaml")
			result, err := adopt.Init(cmd.Context(), args[0], path, layout)
			if err != nil {
				return err
			}
			return a.print(cmd, result, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %s.\n", strings.Join(result.Files, ", "))
				for _, warning := range result.Warnings {
					fmt.Fprintln(w, "Note:", warning)
				}
				fmt.Fprintf(w, "Next, start each process on its machine with `systemctl enable --now cleave@NAME`.\n"+
					"For a trial on one machine, `cleave run --config %s` runs them all.\n", shellQuote(path))
			})
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&layout.Stores, "stores", nil, "the new stores, which cleave will run")
	flags.StringSliceVar(&layout.Hosts, "hosts", []string{"127.0.0.1"}, "the machines to spread the processes over")
	flags.IntVar(&layout.Nodes, "nodes", 3, "nodes in each new store")
	flags.IntVar(&layout.Routers, "routers", 2, "routers")
	flags.IntVar(&layout.BasePort, "base-port", 7400, "the first router's port; all other ports follow it")
	flags.StringVar(&layout.DataDir, "data-dir", "/var/lib/cleave", "where nodes and control members keep their data, from the cluster file's directory")
	return cmd
}

func configCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "config",
		Short: "Check the cluster file, and print it as cleave reads it, without its secrets",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			c.Secret = ""
			for i, s := range c.Stores {
				c.Stores[i].External = config.WithoutPassword(s.External)
			}
			text, err := yaml.Marshal(c)
			var tree map[string]any
			if err := errors.Join(err, yaml.Unmarshal(text, &tree)); err != nil {
				return err
			}
			return a.print(cmd, tree, func(w io.Writer) { _, _ = w.Write(text) })
		},
	}
}

func versionCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print cleave's version and the formats that it reads",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			version := map[string]any{"version": serve.Version, "go": runtime.Version(), "cluster_file": config.Version, "store_format": store.Format}
			return a.print(cmd, version, func(w io.Writer) {
				fmt.Fprintf(w, "cleave %s (%s, cluster file version %d, store format %d)\n", serve.Version, runtime.Version(), config.Version, store.Format)
			})
		},
	}
}
