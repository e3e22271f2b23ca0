package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
	"cleave/internal/control"
	"cleave/internal/move/mover"
	"cleave/internal/store"
)

func init() { commands = append(commands, releaseCommand) }

// errReleased keeps a command from opening such a store, which would put cleave's schema back.
var errReleased = errors.New("the cluster file names only stores; this command needs a cluster with routers and movers")

func releaseCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release FILE",
		Short: "Let a store leave the cluster with its group, once nothing crosses that group's border",
		Long:  "FILE is the store's own cluster file, with the same database and secret. The store must no longer be in this cluster's.",
		Args:  cobra.ExactArgs(1),
	}
	cmd.Flags().Bool("yes", false, "do not ask")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := a.cluster()
		own, ownErr := config.Load(args[0])
		if err := errors.Join(err, ownErr); err != nil {
			return err
		}
		name := own.Stores[0].Name
		if slices.Contains(c.StoreNames(), name) || own.Database != c.Database || own.Secrets() != c.Secrets() {
			return fmt.Errorf("%s must have this cluster's database and secret, and its first store, %s, must not be in this cluster's file", args[0], name)
		}
		ours, _ := os.Stat(c.SecretFile)
		if theirs, _ := os.Stat(own.SecretFile); os.SameFile(ours, theirs) && own.Stores[0].External == "" {
			return fmt.Errorf("a rotation would overwrite the store's secret; give %s a copy of %s", args[0], c.SecretFile)
		}
		if err := confirm(cmd, fmt.Sprintf("The routers will no longer have the tables of store %s, and it cannot come back.", name)); err != nil {
			return err
		}
		client := &mover.Client{}
		if client.Stores, err = store.Inspect(c.With(own.Stores[0])); err != nil {
			return err
		}
		defer client.Stores.Close()
		if client.Control, err = control.Open(c); err != nil {
			return err
		}
		defer client.Control.Close()
		if err := client.Release(cmd.Context(), name); err != nil {
			return err
		}
		return a.print(cmd, map[string]any{"released": name}, func(w io.Writer) {
			fmt.Fprintf(w, "Store %s is a database of its own. From now on, start its nodes with %s.\n", name, args[0])
		})
	}
	return cmd
}
