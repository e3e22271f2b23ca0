package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"cleave/internal/control"
	"cleave/internal/ops/audit"
)

func init() { commands = append(commands, auditCommand) }

// unaudited are the commands that change no cluster, or that run a process. Every other command is an action.
var unaudited = []string{
	"audit", "config", "crossings", "dashboard", "dev", "init", "list", "restore", "show", "status", "suggest", "transactions", "trial", "version",
	"control", "coordinator", "mover", "node", "router", "run",
}

// actionsOnlyWith are the commands that change something only when given this flag.
var actionsOnlyWith = map[string]string{"check": "forget-traffic", "verify": "repair"}

func auditCommand(a *app) *cobra.Command {
	var last uint
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Show who changed what, oldest first",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			client, err := control.Open(c)
			if err != nil {
				return err
			}
			defer client.Close()
			if err := audit.New(c, client).Deliver(cmd.Context()); err != nil {
				return err
			}
			entries, err := client.AuditLog(cmd.Context(), int64(last))
			if err != nil {
				return err
			}
			return a.print(cmd, entries, func(w io.Writer) {
				table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
				fmt.Fprintln(table, "TIME\tWHO\tACTION\tOUTCOME")
				for _, e := range entries {
					fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", e.Time.Format(time.RFC3339), e.Actor, e.Action, e.Outcome)
				}
				_ = table.Flush()
			})
		},
	}
	cmd.Flags().UintVar(&last, "last", 50, "how many entries to show; 0 shows all")
	return cmd
}

// auditActions makes every action under parent record its start and its outcome.
func (a *app) auditActions(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		if slices.Contains(unaudited, cmd.Name()) {
			continue
		}
		a.auditActions(cmd)
		if run := cmd.RunE; run != nil && !cmd.HasSubCommands() {
			cmd.RunE = func(cmd *cobra.Command, args []string) error {
				return a.audited(cmd, args, func() error { return run(cmd, args) })
			}
		}
	}
}

func (a *app) audited(cmd *cobra.Command, args []string, run func() error) error {
	c, err := a.cluster()
	if err != nil {
		return err
	}
	if flag, ok := actionsOnlyWith[cmd.Name()]; len(c.Control) == 0 || ok && !cmd.Flags().Changed(flag) {
		return run()
	}
	client, err := control.Open(c)
	if err != nil {
		return err
	}
	defer client.Close()
	log, action := audit.New(c, client), commandLine(cmd, args)
	if a.caller != nil {
		log.Actor = fmt.Sprintf("role %s from %s", a.caller.Role, a.caller.Host)
	}
	if err := log.Record(cmd.Context(), action, "started"); err != nil {
		return fmt.Errorf("nothing was done: %w", err)
	}
	err = run()
	outcome := "done"
	if err != nil && cmd.Context().Err() != nil {
		outcome = "interrupted"
	} else if err != nil {
		outcome = "failed: " + strings.Join(strings.Fields(err.Error()), " ")
	}
	if err := log.Record(cmd.Context(), action, outcome); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "cleave:", err) // the exit code is the action's
	}
	return err
}

func commandLine(cmd *cobra.Command, args []string) string {
	if cmd.Name() == "psql" || cmd.Name() == "pgbackrest" {
		args = args[:1] // its options can hold passwords
	}
	words := slices.Concat(strings.Fields(cmd.CommandPath())[1:], args)
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if f.Name != "config" && f.Name != "json" {
			words = append(words, "--"+f.Name+"="+f.Value.String())
		}
	})
	return strings.Join(words, " ")
}
