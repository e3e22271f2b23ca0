package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cleave/internal/store"
	"cleave/internal/store/group"
)

// completeNames lets the shell complete the names of groups and stores, wherever a command's usage asks for one.
func (a *app) completeNames(root *cobra.Command) {
	for _, cmd := range root.Commands() {
		usage := strings.Fields(cmd.Use)
		if len(usage) > 1 {
			if names := map[string]cobra.CompletionFunc{"GROUP": a.groupNames, "STORE": a.storeNames}[usage[1]]; names != nil {
				cmd.ValidArgsFunction = firstArgument(names)
			}
		}
		if i := slices.Index(usage, "--to"); i >= 0 && usage[i+1] == "STORE" {
			cobra.CheckErr(cmd.RegisterFlagCompletionFunc("to", a.storeNames))
		}
	}
}

func firstArgument(names cobra.CompletionFunc) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		if len(args) > 0 {
			return cobra.NoFileCompletions(cmd, args, typed)
		}
		return names(cmd, args, typed)
	}
}

func (a *app) storeNames(*cobra.Command, []string, string) (names []string, _ cobra.ShellCompDirective) {
	if c, err := a.cluster(); err == nil {
		for _, s := range c.Stores {
			names = append(names, s.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// groupNames offers nothing unless the first store answers soon.
func (a *app) groupNames(cmd *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(cmd.Context(), time.Second)
	defer cancel()
	_ = a.withStores(func(stores *store.Set) error {
		db, err := stores.First().Pool(ctx)
		if err != nil {
			return err
		}
		groups, err := group.List(ctx, db)
		for _, g := range groups {
			names = append(names, g.Name)
		}
		return err
	})
	return names, cobra.ShellCompDirectiveNoFileComp
}
