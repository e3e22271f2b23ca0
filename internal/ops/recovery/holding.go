package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
)

// errLacks says that the repository could be read, and does not have what a restore needs.
var errLacks = errors.New("the archive lacks")

// A holding is what one repository has of one database. It reads each part of that once.
// pgBackRest itself reports only the first and the last segment, whatever lies between them, and lists a backup whatever is left of it.
type holding struct {
	options   pgbackrest.Options
	info      pgbackrest.Stanza // of every repository
	repo      pgbackrest.Repo
	stanza    string
	system    uint64
	place     string // the stanza and the repository, for messages
	folder    string // of the log, if the repository knows the database
	backups   []pgbackrest.Backup
	folders   map[string]map[string][]string // the versions of each file, by their checksums
	spares    map[string]string              // their paths, by segment and checksum
	histories map[uint32]wal.History
	missing   map[string]string // a file that each backup lacks, if any
	damaged   map[string]bool   // the backups and segments that have been read, and are not as they were written
}

// holdingsOf takes a system identifier, and leaves out the repositories that cannot be read.
func holdingsOf(stanza string, info pgbackrest.Stanza, system uint64) (all []*holding) {
	for _, repo := range info.Readable() {
		h := &holding{
			options: info.In(repo.Key), info: info, repo: repo, stanza: stanza, system: system, place: "stanza " + stanza,
			backups: info.BackupsOf(system, repo.Key), folders: map[string]map[string][]string{}, spares: map[string]string{},
			histories: map[uint32]wal.History{}, missing: map[string]string{}, damaged: map[string]bool{},
		}
		if len(info.Repos) > 1 {
			h.place += fmt.Sprint(" of repository ", repo.Key)
		}
		if id := info.ArchiveOf(system, repo.Key).ID; id != "" {
			h.folder = path.Join("archive", stanza, id)
		}
		all = append(all, h)
	}
	return all
}

var archivedFile = regexp.MustCompile(`^(?:([0-9A-F]{24})-([0-9a-f]{40})(?:\.\w+)?|([0-9A-F]{8}\.history))$`)

// checksum returns that of a segment, or "" for a history file.
func (h *holding) checksum(ctx context.Context, file string) (string, error) {
	if h.damaged[file] {
		return "", fmt.Errorf("%w an undamaged %s in %s", errLacks, file, h.place)
	}
	folder := h.folder
	if path.Ext(file) == "" {
		folder = path.Join(folder, file[:16])
	}
	if h.folders[folder] == nil && h.folder != "" {
		out, err := h.options.Run(ctx, "repo-ls", folder)
		if err != nil {
			return "", err
		}
		files := map[string][]string{}
		for name := range strings.FieldsSeq(string(out)) {
			if m := archivedFile.FindStringSubmatch(name); m != nil {
				files[m[1]+m[3]] = slices.Compact(append(files[m[1]+m[3]], m[2]))
			} else if m := spareFile.FindStringSubmatch(name); m != nil {
				h.spares[m[1]+m[2]] = path.Join(folder, name)
			}
		}
		h.folders[folder] = files
	}
	if versions := h.folders[folder][file]; len(versions) == 1 { // it gives out neither of two
		return versions[0], nil
	}
	return "", fmt.Errorf("%w %s in %s", errLacks, file, h.place)
}

func (h *holding) history(ctx context.Context, timeline uint32) (_ wal.History, err error) {
	if h.histories[timeline] != nil {
		return h.histories[timeline], nil
	}
	var text []byte
	if file := wal.HistoryFile(timeline); timeline > 1 {
		if _, err = h.checksum(ctx, file); err == nil {
			text, err = h.options.Run(ctx, "repo-get", path.Join(h.folder, file))
		}
	}
	if err == nil {
		h.histories[timeline], err = wal.ParseHistory(timeline, string(text))
	}
	return h.histories[timeline], err
}

// A base is a backup, and where its recovery begins.
type base struct {
	pgbackrest.Backup
	start wal.LSN
}

