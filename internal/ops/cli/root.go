// Package cli is cleave's command line. Each file adds its commands to the root.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/router/order"
	"cleave/internal/serve"
)

// app is what every command shares.
type app struct {
	configPath string
	json       bool

	loaded *config.Cluster
	caller *order.Order // inside a router, stands in for the person at the terminal
}

var commands []func(*app) *cobra.Command

// Main runs the command line and returns the exit code.
func Main(args []string) int {
	a := &app{}
	root := a.root()
	root.PersistentFlags().StringVar(&a.configPath, "config", os.Getenv("CLEAVE_CONFIG"), "the cluster file; $CLEAVE_CONFIG sets the default")
	for _, command := range commands {
		root.AddCommand(command(a))
	}
	a.auditActions(root)
	a.offerToTeams(root)
	a.completeNames(root)
	root.SetArgs(args)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "cleave:", err)
		return 1
	}
	return 0
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:           "cleave",
		Short:         "Split one PostgreSQL database into separately owned stores, while applications keep running",
		Version:       serve.Version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print JSON")
	return root
}

func (a *app) cluster() (*config.Cluster, error) {
	if a.loaded != nil {
		return a.loaded.Latest(), nil
	}
	if a.configPath == "" {
		return nil, errors.New("name the cluster file with --config or CLEAVE_CONFIG")
	}
	c, err := config.Load(a.configPath)
	if err == nil {
		c.Watch(context.Background(), a.configPath)
		a.loaded = c
	}
	return c, err
}

// print writes value as JSON if that was asked for, and otherwise lets text write it for people.
func (a *app) print(cmd *cobra.Command, value any, text func(w io.Writer)) error {
	if !a.json {
		text(cmd.OutOrStdout())
		return nil
	}
	enc := json.NewEncoder(cmd.OutOrStdout())
	enc.SetIndent("", "  ")
	return enc.Encode(value)
}
