package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"cleave/internal/move/feed"
	"cleave/internal/move/mover"
)

func init() { commands = append(commands, feedsCommand) }

func feedsCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "feeds GROUP",
		Short: "After a flip with --carry-feeds, wait for the readers of the old store, and say where they go on",
		Args:  cobra.ExactArgs(1),
	}
	forget := cmd.Flags().Bool("forget", false, "undo --carry-feeds for a flip that has not happened, and stop reporting lost feeds")
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		if !*forget {
			feeds, text, err := a.resumeFeeds(ctx, c, args[0])
			if text == "" {
				return nil, err
			}
			return &answer{map[string]any{"feeds": feeds}, text}, err
		}
		if err := feed.Forget(ctx, c.Stores, args[0]); err != nil {
			return nil, err
		}
		return answerf(map[string]any{"forgotten": true}, "the next flip of %s will carry no feed", args[0]), nil
	})
}

func (a *app) resumeFeeds(ctx context.Context, c *mover.Client, name string) (feeds []feed.Feed, text string, _ error) {
	cluster, err := a.cluster()
	if err != nil {
		return nil, "", err
	}
	feeds, err = feed.Resume(ctx, c.Stores, name, func(text string) { c.Show(mover.Job{}, mover.Progress{Detail: text}) })
	if len(feeds) == 0 && err == nil {
		return feeds, "No feed is waiting.", err
	}
	var advice []string
	for _, f := range feeds {
		advice = append(advice, f.Advice(cluster))
	}
	return feeds, strings.Join(advice, "\n"), err
}
