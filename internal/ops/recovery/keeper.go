package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/node"
	"cleave/internal/node/postgres"
	"cleave/internal/node/wal"
)

const (
	checkEvery    = time.Minute
	gapPatience   = 10 * time.Second // for a node that has a missing segment to come back
	fetchPatience = 5 * time.Second
)

// A keeper does one node's part for the archive.
type keeper struct {
	cluster  *config.Cluster
	store    config.Store
	node     config.Node
	repo     Repository
	segments postgres.Segments
	term     uint64            // in which it was last the primary
	next     time.Time         // of the primary's next check
	gapSince map[int]time.Time // by repository
	failed   map[int]failedBackup
	expiring map[int]bool               // the expiry after the last backup has yet to succeed
	damaged  map[string]map[string]bool // see holding; by its place

	othersDamage error // that holds an expiry up; it is for `cleave status` alone
}

func newKeeper(c *config.Cluster, name string) (*keeper, error) {
	sc, i, err := node.Find(c, name)
	if err != nil {
		return nil, err
	}
	repo, err := Open(c, c.Archive.Name)
	return &keeper{cluster: c, store: sc, node: sc.Nodes[i], repo: repo, segments: postgres.SegmentsOf(sc.Nodes[i]), expiring: map[int]bool{},
		damaged: map[string]map[string]bool{}}, err
}

// KeepBackups runs beside a node until ctx ends, if the cluster has an archive. A primary backs its store up and fills the
// gaps in its archived log, and a standby learns which log it need not keep.
func KeepBackups(ctx context.Context, c *config.Cluster, name string) {
	k, err := newKeeper(c, name)
	if err != nil {
		return
	}
	go k.holdLocks(ctx)
	repeat(ctx, "back up the store", func() error {
		self, err := node.Status(ctx, c, k.node)
		switch {
		case err != nil:
		case self.Role == node.Primary && (self.Term != k.term || time.Now().After(k.next)):
			k.next = time.Time{}
			if err = duringTerm(ctx, c, k.node, self.Term, func(ctx context.Context) error { return k.lead(ctx, self) }); err == nil {
				k.next = time.Now().Add(checkEvery)
			}
		case self.Role == node.Standby && len(k.segments.Waiting()) > 0:
			err = k.follow(ctx, self)
		}
		return err
	})
}

// look returns the node's history, and what each repository has of it.
func (k *keeper) look(ctx context.Context, self *node.Report) (wal.History, []*holding, error) {
	system, err := postgres.System(k.node)
	if err != nil {
		return nil, nil, err
	}
	stanza, info, err := k.repo.stanzaOf(ctx, k.cluster, k.store, system)
	if err != nil {
		return nil, nil, err
	}
	history, err := k.segments.History(uint32(self.Term))
	holdings := holdingsOf(stanza, info, system)
	for _, held := range holdings {
		k.recallDamage(held)
	}
	return history, holdings, errors.Join(err, postgres.NoteStanza(k.cluster, k.store, k.node, stanza, info.Unencrypted))
}

// recallDamage has a holding share what earlier ones have found.
func (k *keeper) recallDamage(held *holding) {
	if known := k.damaged[held.place]; known != nil {
		held.damaged = known
	}
	k.damaged[held.place] = held.damaged
}

// lookInto is look for one repository, whose list of backups it mends first.
func (k *keeper) lookInto(ctx context.Context, self *node.Report, repo int) (wal.History, *holding, error) {
	for again := true; ; again = false {
		history, holdings, err := k.look(ctx, self)
		i := slices.IndexFunc(holdings, func(h *holding) bool { return h.repo.Key == repo })
		if err != nil || i < 0 {
			return nil, nil, cmp.Or(err, fmt.Errorf("there is no repository %d", repo))
		}
		label, err := holdings[i].info.Unlisted(ctx, holdings[i].stanza, repo)
		if err != nil || label == "" || !again {
			return history, holdings[i], err
		}
		if err := k.relist(ctx, repo, label); err != nil {
			return nil, nil, err
		}
	}
}

// relist takes the node's lock, so it fails beside a backup, which mends the list too.
func (k *keeper) relist(ctx context.Context, repo int, label string) error {
	return postgres.Archiver(k.cluster, k.store, k.node).With("repo", fmt.Sprint(repo)).Relist(ctx, label)
}

// follow lets go of the log up to the first segment that a restore could need, and that a repository lacks.
func (k *keeper) follow(ctx context.Context, self *node.Report) error {
	history, holdings, err := k.look(ctx, self)
	if err != nil {
		return err
	}
	archived := k.segments.Waiting()
	for _, held := range holdings {
		var needed wal.LSN
		if bases := held.bases(history, math.MaxUint64); len(bases) > 0 {
			needed = bases[0].start
		}
		for i, file := range archived {
			if start, other := wal.SegmentStart(file); other == nil && file == history.SegmentFile(start) && start+wal.SegmentSize > needed {
				if _, err := held.checksum(ctx, file); errors.Is(err, errLacks) {
					archived = archived[:i]
					break
				} else if err != nil {
					return err
				}
			}
		}
	}
	if len(archived) == 0 {
		return postgres.NoteArchived(k.node, "")
	}
	return postgres.NoteArchived(k.node, archived[len(archived)-1])
}

