package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cleave/internal/ops/dev"
)

func init() { commands = append(commands, devCommand) }

func devCommand(a *app) *cobra.Command {
	var dir string
	cmd := &cobra.Command{Use: "dev", Short: "Run a trial cluster, on this machine or on several", Args: cobra.NoArgs, RunE: needsSubcommand}
	cmd.AddCommand(devUpCommand(a, &dir), devJoinCommand(a, &dir), devEnvCommand(a, &dir), devDownCommand(a, &dir), devNetworkCommand(&dir),
		devProcessCommand(a, &dir, "start", "Start one process", "running", func(cmd *cobra.Command, c *dev.Cluster, name string) error {
			if err := c.Start(name); err != nil {
				return err
			}
			return c.AwaitRunning(cmd.Context(), name)
		}),
		devProcessCommand(a, &dir, "stop", "Stop one process", "stopped", func(_ *cobra.Command, c *dev.Cluster, name string) error {
			return c.Stop(name)
		}))
	for _, sub := range cmd.Commands() {
		sub.Flags().StringVar(&dir, "dir", "", "the cluster's directory")
		_ = sub.MarkFlagRequired("dir")
		_ = sub.MarkFlagDirname("dir")
	}
	cmd.AddCommand(devLayoutCommand(a))
	return cmd
}

func needsSubcommand(cmd *cobra.Command, _ []string) error {
	_ = cmd.Usage()
	return fmt.Errorf("`%s` needs one of the commands above", cmd.CommandPath())
}

func devUpCommand(a *app, dir *string) *cobra.Command {
	var shape dev.Shape
	var templates string
	var oneControl bool
	var roundTrip func() *time.Duration
	cmd := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Create an empty cluster, or start what is not running of an existing one; return when it is ready",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkShapeFlags(cmd); err != nil {
				return err
			}
			c, err := dev.Up(cmd.Context(), *dir, dev.Options{Templates: templates, OneControl: oneControl, Shape: shape, RoundTrip: roundTrip()})
			if err != nil {
				return err
			}
			return a.print(cmd, map[string]any{"config": c.ConfigPath(), "routers": c.RouterDSNs()}, func(w io.Writer) {
				fmt.Fprintf(w, "The cluster is ready, with %d processes.\n\n", len(c.Names("")))
				fmt.Fprintf(w, "  use it:     eval \"$(cleave dev env --dir %s)\"; psql\n", shellQuote(*dir))
				for _, m := range c.Config.Control[:min(1, len(c.Config.Control))] {
					fmt.Fprintf(w, "  dashboard:  http://%s/\n", m.HTTP)
				}
				if c.RoundTrip() != 0 {
					fmt.Fprintf(w, "  round trip: %v\n", c.RoundTrip())
				}
				fmt.Fprintf(w, "  data:       %s\n", c.DataDir(""))
				fmt.Fprintf(w, "  stop it:    cleave dev down --dir %s\n", shellQuote(*dir))
			})
		},
	}
	roundTrip = roundTripFlag(cmd)
	shapeFlags(cmd, &shape)
	cmd.Flags().StringVar(&templates, "templates", "", "for cleave's own tests: where new stores are kept, to be copied")
	cmd.Flags().BoolVar(&oneControl, "one-control", false, "for cleave's own tests: one control member in place of three")
	_, _ = cmd.Flags().MarkHidden("templates"), cmd.Flags().MarkHidden("one-control")
	return cmd
}

func shapeFlags(cmd *cobra.Command, shape *dev.Shape) {
	d, flags := dev.Defaults, cmd.Flags()
	flags.StringSliceVar(&shape.Stores, "stores", nil, fmt.Sprintf("the stores; the first holds the tables in no group (default %s)", strings.Join(d.Stores, ",")))
	flags.IntVar(&shape.Nodes, "nodes", 0, fmt.Sprintf("nodes in each store: 1, 3 or 5 (default %d)", d.Nodes))
	flags.IntVar(&shape.Routers, "routers", 0, fmt.Sprintf("routers (default %d)", d.Routers))
	flags.IntVar(&shape.BasePort, "base-port", 0, fmt.Sprintf("the first router's port; all other ports follow it (default %d)", d.BasePort))
	flags.StringVar(&shape.PGBin, "pg-bin", "", "the directory of PostgreSQL's programs (default $CLEAVE_PG_BIN, or the installed ones)")
}

func checkShapeFlags(cmd *cobra.Command) error {
	for _, name := range []string{"nodes", "routers", "base-port"} {
		if n, _ := cmd.Flags().GetInt(name); n < 1 && cmd.Flags().Changed(name) {
			return fmt.Errorf("--%s must be at least 1", name)
		}
	}
	return nil
}

func devEnvCommand(a *app, dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "env --dir DIR",
		Short: "Print export lines that point cleave and PostgreSQL's clients at the cluster",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := dev.Open(*dir)
			if err != nil {
				return err
			}
			env := map[string]string{}
			var lines strings.Builder
			for _, pair := range c.Env() {
				name, value, _ := strings.Cut(pair, "=")
				env[name] = value
				fmt.Fprintf(&lines, "export %s=%s\n", name, shellQuote(value))
			}
			return a.print(cmd, env, func(w io.Writer) { fmt.Fprint(w, lines.String()) })
		},
	}
}

func devDownCommand(a *app, dir *string) *cobra.Command {
	var destroy bool
	cmd := &cobra.Command{
		Use:   "down --dir DIR",
		Short: "Stop every process, and keep the data",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := dev.Open(*dir)
			if err != nil {
				return err
			}
			end, state := c.Down, "stopped"
			if destroy {
				end, state = c.Destroy, "deleted"
			}
			if err := end(); err != nil {
				return err
			}
			return a.print(cmd, map[string]string{"dir": c.Dir, "state": state}, func(w io.Writer) { fmt.Fprintf(w, "The cluster is %s.\n", state) })
		},
	}
	cmd.Flags().BoolVar(&destroy, "delete", false, "delete the cluster and all its data too")
	return cmd
}

func devProcessCommand(a *app, dir *string, verb, short, state string, do func(*cobra.Command, *dev.Cluster, string) error) *cobra.Command {
	return &cobra.Command{
		Use:   verb + " NAME --dir DIR",
		Short: short,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := dev.Open(*dir)
			if err != nil {
				return err
			}
			name := args[0]
			if err := do(cmd, c, name); err != nil {
				return err
			}
			return a.print(cmd, map[string]any{"name": name, "state": state, "pid": c.PID(name)}, func(w io.Writer) { fmt.Fprintf(w, "%s is %s.\n", name, state) })
		},
	}
}

func shellQuote(s string) string {
	if s != "" && strings.Trim(s, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_./-") == "" {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}
