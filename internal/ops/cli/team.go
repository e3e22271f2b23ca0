package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"cleave/internal/base/config"
	"cleave/internal/router/order"
	"cleave/internal/store"
	"cleave/internal/store/group"
)

// teamCommands are those that a group's team may give through a router. The first argument of each is the group.
var teamCommands = []func(*app) *cobra.Command{
	checkCommand, moveCommand, flipCommand, reverseCommand, verifyCommand, finishCommand, abortCommand,
	pauseCommand, resumeCommand, throttleCommand, feedsCommand, trialCommand,
}

// administratorFlags can harm other teams.
var administratorFlags = []string{"force", "forget-traffic"}

// offerToTeams lets each of the team commands be sent to a router.
func (a *app) offerToTeams(root *cobra.Command) {
	for _, command := range teamCommands {
		cmd, _, _ := root.Find([]string{command(a).Name()})
		router := cmd.Flags().String("router", "", "act as your own role, with no cluster file: postgres://ROLE@ROUTER/DATABASE (default $CLEAVE_ROUTER)")
		run := cmd.RunE
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if *router == "" && a.configPath == "" {
				*router = os.Getenv("CLEAVE_ROUTER")
			}
			if *router == "" {
				return run(cmd, args)
			}
			return sendOrder(cmd, args, *router)
		}
	}
}

func sendOrder(cmd *cobra.Command, args []string, router string) error {
	if cmd.Name() == "finish" {
		if err := confirmFinish(cmd, args[0], "its old store"); err != nil {
			return err
		}
	}
	var line progressLine
	defer line.clear()
	o := order.Order{Words: []string{cmd.Name()}, Output: line.before(cmd.OutOrStdout()), Progress: line.show}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if f.Name != "config" && f.Name != "router" {
			o.Words = append(o.Words, "--"+f.Name+"="+f.Value.String())
		}
	})
	o.Words = slices.Concat(o.Words, []string{"--"}, args)
	return order.Give(cmd.Context(), router, o)
}

// takeOrders runs teams' commands inside a router. It knows no other command, and no flag that names a file.
func takeOrders(c *config.Cluster) order.Handler {
	return func(ctx context.Context, o order.Order) error {
		a := &app{loaded: c, caller: &o}
		root := a.root()
		root.CompletionOptions.DisableDefaultCmd = true
		for _, command := range teamCommands {
			cmd := command(a)
			run := cmd.RunE
			cmd.RunE = func(cmd *cobra.Command, args []string) error {
				if err := a.admit(cmd, args); err != nil {
					return err
				}
				return run(cmd, args)
			}
			root.AddCommand(cmd)
		}
		a.auditActions(root)
		root.SetArgs(append([]string{}, o.Words...)) // nil would mean this process's own
		root.SetOut(o.Output)
		root.SetErr(o.Output)
		return root.ExecuteContext(ctx)
	}
}

func (a *app) admit(cmd *cobra.Command, args []string) error {
	for _, flag := range administratorFlags {
		if cmd.Flags().Changed(flag) {
			return fmt.Errorf("--%s can harm other teams, so it takes the cluster file; ask an administrator", flag)
		}
	}
	if len(args) == 0 {
		return errors.New("name a group")
	}
	return a.withFirstStore(cmd, func(stores *store.Set) error {
		return group.Admit(cmd.Context(), stores, args[0], a.caller.Role)
	})
}