// bases returns the backups that a log continues, newest first. A deposed primary can finish one that it does not.
func (h *holding) bases(history wal.History, before wal.LSN) (all []base) {
	for _, b := range slices.Backward(h.backups) {
		start, errStart := wal.ParseLSN(b.LSN.Start)
		stop, errStop := wal.ParseLSN(b.LSN.Stop)
		if errStart == nil && errStop == nil && stop < before && history.Contains(wal.Position{Timeline: timelineOf(b.Archive.Stop), LSN: stop}) {
			all = append(all, base{b, start})
		}
	}
	return all
}

// whole says which file a backup lacks.
func (h *holding) whole(ctx context.Context, label string) error {
	if h.damaged[label] {
		return fmt.Errorf("%w an undamaged copy of backup %s in %s", errLacks, label, h.place)
	}
	file, known := h.missing[label]
	if !known {
		var err error
		if file, err = h.options.MissingFile(ctx, h.stanza, label); err != nil {
			return err
		}
		h.missing[label] = file
	}
	if file != "" {
		return fmt.Errorf("%w the file %s of backup %s in %s", errLacks, file, label, h.place)
	}
	return nil
}

// verify reads every byte. From then on the holding lacks what is damaged, unless that has a spare copy.
func (h *holding) verify(ctx context.Context) (pgbackrest.Verified, error) {
	read, err := h.options.Verify(ctx, h.folder)
	for label, valid := range read.Valid {
		h.damaged[label] = !valid
	}
	for _, segment := range read.Segments {
		sum, _ := h.checksum(ctx, segment)
		h.damaged[segment] = h.spares[segment+sum] == ""
	}
	return read, err
}

// firstWhole passes over the backups that lack files.
func (h *holding) firstWhole(ctx context.Context, bases []base) (base, error) {
	var lack error
	for _, b := range bases {
		err := h.whole(ctx, b.Label)
		if !errors.Is(err, errLacks) {
			return b, err
		}
		lack = cmp.Or(lack, err)
	}
	return base{}, cmp.Or(lack, fmt.Errorf("%w an earlier backup in %s", errLacks, h.place))
}

// A source is what one store is restored from.
type source struct {
	held       *holding
	label      string
	badPages   bool
	hasHistory bool // PostgreSQL does without that on the backup's own timeline, and pgBackRest's expiry counts on it
}

// sourceFor returns the backup from which a place can be restored, having seen every file that this needs.
// One with bad page checksums is the last resort, since an earlier one and the log give those pages as they should be.
func (h *holding) sourceFor(ctx context.Context, at Place) (source, error) {
	history, noHistory := h.history(ctx, at.Position.Timeline)
	if errors.Is(noHistory, errLacks) {
		history = wal.History{{Timeline: at.Position.Timeline}}
	} else if noHistory != nil {
		return source{}, noHistory
	}
	bases := h.bases(history, at.Position.LSN)
	if len(bases) == 0 && noHistory != nil {
		return source{}, noHistory
	}
	b, err := h.reaching(ctx, at, history, bases)
	if err == nil && b.Error {
		if sound, err := h.reaching(ctx, at, history, slices.DeleteFunc(bases, func(b base) bool { return b.Error })); err == nil {
			b = sound
		}
	}
	return source{h, b.Label, b.Error, noHistory == nil}, err
}

// reaching returns the first whole backup, if the log is there from it up to a place.
func (h *holding) reaching(ctx context.Context, at Place, history wal.History, bases []base) (base, error) {
	b, err := h.firstWhole(ctx, bases)
	if err != nil {
		return b, err
	}
	for _, file := range history.Segments(b.start, at.Position.LSN, at.SegmentSize) {
		if sum, err := h.checksum(ctx, file); err != nil {
			return b, err
		} else if file == at.Segment && at.Checksum != "" && sum != at.Checksum {
			return b, fmt.Errorf("%w this store's %s: %s has another file of that name", errLacks, file, h.place)
		}
	}
	return b, nil
}