// errWaits says that a gap may yet be filled, which is no news for `cleave status`.
var errWaits = errors.New("waiting for a segment")

// lead does a primary's check, and leaves the outcome in the store.
func (k *keeper) lead(ctx context.Context, self *node.Report) error {
	if self.Term != k.term {
		history, err := k.segments.History(uint32(self.Term))
		if err == nil {
			err = k.segments.Finish(history)
		}
		if err != nil {
			return err
		}
		k.term, k.gapSince, k.failed = self.Term, map[int]time.Time{}, map[int]failedBackup{}
	}
	var trouble, waits error
	history, holdings, err := k.prepare(ctx, self)
	for _, held := range holdings {
		if err := k.keep(ctx, self, history, held); errors.Is(err, errWaits) {
			waits = err
		} else {
			trouble = errors.Join(trouble, err)
		}
	}
	trouble = errors.Join(err, trouble)
	return errors.Join(trouble, waits, k.noteTrouble(ctx, errors.Join(trouble, k.othersDamage, k.unencrypted(ctx, holdings))))
}

// prepare is look, once every repository has the stanza and the archiver may push.
func (k *keeper) prepare(ctx context.Context, self *node.Report) (wal.History, []*holding, error) {
	history, holdings, err := k.look(ctx, self)
	if err == nil && len(holdings[0].info.Unencrypted) > 0 {
		if err = k.encrypt(ctx, holdings[0]); err == nil {
			history, holdings, err = k.look(ctx, self)
		}
	}
	if err == nil && slices.ContainsFunc(holdings, (*holding).unknown) {
		if err = k.createStanza(ctx, holdings); err == nil {
			history, holdings, err = k.look(ctx, self)
		}
	}
	if err == nil {
		err = postgres.FreeArchiver(k.node, func() (err error) {
			if err = k.inherit(ctx, history, holdings); err == nil {
				history, holdings, err = k.look(ctx, self)
			}
			return err
		})
	}
	if err == nil {
		err = k.noteRepositories(ctx, holdings)
	}
	if err != nil {
		return nil, nil, err
	}
	return history, holdings, nil
}

// keep sees to it that a repository has a recent backup, and all the log since.
func (k *keeper) keep(ctx context.Context, self *node.Report, history wal.History, held *holding) error {
	last, err := held.firstWhole(ctx, held.bases(history, math.MaxUint64))
	if errors.Is(err, errLacks) {
		return k.backUp(ctx, self, held, err)
	} else if err != nil {
		return err
	}
	repo := held.repo.Key
	switch err := k.fill(ctx, held, history, last.start, wal.LSN(self.Position)); {
	case !errors.Is(err, errLacks):
		if delete(k.gapSince, repo); age(last.Backup) < k.cluster.Archive.BackupInterval() {
			delete(k.failed, repo)
			if err == nil && k.expiring[repo] && last.Label == held.backups[len(held.backups)-1].Label {
				return k.makeRoom(ctx, self, held, last.Backup)
			}
			return errors.Join(err, badPages(held, last.Backup), damage(held))
		}
		return k.backUp(ctx, self, held, errDue)
	case k.gapSince[repo].IsZero():
		k.gapSince[repo] = time.Now()
		fallthrough
	case time.Since(k.gapSince[repo]) < gapPatience:
		return fmt.Errorf("%w: %w", errWaits, err)
	default:
		return k.backUp(ctx, self, held, err)
	}
}

// fill archives the finished segments that the repository lacks and PostgreSQL is not going to push. A clone has no log from
// before its start, and a crash or a broken stream leaves segments that were never marked for the archive.
func (k *keeper) fill(ctx context.Context, held *holding, history wal.History, from, to wal.LSN) error {
	waiting := k.segments.Waiting()
	if err := k.fillHistory(ctx, held, history, waiting); err != nil {
		return err
	}
	for start, file := range history.Segments(from, to-to%wal.SegmentSize, wal.SegmentSize) {
		if _, waits := slices.BinarySearch(waiting, file); waits {
			continue
		}
		_, err := held.checksum(ctx, file)
		if errors.Is(err, errLacks) && !held.damaged[file] { // pgBackRest replaces no file
			content, failed := k.fetch(ctx, history, start)
			if failed != nil {
				return fmt.Errorf("%w, and no node gives it: %w", err, failed)
			}
			slog.Info("filling a gap in the archive", "segment", file)
			err = k.pushSegment(ctx, held.info, file, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fillHistory does the same for the timeline's history file, which PostgreSQL pushes once. A new repository has none.
func (k *keeper) fillHistory(ctx context.Context, held *holding, history wal.History, waiting []string) error {
	file := wal.HistoryFile(history.Start().Timeline)
	if _, err := held.checksum(ctx, file); !errors.Is(err, errLacks) || slices.Contains(waiting, file) {
		return nil
	}
	content, err := os.ReadFile(filepath.Join(string(k.segments.Dir), file))
	if err != nil { // the first timeline has none
		return nil
	}
	return push(ctx, held.info, file, content)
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
