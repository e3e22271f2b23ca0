package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"cleave/internal/base/config"
	"cleave/internal/node"
	"cleave/internal/node/postgres"
	"cleave/internal/pg/pgbackrest"
	"cleave/internal/pg/pgbin"
)

// An operator runs a person's command.
type operator struct {
	*keeper
	command
	self           *node.Report
	archiver       pgbackrest.Options
	stdout, stderr io.Writer
}

// Run runs one of pgBackRest's commands for a node of this machine.
func Run(ctx context.Context, c *config.Cluster, name string, args []string, stdout, stderr io.Writer) (err error) {
	o := operator{stdout: stdout, stderr: stderr}
	if o.command, err = parseCommand(args); err != nil {
		return err
	}
	if o.keeper, err = newKeeper(c, name); err != nil {
		return err
	}
	if o.archiver, err = login(ctx, c, o.store, o.node); err != nil {
		return err
	}
	if o.name == "" {
		return o.run(ctx, args...)
	}
	if err := pgbin.MayOwn(o.node.Dir); err != nil {
		return err
	}
	if stanza := o.value("stanza"); stanza != "" && stanza != postgres.Stanza(c, o.store, o.node) {
		return fmt.Errorf("%s does not archive to stanza %s; for an archive that no cluster uses any more, run pgbackrest itself", name, stanza)
	}
	if o.self, err = node.Status(ctx, c, o.node); err != nil || o.self.Role != node.Primary {
		return fmt.Errorf("%s is not the primary of store %s, and %s could spoil a backup that the primary is taking; run it for the primary", name, o.store.Name, o.name)
	}
	return duringTerm(ctx, c, o.node, o.self.Term, func(ctx context.Context) error {
		switch {
		case o.name == "backup":
			return o.backUpAndExpire(ctx)
		case o.name == "expire" && o.value("dry-run") == "":
			return o.expireEach(ctx)
		}
		return o.run(ctx, o.but()...)
	})
}

func (o operator) run(ctx context.Context, args ...string) error {
	cmd := o.archiver.With("log-level-stderr", "info").Command(ctx, args...)
	cmd.Stdout, cmd.Stderr = o.stdout, o.stderr
	return cmd.Run()
}

// backUpAndExpire succeeds once the backup is seen to be whole, whether or not anything can expire.
func (o operator) backUpAndExpire(ctx context.Context) error {
	held, b, err := o.newBackup(ctx, o.self, func(safely ...string) error {
		return o.run(ctx, append(o.but("expire-auto", "no-expire-auto", "no-resume"), safely...)...)
	})
	if err != nil || o.value("no-expire-auto") != "" {
		return err
	}
	wanted := o.value("expire-auto") != ""
	if err = badPages(held, b); err == nil && !wanted {
		wanted, err = held.options.ExpiresAfterBackup(ctx)
	}
	if err == nil && wanted {
		err = o.expireIn(ctx, held)
	}
	if err != nil {
		fmt.Fprintf(o.stderr, "Backup %s is whole, but %v.\n", b.Label, err)
	}
	return nil
}

// expireEach works on the repository that --repo names, or else on all. With --set it passes over those that lack that backup.
func (o operator) expireEach(ctx context.Context) error {
	_, holdings, err := o.look(ctx, o.self)
	if err != nil {
		return err
	}
	repo, set := o.value("repo"), o.value("set")
	holdings = slices.DeleteFunc(holdings, func(h *holding) bool {
		return repo != "" && repo != fmt.Sprint(h.repo.Key) || set != "" && !h.info.Lists(set, h.repo.Key)
	})
	if len(holdings) == 0 {
		return errors.New("the node has no such repository or backup; pgBackRest's `info` lists them")
	}
	for _, held := range holdings {
		err = errors.Join(err, o.expireIn(ctx, held))
	}
	return err
}

func (o operator) expireIn(ctx context.Context, held *holding) error {
	args := o.args(func(name string) bool { return name == "set" || retention.MatchString(name) })
	removed, err := o.expireAfterPoint(ctx, o.self, held.repo.Key, args...)
	for _, label := range removed {
		fmt.Fprintf(o.stdout, "Removed backup %s from %s.\n", label, held.place)
	}
	return err
}
