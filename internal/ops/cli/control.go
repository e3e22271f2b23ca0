package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/control/member"
	"cleave/internal/ops/dashboard"
)

func init() { commands = append(commands, controlCommand, dashboardCommand) }

func controlCommand(a *app) *cobra.Command {
	const short = "Run a control member, which keeps jobs and the audit log and serves the dashboard"
	return a.roleCommand(config.RoleControl, short, func(ctx context.Context, r role) error {
		r.Handle("GET /", dashboard.Start(ctx, r.cluster, r.Control))
		var m member.Member
		r.Reports(m.Secrets)
		r.Ready(func(ctx context.Context) error {
			if !m.Voting() {
				return errors.New("it has no vote yet, or no leader")
			}
			return r.Control.Ping(ctx)
		})
		return m.Run(ctx, r.cluster, r.name)
	})
}

func dashboardCommand(a *app) *cobra.Command {
	var authority bool
	cmd := &cobra.Command{
		Use:   "dashboard",
		Short: "Print the dashboard's addresses and its password",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			if authority {
				text, err := c.Secret.WebAuthority()
				if err != nil {
					return err
				}
				return a.print(cmd, map[string]any{"authority": string(text)}, func(w io.Writer) { _, _ = w.Write(text) })
			}
			var urls []string
			for _, m := range c.Control {
				if m.HTTP != "" {
					urls = append(urls, "http://"+m.HTTP+"/")
				}
			}
			if len(urls) == 0 {
				return errors.New("no control member has an http address; give one in the cluster file")
			}
			return a.print(cmd, map[string]any{"urls": urls, "password": c.Secret.HTTPPassword(), "metrics_password": c.Secret.MetricsPassword()}, func(w io.Writer) {
				fmt.Fprintln(w, strings.Join(urls, "\n"))
				fmt.Fprintln(w, "If it asks, log in with any user name and the password", c.Secret.HTTPPassword())
				fmt.Fprintln(w, "For Prometheus, one that opens only /metrics:", c.Secret.MetricsPassword())
			})
		},
	}
	cmd.Flags().BoolVar(&authority, "authority", false, "print the certificate that signs those of the http addresses instead")
	return cmd
}
