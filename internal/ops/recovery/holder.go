package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/node"
	"cleave/internal/node/postgres"
	"cleave/internal/pg/pgbackrest"
)

// pgBackRest counts on one lock for a stanza: a backup or an expiry removes any unfinished backup that it finds. Each machine has a lock
// of its own, so these commands run only for the primary, and end with its term.
var exclusive = []string{"backup", "expire", "annotate", "stanza-create", "stanza-upgrade"}

var errDeposed = errors.New("the node is no longer its store's primary")

// duringTerm ends the work's context once the node no longer leads in a term.
func duringTerm(ctx context.Context, c *config.Cluster, n config.Node, term uint64, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		const patience = 10 * time.Second // for a supervisor that is slow to answer
		for heard := time.Now(); sleep.For(ctx, pollEvery); {
			self, err := node.Status(ctx, c, n)
			if err == nil && self.Role == node.Primary && self.Term == term {
				heard = time.Now()
			} else if err == nil || time.Since(heard) > patience {
				cancel(errDeposed)
			}
		}
	}()
	err := work(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errDeposed) {
		return errDeposed
	}
	return err
}

// Run runs one of pgBackRest's commands for a node of this machine.
func Run(ctx context.Context, c *config.Cluster, name string, args []string, stdout, stderr io.Writer) error {
	k, err := newKeeper(c, name)
	if err != nil {
		return err
	}
	options, err := login(ctx, c, k.store, k.node)
	if err != nil {
		return err
	}
	run := func(ctx context.Context, more ...string) error {
		cmd := options.With("log-level-stderr", "info").Command(ctx, slices.Concat(args, more)...)
		cmd.Stdout, cmd.Stderr = stdout, stderr
		return cmd.Run()
	}
	command := commandOf(args)
	if !slices.Contains(exclusive, command) {
		return run(ctx)
	}
	self, err := node.Status(ctx, c, k.node)
	if err != nil || self.Role != node.Primary {
		return fmt.Errorf("%s is not the primary of store %s, and %s could spoil a backup that the primary is taking; run it for the primary", name, k.store.Name, command)
	}
	return duringTerm(ctx, c, k.node, self.Term, func(ctx context.Context) (err error) {
		expire := k.expire
		switch {
		case command == "expire" && !slices.Contains(args, "--dry-run"):
			err = run(ctx, "--dry-run") // which checks the options, and shows what goes
		case command == "backup" && !slices.Contains(args, "--no-expire-auto"):
			if !slices.Contains(args, "--expire-auto") {
				expire = k.expireAfterBackup
			}
			args = slices.DeleteFunc(args, func(arg string) bool { return arg == "--expire-auto" })
			err = run(ctx, "--no-expire-auto")
		default:
			return run(ctx)
		}
		if err != nil {
			return err
		}
		return k.eachRepository(ctx, self, args, func(held *holding, retention []string) error { return expire(ctx, self, held, retention...) })
	})
}

// commandOf passes over options. Their values may be words of their own, so it looks for the commands that matter, and for those that
// take such a word as their argument.
func commandOf(args []string) string {
	for _, arg := range args {
		if slices.Contains(exclusive, arg) || slices.Contains([]string{"help", "repo-ls", "repo-get", "repo-rm"}, arg) {
			return arg
		}
	}
	return ""
}

// login returns the options with which pgBackRest can back up a node of this machine.
func login(ctx context.Context, c *config.Cluster, sc config.Store, n config.Node) (_ pgbackrest.Options, err error) {
	password := c.Secrets().InUse.Password()
	if len(c.Secrets().Accepted()) > 1 {
		if password, err = postgres.Password(ctx, c, n); err != nil {
			return nil, err
		}
	}
	noTimeouts := "PGOPTIONS=-c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0" // which are meant for applications
	if postgres.Major(n) >= 17 {
		noTimeouts += " -c transaction_timeout=0"
	}
	_, err = Open(c, c.Archive.Name)
	return append(postgres.Archiver(c, sc, n), "PGPASSWORD="+password, noTimeouts), err
}
