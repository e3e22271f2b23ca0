package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"cleave/internal/node"
	"cleave/internal/node/postgres"
	"cleave/internal/store"
)

// pgBackRest's `expire` removes every backup that it did not know when it began. After a pause, that includes a successor's, and
// a repository has nothing to fence it with. So it only ever runs dry. The node then shows that it has no successor yet, and removes
// what the dry run has named. No later primary needs any of that, however late it goes.

// expireAfterBackup leaves that to the owner if the configuration says so.
func (k *keeper) expireAfterBackup(ctx context.Context, self *node.Report, held *holding, args ...string) error {
	if wanted, err := held.options.ExpiresAfterBackup(ctx); !wanted {
		return err
	}
	return k.expire(ctx, self, held, args...)
}

// expire takes further options of pgBackRest's command.
func (k *keeper) expire(ctx context.Context, self *node.Report, held *holding, args ...string) error {
	paths, err := held.options.Expired(ctx, held.stanza, args...)
	if err == nil {
		err = k.confirmTerm(ctx, self.Term)
	}
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := held.options.Remove(ctx, path); err != nil {
			return err
		}
	}
	slog.Info("expired backups and log", "in", held.place, "paths", len(paths))
	return nil
}

// confirmTerm succeeds only if no other node had been promoted after that term when it was called.
func (k *keeper) confirmTerm(ctx context.Context, term uint64) error {
	conn, err := postgres.Connect(ctx, k.cluster, k.node)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := store.Sync(ctx, conn); err != nil {
		return err
	}
	now, err := node.Status(ctx, k.cluster, k.node)
	if err == nil && now.Term != term {
		return errDeposed
	}
	return err
}

// eachRepository is for a person's command. It works on the repository that --repo names, or else on all, and passes on the options
// that say what expires.
func (k *keeper) eachRepository(ctx context.Context, self *node.Report, args []string, work func(*holding, []string) error) error {
	var repo string
	var retention []string
	for i, arg := range args {
		name, value, joined := strings.Cut(arg, "=")
		if !joined && i+1 < len(args) {
			value = args[i+1]
		}
		if name == "--repo" {
			repo = value
		} else if name == "--set" || strings.HasPrefix(name, "--repo") && strings.Contains(name, "-retention-") {
			retention = append(retention, name+"="+value)
		}
	}
	_, holdings, err := k.look(ctx, self)
	for _, held := range holdings {
		if err == nil && (repo == "" || repo == fmt.Sprint(held.repo.Key)) {
			err = work(held, retention)
		}
	}
	return err
}
