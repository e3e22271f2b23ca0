package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v4"

	"cleave/internal/base/config"
	"cleave/internal/ops/dev"
)

func devLayoutCommand(a *app) *cobra.Command {
	var shape dev.Shape
	var hosts []string
	cmd := &cobra.Command{
		Use:   "layout FILE --hosts HOST,...",
		Short: "Write the file of an empty cluster on several machines",
		Long: "Layout deals out the hosts in order: to each store's primary, each router, a coordinator, the standbys and a second coordinator.\n" +
			"Copy the file, which holds the cluster's secret, to every machine, and run `cleave dev join` there.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := checkShapeFlags(cmd); err != nil {
				return err
			}
			c, err := dev.Spread(shape, hosts)
			if err != nil {
				return err
			}
			if err := writeClusterFile(args[0], c); err != nil {
				return err
			}
			placed, names := dev.Hosts(c), map[string][]string{}
			for _, m := range c.Members() {
				names[placed[m.Name]] = append(names[placed[m.Name]], m.Name)
			}
			return a.print(cmd, names, func(w io.Writer) {
				for _, host := range hosts {
					fmt.Fprintf(w, "%s: %s\n", host, strings.Join(names[host], " "))
				}
			})
		},
	}
	shapeFlags(cmd, &shape)
	cmd.Flags().StringSliceVar(&hosts, "hosts", nil, "the machines, strongest first")
	_ = cmd.MarkFlagRequired("hosts")
	return cmd
}

// writeClusterFile overwrites no file, and writes none that would not load.
func writeClusterFile(path string, c *config.Cluster) error {
	text, err := yaml.Marshal(c)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if _, err := config.Parse(path, text); err != nil {
		return errors.Join(fmt.Errorf("these options make no valid cluster: %w", err), file.Close(), os.Remove(path))
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

func devJoinCommand(a *app, dir *string) *cobra.Command {
	var launch dev.Launch
	cmd := &cobra.Command{
		Use:   "join FILE --dir DIR",
		Short: "Start what a cluster file gives to this machine, with its data and logs in DIR",
		Args:  cobra.ExactArgs(1),
	}
	host := cmd.Flags().String("host", "", "this machine's name in the file (default: every name that resolves to it)")
	wait := cmd.Flags().Bool("wait", false, "return when the whole cluster is ready, and create the superuser that \"dev env\" names")
	cmd.Flags().StringVar(&launch.Binary, "program", "", "another cleave program to run, such as an earlier release")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if launch.Binary != "" {
			if launch.Binary, err = filepath.Abs(launch.Binary); err != nil {
				return err
			}
		}
		c, err := dev.Join(*dir, args[0], *host, launch)
		if err != nil {
			return err
		}
		if *wait {
			if err := c.AwaitJoined(cmd.Context()); err != nil {
				return err
			}
		}
		return a.print(cmd, map[string]any{"config": c.ConfigPath(), "processes": c.Here(), "routers": c.RouterDSNs()}, func(w io.Writer) {
			if len(c.Here()) == 0 {
				fmt.Fprintln(w, "The file gives this machine no process.")
			} else {
				fmt.Fprintln(w, "Started here:", strings.Join(c.Here(), " "))
			}
			if *wait {
				fmt.Fprintln(w, "The cluster is ready.")
			}
		})
	}
	return cmd
}
