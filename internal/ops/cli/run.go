package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"cleave/internal/base/config"
)

func init() { commands = append(commands, runCommand) }

func runCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "run [NAME...]",
		Short: "Run the named processes of the cluster file, or all of them, until interrupted",
		Long: "With one name, run becomes that process, whatever its role; the systemd unit uses this form.\n" +
			"Otherwise it starts each as a child, for a trial on one machine, and stops all when one ends.",
		RunE: func(cmd *cobra.Command, names []string) error {
			c, err := a.cluster()
			if err != nil {
				return err
			}
			members := c.Members()
			for _, name := range names {
				if _, err := c.Member("", name); err != nil {
					return err
				}
			}
			if len(names) > 0 {
				members = slices.DeleteFunc(members, func(m config.Member) bool { return !slices.Contains(names, m.Name) })
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			argv := func(m config.Member) []string {
				return []string{self, m.Role, "--name", m.Name, "--config", a.configPath}
			}
			if len(members) == 1 {
				return syscall.Exec(self, argv(members[0]), os.Environ())
			}
			return runChildren(cmd.Context(), members, argv)
		},
	}
}

// runChildren stops the stores last, so that the routers can drain.
func runChildren(ctx context.Context, members []config.Member, argv func(config.Member) []string) error {
	front, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	back, stopBack := context.WithCancel(context.WithoutCancel(ctx))
	var frontDone, backDone sync.WaitGroup
	for _, m := range members {
		life, done := front, &frontDone
		if m.HoldsData() {
			life, done = back, &backDone
		}
		child := exec.CommandContext(life, argv(m)[0], argv(m)[1:]...)
		child.Stdout, child.Stderr = os.Stdout, os.Stderr
		child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM} // Ctrl-C comes to us alone
		child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
		done.Go(func() { stop(errors.Join(fmt.Errorf("%s ended; its log above says why", m.Name), child.Run())) })
	}
	<-front.Done()
	frontDone.Wait()
	stopBack()
	backDone.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(front)
}
