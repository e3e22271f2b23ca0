package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"cleave/internal/control"
	"cleave/internal/move/feed"
	"cleave/internal/move/mover"
	"cleave/internal/store"
)

func init() {
	commands = append(commands, moveCommand, flipCommand, reverseCommand, verifyCommand, finishCommand, abortCommand,
		pauseCommand, resumeCommand, throttleCommand, reconcileCommand)
}

// answer is what an order prints: a value for scripts, or text for people.
type answer struct {
	value any
	text  string
}

// order makes cmd give the movers an order. An answer is printed even if an error comes with it.
func (a *app) order(cmd *cobra.Command, give func(ctx context.Context, c *mover.Client, args []string) (*answer, error)) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := a.cluster()
		if err != nil {
			return err
		}
		var line progressLine
		show := line.show
		if a.caller != nil {
			show = a.caller.Progress
		}
		client := &mover.Client{Show: func(job mover.Job, p mover.Progress) { show(progressText(job, p)) }}
		if !c.HasOnlyStores() {
			if client.Stores, err = store.Open(c, nil); err != nil {
				return err
			}
			defer client.Stores.Close()
		} else if cmd.Name() != rotateName {
			return errReleased
		}
		if client.Control, err = control.Open(c); err != nil {
			return err
		}
		defer client.Control.Close()
		got, err := give(cmd.Context(), client, args)
		line.clear()
		if got == nil {
			return err
		}
		return errors.Join(err, a.print(cmd, got.value, func(w io.Writer) { fmt.Fprintln(w, got.text) }))
	}
	return cmd
}

func answerf(value any, format string, args ...any) *answer {
	return &answer{value, fmt.Sprintf(format, args...)}
}

func moveCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move GROUP --to STORE",
		Short: "Copy a group to another store, verify the copy and keep it following",
		Long: "Copy a group to another store, verify the copy and keep it following. Applications stay on the old store until `cleave flip`.\n" +
			"The move goes on if you interrupt the command; repeat the command to watch it again.",
		Args: cobra.ExactArgs(1),
	}
	to := cmd.Flags().String("to", "", "the store to move to")
	limit := cmd.Flags().Uint32("rows-per-second", 0, "the most that the copy may take; by default it adapts to the load")
	_ = cmd.MarkFlagRequired("to")
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		name := args[0]
		job, err := c.Move(ctx, name, *to, int(*limit))
		switch {
		case err != nil:
			return nil, err
		case !job.Active():
			return answerf(map[string]any{"group": name, "to": *to}, "%s is in %s already", name, *to), nil
		}
		return answerf(map[string]any{"group": name, "from": job.From, "to": job.To, "rows": job.Verdict.Rows},
			"%s: %d rows verified equal in %s and %s, and changes are following. `cleave flip %[1]s` makes %[4]s the owner.",
			name, job.Verdict.Rows, job.From, job.To), nil
	})
}

func flipCommand(a *app) *cobra.Command {
	return a.flipping(false, "flip GROUP", "Make the store that a group is moving to its owner")
}

func reverseCommand(a *app) *cobra.Command {
	return a.flipping(true, "reverse GROUP", "Flip a group back to the store that it came from")
}

func (a *app) flipping(reverse bool, use, short string) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1),
		Long: short + ". The flip waits until it can be quick; applications see a short wait and no error.\n" +
			"It goes on waiting if you interrupt the command; --withdraw takes it back.",
	}
	o := mover.FlipOptions{Reverse: reverse}
	cmd.Flags().BoolFunc("force", "flip although some traffic would be refused afterwards, or logical replication be left behind; --force=NAME,... passes only those findings",
		func(value string) error {
			if all, err := strconv.ParseBool(value); err == nil {
				o.Force = all
			} else {
				o.Waived += "," + value
			}
			return nil
		})
	cmd.Flags().BoolVar(&o.Evict, "evict", false, "roll back slow writers, if the group is never without one")
	cmd.Flags().BoolVar(&o.Withdraw, "withdraw", false, "take back a flip that is still waiting")
	cmd.Flags().BoolVar(&o.CarryFeeds, "carry-feeds", false, "have the group's publications go on in the other store, and wait for their readers")
	cmd.MarkFlagsMutuallyExclusive("carry-feeds", "withdraw")
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		name := args[0]
		f, err := c.Flip(ctx, name, o)
		switch {
		case f.CarryFeeds && f.Refusal != "" && !o.Withdraw: // or the other store would keep its log
			return nil, errors.Join(err, feed.Forget(ctx, c.Stores, name))
		case err != nil:
			return nil, err
		case o.Withdraw:
			return answerf(map[string]any{"group": name, "withdrawn": true}, "%s stays where it was", name), nil
		}
		fields := map[string]any{"group": name, "store": f.To, "epoch": f.Epoch, "stall_ms": f.StallMS, "attempts": f.Attempts}
		got := answerf(fields, "%s is in %s at epoch %d", name, f.To, f.Epoch)
		if f.Attempts > 0 {
			got.text += fmt.Sprintf("; writes waited for %.0f ms", f.StallMS)
		}
		if o.CarryFeeds {
			var advice string
			if fields["feeds"], advice, err = a.resumeFeeds(ctx, c, name); advice != "" {
				got.text += "\n" + advice
			}
		}
		return got, err
	})
}

func verifyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "verify GROUP", Short: "Compare the two copies of a moving group, under live writes", Args: cobra.ExactArgs(1)}
	repair := cmd.Flags().Bool("repair", false, "make the following copy agree with the owner's")
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		v, err := c.Verify(ctx, args[0], *repair)
		if err != nil {
			return nil, err
		}
		got := answerf(v, "%s: %d rows compared, %d differ", args[0], v.Rows, v.Differing)
		if v.Equal && v.Differing > 0 {
			got.text += " and were repaired"
		}
		for _, d := range v.Differences {
			got.text += fmt.Sprintf("\n  %s %v: %s", d.Table, d.Key, d.Kind)
		}
		return got, v.Err(args[0])
	})
}

const endFeedsUsage = "empty the other copy although logical replication reads it"

func finishCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "finish GROUP", Short: "End a flipped group's move and empty the old copy, for good", Args: cobra.ExactArgs(1)}
	cmd.Flags().BoolP("yes", "y", false, "do not ask; a script without a terminal is never asked")
	force := cmd.Flags().Bool("force", false, endFeedsUsage)
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		c.EndFeeds = *force
		job, err := c.Finish(ctx, args[0], func(j mover.Job) error {
			if a.caller != nil {
				return nil // asked before the order was sent
			}
			return confirmFinish(cmd, args[0], "store "+j.From)
		})
		if err != nil {
			return nil, err
		}
		return answerf(map[string]any{"group": args[0], "store": job.To}, "%s is in %s, and its copy in %s is gone", args[0], job.To, job.From), nil
	})
}

func confirmFinish(cmd *cobra.Command, name, from string) error {
	return confirm(cmd, fmt.Sprintf("This deletes the copy of %s in %s, and `cleave reverse` will no longer work.", name, from))
}

func confirm(cmd *cobra.Command, warning string) error {
	if yes, _ := cmd.Flags().GetBool("yes"); yes || !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil
	}
	fmt.Fprint(os.Stderr, warning, " Go ahead? [y/N] ")
	reply := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		reply <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case word := <-reply:
		if word == "y" || word == "yes" {
			return nil
		}
	case <-cmd.Context().Done():
		fmt.Fprintln(os.Stderr)
	}
	return errors.New("not confirmed; nothing was changed")
}

func abortCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "abort GROUP", Short: "Undo a move that has not flipped, or has been reversed", Args: cobra.ExactArgs(1)}
	force := cmd.Flags().Bool("force", false, endFeedsUsage)
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		c.EndFeeds = *force
		job, err := c.Abort(ctx, args[0])
		if err != nil {
			return nil, err
		}
		result := map[string]any{"group": args[0], "store": job.From}
		if job.Leftover != "" {
			return answerf(result, "%s stays in %s. The mover will tidy up when it can (%s)", args[0], job.From, job.Leftover), nil
		}
		return answerf(result, "%s stays in %s, and its copy in %s is gone", args[0], job.From, job.To), nil
	})
}

func pauseCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "pause GROUP", Short: "Pause a group's move", Args: cobra.ExactArgs(1)}
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		return pace(ctx, c, args[0], (*mover.Job).Pause)
	})
}

func resumeCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "resume GROUP", Short: "Resume a paused move", Args: cobra.ExactArgs(1)}
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		return pace(ctx, c, args[0], func(j *mover.Job) { j.Paused = false })
	})
}

func throttleCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "throttle GROUP ROWS_PER_SECOND", Short: "Limit the rate of a group's copy; 0 lifts the limit", Args: cobra.ExactArgs(2)}
	return a.order(cmd, func(ctx context.Context, c *mover.Client, args []string) (*answer, error) {
		limit, err := strconv.ParseUint(args[1], 10, 31)
		if err != nil {
			return nil, fmt.Errorf("%q is not a number of rows a second", args[1])
		}
		return pace(ctx, c, args[0], func(j *mover.Job) { j.Limit = int(limit) })
	})
}

func pace(ctx context.Context, c *mover.Client, name string, change func(*mover.Job)) (*answer, error) {
	job, err := c.Pace(ctx, name, change)
	if err != nil {
		return nil, err
	}
	got := answerf(map[string]any{"group": name, "paused": job.Paused, "rows_per_second": job.Limit}, "the move of %s is running", name)
	if job.Paused {
		got.text = fmt.Sprintf("the move of %s is paused", name)
	}
	if job.Limit > 0 {
		got.text += fmt.Sprintf(", with a limit of %d rows a second", job.Limit)
	}
	return got, nil
}

func reconcileCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "reconcile", Short: "Compare the stores' schemas after DDL that bypassed the routers, and allow flips again", Args: cobra.NoArgs}
	return a.order(cmd, func(ctx context.Context, c *mover.Client, _ []string) (*answer, error) {
		if err := c.Reconcile(ctx); err != nil {
			return nil, err
		}
		return answerf(map[string]any{"reconciled": true}, "the stores' schemas agree; each move is verified again before it flips"), nil
	})
}
