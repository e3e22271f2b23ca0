package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"cleave/internal/node"
	"cleave/internal/pg/pgbackrest"
)

const fullEvery = 7 // backups; those between have what has changed since the last full one

var errDue = errors.New("one is due")

func age(b pgbackrest.Backup) time.Duration { return time.Since(time.Unix(b.Timestamp.Stop, 0)) }

// A failedBackup holds the next one back, since each starts from nothing, with a checkpoint.
type failedBackup struct {
	err   error
	at    time.Time
	pause time.Duration
}

// backUp takes a backup to one repository, unless the last try has only just failed.
func (k *keeper) backUp(ctx context.Context, self *node.Report, held *holding, because error) error {
	longest := checkEvery
	if errors.Is(because, errDue) { // restore points go on meanwhile
		longest = max(longest, k.cluster.Archive.BackupInterval()/24)
	}
	last := k.failed[held.repo.Key]
	if time.Since(last.at) < min(last.pause, longest) {
		return last.err
	}
	b, err := k.takeBackup(ctx, self, held, because)
	if err != nil {
		err = fmt.Errorf("a backup to %s has failed: %w", held.place, err)
		k.failed[held.repo.Key] = failedBackup{err, time.Now(), min(max(2*last.pause, retryAfter), longest)}
		return err
	}
	delete(k.failed, held.repo.Key)
	return k.makeRoom(ctx, self, held, b)
}

// makeRoom expires what the newest backup, which must be whole, has replaced, unless the configuration leaves that to the owner.
// The next check repeats it if it fails, or has to wait for a restore point.
func (k *keeper) makeRoom(ctx context.Context, self *node.Report, held *holding, newest pgbackrest.Backup) error {
	wanted, err := held.options.ExpiresAfterBackup(ctx)
	if err = cmp.Or(badPages(held, newest), err); err == nil && wanted {
		_, err = k.expireAfterPoint(ctx, self, held.repo.Key)
	}
	if k.expiring[held.repo.Key] = err != nil; errors.Is(err, errNoLaterPoint) {
		slog.Info("an expiry waits", "because", err)
		return nil
	}
	return err
}

func (k *keeper) takeBackup(ctx context.Context, self *node.Report, held *holding, because error) (b pgbackrest.Backup, _ error) {
	options, err := login(ctx, k.cluster, k.store, k.node)
	if err != nil {
		return b, err
	}
	kind, err := k.kindFor(ctx, held)
	if err != nil {
		return b, err
	}
	slog.Info("backing up the store", "to", held.place, "type", kind, "because", because)
	_, b, err = k.newBackup(ctx, self, func(safely ...string) error {
		return options.Do(ctx, append([]string{"backup", fmt.Sprint("--repo=", held.repo.Key), "--type=" + kind, "--start-fast"}, safely...)...)
	})
	return b, err
}

// newBackup returns the one that a command takes, having seen that it is whole. The command expires nothing. It resumes no backup,
// since that may have been of another node, and pgBackRest would go by the files' sizes and times.
func (k *keeper) newBackup(ctx context.Context, self *node.Report, take func(safely ...string) error) (*holding, pgbackrest.Backup, error) {
	_, before, err := k.look(ctx, self)
	if err == nil {
		err = take("--no-resume", "--no-expire-auto")
	}
	if err != nil {
		return nil, pgbackrest.Backup{}, err
	}
	_, holdings, err := k.look(ctx, self)
	var held *holding
	var newest pgbackrest.Backup
	for _, now := range holdings {
		for _, b := range now.backups {
			if !before[0].info.Lists(b.Label, now.repo.Key) && b.Timestamp.Stop >= newest.Timestamp.Stop {
				held, newest = now, b
			}
		}
	}
	if err != nil || held == nil {
		return nil, newest, cmp.Or(err, errors.New("the new backup is not listed"))
	}
	return held, newest, held.whole(ctx, newest.Label)
}

// kindFor builds on the last full backup, which is the one that pgBackRest takes, only if that is recent and whole.
func (k *keeper) kindFor(ctx context.Context, held *holding) (string, error) {
	for _, b := range slices.Backward(held.backups) {
		if b.Type != "full" {
			continue
		}
		if age(b) >= fullEvery*k.cluster.Archive.BackupInterval() {
			break
		}
		if err := held.whole(ctx, b.Label); !errors.Is(err, errLacks) {
			return "diff", err
		}
		break
	}
	return "full", nil
}

func badPages(held *holding, b pgbackrest.Backup) error {
	if !b.Error {
		return nil
	}
	return fmt.Errorf("backup %s in %s has pages with bad checksums, so no earlier one expires; pgBackRest's `info --set=%[1]s` names their files", b.Label, held.place)
}

// damage names what has been read and found damaged, while the repository still has it.
func damage(held *holding) error {
	var names []string
	for name, damaged := range held.damaged {
		if damaged && (held.info.Lists(name, held.repo.Key) || !strings.Contains(name, "-") && len(held.backups) > 0 && name >= held.backups[0].Archive.Start) {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) == 0 {
		return nil
	}
	return fmt.Errorf("pgBackRest's `verify` has found damage in %s: %s", held.place, strings.Join(names, ", "))
}
