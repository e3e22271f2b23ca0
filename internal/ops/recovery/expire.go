package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"cleave/internal/node"
	"cleave/internal/node/postgres"
	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
	"cleave/internal/store"
)

// errNoLaterPoint says that an expiry would take what the newest restore point needs.
var errNoLaterPoint = errors.New("no later restore point is whole in every store")

// expire is the only way in which a backup, or the log that follows one, leaves a repository. It takes options of pgBackRest's
// command, and returns the backups that it has removed.
//
// That command goes by one stanza's list, and removes every backup that it did not know when it began. After a pause that includes
// a successor's, and a repository has nothing to fence it with. So it only ever runs dry. The node shows that a restore can do without
// what it has named, and that there is no successor yet. No later point needs any of that, however late it goes.
func (k *keeper) expire(ctx context.Context, self *node.Report, repo int, args ...string) ([]string, error) {
	k.othersDamage = nil
	history, held, err := k.lookInto(ctx, self, repo)
	if err != nil {
		return nil, err
	}
	plan, err := held.options.Expired(ctx, held.stanza, args...)
	if err != nil {
		return nil, err
	}
	plan.Backups = slices.DeleteFunc(plan.Backups, held.mayBeRunning)
	if held.losesTo(plan) {
		err = k.canDoWithout(ctx, history, held, plan)
	}
	if err == nil {
		err = k.confirmTerm(ctx, self.Term)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing has expired in %s: %w", held.place, err)
	}
	paths := plan.Paths()
	for _, path := range paths {
		if err := held.options.Remove(ctx, path); err != nil {
			return nil, err
		}
	}
	slog.Info("expired backups and log", "in", held.place, "backups", plan.Backups, "paths", len(paths))
	if left := held.without(plan).backups; len(left) > 0 && len(left) < len(held.backups) {
		_ = k.relist(ctx, repo, left[len(left)-1].Label) // or else the next backup does
	}
	return plan.Backups, nil
}

// expireAfterPoint takes a restore point if that is all that the expiry waits for.
func (k *keeper) expireAfterPoint(ctx context.Context, self *node.Report, repo int, args ...string) ([]string, error) {
	removed, err := k.expire(ctx, self, repo, args...)
	if !errors.Is(err, errNoLaterPoint) {
		return removed, err
	}
	taking, cancel := context.WithTimeout(ctx, markPatience) // the point may wait for a gap that this node must fill
	defer cancel()
	if _, failed := Take(taking, k.cluster); failed != nil {
		return nil, fmt.Errorf("%w, and none can be taken: %w", err, failed)
	}
	return k.expire(ctx, self, repo, args...)
}

// mayBeRunning is true of a backup that has begun after all the finished ones.
func (h *holding) mayBeRunning(label string) bool {
	return !h.info.Lists(label, h.repo.Key) &&
		!slices.ContainsFunc(h.backups, func(b pgbackrest.Backup) bool { return pgbackrest.Begun(b.Label) > pgbackrest.Begun(label) })
}

// losesTo is false only if a plan takes nothing but what is left of unfinished backups, and log from before the first finished one.
func (h *holding) losesTo(plan pgbackrest.Expiry) bool {
	return slices.ContainsFunc(h.info.Backups, func(b pgbackrest.Backup) bool {
		return b.Database.Repo == h.repo.Key && (slices.Contains(plan.Backups, b.Label) || plan.TakesLogFrom(b.Archive.Start))
	})
}

// without returns what a plan would leave to a restore: the backups after which it keeps all the log.
func (h *holding) without(plan pgbackrest.Expiry) *holding {
	left := *h
	left.backups = slices.DeleteFunc(slices.Clone(h.backups), func(b pgbackrest.Backup) bool {
		return slices.Contains(plan.Backups, b.Label) || b.Archive.Start < plan.KeptFrom(h.folder)
	})
	return &left
}

