package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/node"
	"cleave/internal/node/postgres"
	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
)

const (
	fullEvery     = 7 // backups; those between have what has changed since the last full one
	checkEvery    = time.Minute
	gapPatience   = 10 * time.Second // for a node that has a missing segment to come back
	fetchPatience = 5 * time.Second
)

// noTimeouts lifts those that are meant for applications.
const noTimeouts = "PGOPTIONS=-c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0"

// Login returns the options with which pgBackRest can back up a node of this machine.
func Login(ctx context.Context, c *config.Cluster, name string) (pgbackrest.Options, error) {
	sc, i, err := node.Find(c, name)
	if err != nil {
		return nil, err
	}
	password := c.Secrets().InUse.Password()
	if len(c.Secrets().Accepted()) > 1 {
		if password, err = postgres.Password(ctx, c, sc.Nodes[i]); err != nil {
			return nil, err
		}
	}
	_, err = Open(c, c.Archive.Name)
	return append(postgres.Archiver(c, sc, sc.Nodes[i]), "PGPASSWORD="+password, noTimeouts), err
}

// A keeper does one node's part for the archive.
type keeper struct {
	cluster  *config.Cluster
	store    config.Store
	node     config.Node
	repo     Repository
	segments postgres.Segments
	term     uint64    // in which it was last the primary
	next     time.Time // of the primary's next check
	gapSince time.Time
}

// KeepBackups runs beside a node until ctx ends, if the cluster has an archive. A primary backs its store up and fills the
// gaps in its archived log, and a standby learns which log it need not keep.
func KeepBackups(ctx context.Context, c *config.Cluster, name string) {
	repo, err := Open(c, c.Archive.Name)
	if err != nil {
		return
	}
	sc, i, _ := node.Find(c, name)
	k := &keeper{cluster: c, store: sc, node: sc.Nodes[i], repo: repo, segments: postgres.SegmentsOf(sc.Nodes[i])}
	repeat(ctx, "back up the store", func() error {
		self, err := node.Status(ctx, c, k.node)
		switch {
		case err != nil:
		case self.Role == node.Primary && (self.Term != k.term || time.Now().After(k.next)):
			if k.next, err = (time.Time{}), k.lead(ctx, self); err == nil {
				k.next = time.Now().Add(checkEvery)
			}
		case self.Role == node.Standby && len(k.segments.Waiting()) > 0:
			err = k.follow(ctx, self)
		}
		return err
	})
}

// look returns the node's history, and what the repository has of it.
func (k *keeper) look(ctx context.Context, self *node.Report) (wal.History, *holding, error) {
	system, err := postgres.System(k.node)
	if err != nil {
		return nil, nil, err
	}
	stanza, info, err := k.repo.stanzaOf(ctx, k.cluster, k.store, system)
	if err != nil {
		return nil, nil, err
	}
	history, err := k.segments.History(uint32(self.Term))
	return history, k.repo.holding(stanza, info, system), errors.Join(err, postgres.NoteStanza(k.cluster, k.store, k.node, stanza))
}

// follow lets go of the log up to the first segment that a restore could need, and that the repository lacks.
func (k *keeper) follow(ctx context.Context, self *node.Report) error {
	history, held, err := k.look(ctx, self)
	if err != nil {
		return err
	}
	_, needed, _ := held.lastBackup(history, math.MaxUint64)
	var last string
	for _, file := range k.segments.Waiting() {
		if start, other := wal.SegmentStart(file); other == nil && file == history.SegmentFile(start) && start+wal.SegmentSize > needed {
			if _, err := held.checksum(ctx, file); errors.Is(err, errLacks) {
				break
			} else if err != nil {
				return err
			}
		}
		last = file
	}
	return postgres.NoteArchived(k.node, last)
}

// lead sees to it that the repository has a recent backup, and all the log since.
func (k *keeper) lead(ctx context.Context, self *node.Report) error {
	if self.Term != k.term {
		history, err := k.segments.History(uint32(self.Term))
		if err == nil {
			err = k.segments.Finish(history)
		}
		if err != nil {
			return err
		}
		k.term, k.gapSince = self.Term, time.Time{}
	}
	history, held, err := k.look(ctx, self)
	if err == nil {
		err = postgres.FreeArchiver(k.node, func() error { return k.inherit(ctx, held.stanza, history) })
	}
	if err != nil {
		return err
	}
	last, start, err := held.lastBackup(history, math.MaxUint64)
	if err != nil {
		return k.backUp(ctx, held, "it has none")
	}
	switch err := k.fill(ctx, held, history, start, wal.LSN(self.Position)); {
	case !errors.Is(err, errLacks):
		if k.gapSince = (time.Time{}); age(last) < k.cluster.Archive.BackupInterval() {
			return err
		}
		return k.backUp(ctx, held, "one is due")
	case k.gapSince.IsZero():
		k.gapSince = time.Now()
		return err
	case time.Since(k.gapSince) < gapPatience:
		return err
	default:
		return k.backUp(ctx, held, err.Error())
	}
}

// fill archives the finished segments that the repository lacks and PostgreSQL is not going to push. A clone has no log from
// before its start, and a crash or a broken stream leaves segments that were never marked for the archive.
func (k *keeper) fill(ctx context.Context, held *holding, history wal.History, from, to wal.LSN) error {
	waiting := k.segments.Waiting()
	for start, file := range history.Segments(from, to-to%wal.SegmentSize, wal.SegmentSize) {
		if _, waits := slices.BinarySearch(waiting, file); waits {
			continue
		}
		_, err := held.checksum(ctx, file)
		if errors.Is(err, errLacks) {
			content, failed := k.fetch(ctx, history, start)
			if failed != nil {
				return fmt.Errorf("%w, and no node gives it: %w", err, failed)
			}
			slog.Info("filling a gap in the archive", "segment", file)
			err = k.repo.push(ctx, held.stanza, file, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetch asks the node first that answered last.
func (k *keeper) fetch(ctx context.Context, history wal.History, start wal.LSN) (_ []byte, failures error) {
	for i, n := range k.store.Nodes {
		asking, cancel := context.WithTimeout(ctx, fetchPatience)
		content, err := postgres.FetchSegment(asking, k.cluster, n, history, start)
		if cancel(); err == nil {
			k.store.Nodes = slices.Concat(k.store.Nodes[i:], k.store.Nodes[:i])
			return content, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", n.Name, err))
	}
	return nil, failures
}

func age(b pgbackrest.Backup) time.Duration { return time.Since(time.Unix(b.Timestamp.Stop, 0)) }

// backUp resumes no backup, since that may have been of another node, and pgBackRest would go by the files' sizes and times.
func (k *keeper) backUp(ctx context.Context, held *holding, because string) error {
	options, err := Login(ctx, k.cluster, k.node.Name)
	if err != nil {
		return err
	}
	if _, err := options.Run(ctx, "stanza-create"); err != nil {
		return err
	}
	kind := "full"
	if slices.ContainsFunc(held.backups, func(b pgbackrest.Backup) bool {
		return b.Type == "full" && age(b) < fullEvery*k.cluster.Archive.BackupInterval()
	}) {
		kind = "diff"
	}
	slog.Info("backing up the store", "type", kind, "because", because)
	_, err = options.Run(ctx, "backup", "--type="+kind, "--start-fast", "--no-resume")
	return err
}
