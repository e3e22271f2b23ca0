package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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

// makeRoom expires what the newest backup, which must be whole, has replaced. The next check repeats it if it fails.
func (k *keeper) makeRoom(ctx context.Context, self *node.Report, held *holding, newest pgbackrest.Backup) error {
	err := badPages(held, newest)
	if err == nil {
		err = k.expireAfterBackup(ctx, self, held)
	}
	k.expiring[held.repo.Key] = err != nil
	return err
}

// takeBackup resumes no backup, since that may have been of another node, and pgBackRest would go by the files' sizes and times.
// Nothing expires until the new one is seen to be whole.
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
	if err := options.Do(ctx, "backup", fmt.Sprint("--repo=", held.repo.Key), "--type="+kind, "--start-fast", "--no-resume", "--no-expire-auto"); err != nil {
		return b, err
	}
	_, holdings, err := k.look(ctx, self)
	if err != nil {
		return b, err
	}
	for _, now := range holdings {
		if now.repo.Key == held.repo.Key && len(now.backups) > 0 {
			b = now.backups[len(now.backups)-1]
			return b, now.whole(ctx, b.Label)
		}
	}
	return b, errors.New("it is not listed")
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