// canDoWithout judges a plan by names and sizes, which is quick, and then again once every byte has been read.
//
// The backup that a restore would take now must stay, with all the log after it. Whatever another expiry counts on, of this store or
// another and however late it goes, is then either left or has been replaced by something later. So they need no lock.
func (k *keeper) canDoWithout(ctx context.Context, history wal.History, held *holding, plan pgbackrest.Expiry) error {
	if err := held.keepsItsStart(ctx, history, plan); err != nil {
		return err
	}
	p, at, err := k.latestPlace(ctx, held, plan)
	if err != nil {
		return err
	}
	left := held.without(plan)
	stays := func(label string) bool {
		return slices.ContainsFunc(left.backups, func(b pgbackrest.Backup) bool { return b.Label == label })
	}
	if _, err := left.backupFor(ctx, history, at); err != nil {
		return err
	}
	if label, _ := held.backupFor(ctx, history, at); !stays(label) && at.Segment != "" && left.backups[len(left.backups)-1].Archive.Stop >= at.Segment {
		return errNoLaterPoint // the next one will rest on the newest backup
	}
	if err := k.othersRestore(ctx, p, at, false); err != nil {
		return err
	}
	read, err := held.verify(ctx)
	if err == nil {
		err = held.keepsItsStart(ctx, history, plan)
	}
	if err != nil {
		return err
	}
	label, err := held.backupFor(ctx, history, at)
	switch {
	case err != nil:
		return err
	case !stays(label):
		return fmt.Errorf("backup %s is the one that a restore would take; take a later one first", label)
	case !read.Valid[label]:
		return fmt.Errorf("pgbackrest verify has not read backup %s", label)
	}
	return k.othersRestore(ctx, p, at, true)
}

// othersRestore fails if damage keeps another store from a point. Unless it reads their stanzas, it goes by what it has found before.
func (k *keeper) othersRestore(ctx context.Context, p Point, own Place, reading bool) error {
	for i, at := range p.Stores {
		if at == own {
			continue
		}
		other := p.sources[i].held
		if k.recallDamage(other); reading {
			if _, err := other.verify(ctx); err != nil {
				return fmt.Errorf("%s: %w", other.place, err)
			}
		}
		if _, err := other.backupFor(ctx, nil, at); err != nil {
			k.othersDamage = fmt.Errorf("nothing expires until store %s has a new full backup: %w", at.Store, err)
			return err
		}
	}
	return nil
}

// latestPlace returns the newest point, which must be later than each backup that goes, and the store's place in it. There is none if the store is not
// in use, or has been released and is restored by pgBackRest itself.
func (k *keeper) latestPlace(ctx context.Context, held *holding, plan pgbackrest.Expiry) (p Point, at Place, err error) {
	if k.cluster.HasOnlyStores() {
		return p, at, nil
	}
	if p, err = k.repo.newest(ctx, held.repo.Key); err != nil {
		return p, at, err
	}
	early := func(b pgbackrest.Backup) bool { return p.Time.Unix() <= b.Timestamp.Stop } // the next point may have the store
	if i := slices.IndexFunc(p.Stores, func(at Place) bool { return at.Stanza == held.stanza && at.System == held.system }); i >= 0 {
		at = p.Stores[i]
		early = func(b pgbackrest.Backup) bool {
			return slices.Contains(plan.Backups, b.Label) && b.Archive.Stop >= at.Segment
		}
	}
	if slices.ContainsFunc(held.backups, early) {
		err = errNoLaterPoint
	}
	return p, at, err
}

// backupFor returns the one from which a place would be restored, or with no place the newest that is whole.
func (h *holding) backupFor(ctx context.Context, history wal.History, at Place) (string, error) {
	if at.Segment == "" {
		b, err := h.firstWhole(ctx, h.bases(history, math.MaxUint64))
		return b.Label, err
	}
	from, err := h.sourceFor(ctx, at)
	if errors.Is(err, errLacks) {
		err = fmt.Errorf("%w: for the newest, %w", errNoLaterPoint, err)
	}
	return from.label, err
}

// keepsItsStart fails if the oldest backup that stays is of less use than one that goes. pgBackRest counts any backup towards
// retention, and the points that follow a damaged one rest on an earlier one.
func (h *holding) keepsItsStart(ctx context.Context, history wal.History, plan pgbackrest.Expiry) error {
	left := h.without(plan).backups
	if len(left) == 0 {
		return errors.New("no backup would be left")
	}
	first, bases := left[0], h.bases(history, math.MaxUint64)
	flaw := h.whole(ctx, first.Label)
	switch {
	case flaw == nil && !slices.ContainsFunc(bases, func(b base) bool { return b.Label == first.Label }):
		flaw = errors.New("the store's log does not continue it")
	case flaw == nil && first.Error:
		flaw, bases = errors.New("it has pages with bad checksums"), slices.DeleteFunc(bases, func(b base) bool { return b.Error })
	case !errors.Is(flaw, errLacks):
		return flaw
	}
	earlier, err := h.firstWhole(ctx, slices.DeleteFunc(bases, func(b base) bool { return b.Label >= first.Label }))
	if errors.Is(err, errLacks) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("backup %s cannot take the place of %s, and `expire --set=%[1]s` removes it: %[3]w", first.Label, earlier.Label, flaw)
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
