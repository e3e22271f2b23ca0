package recovery

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/base/config"
	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
)

// errLacks says that the repository could be read, and does not have what a restore needs.
var errLacks = errors.New("the archive lacks")

// A holding is what the repository has of one database. It reads each part of that once.
// pgBackRest itself reports only the first and the last segment, whatever lies between them.
type holding struct {
	options   pgbackrest.Options
	stanza    string
	folder    string // of the log
	backups   []pgbackrest.Backup
	folders   map[string]map[string][]string // the versions of each file, by their checksums
	histories map[uint32]wal.History
}

// holding takes a system identifier.
func (r Repository) holding(stanza string, info pgbackrest.Stanza, system uint64) *holding {
	h := &holding{stanza: stanza, backups: info.BackupsOf(system), folders: map[string]map[string][]string{}, histories: map[uint32]wal.History{}}
	archive := info.ArchiveOf(system)
	h.options = r.stanza(stanza).With("repo", fmt.Sprint(archive.Database.Repo))
	if archive.ID != "" {
		h.folder = path.Join("archive", stanza, archive.ID)
	}
	return h
}

// stanzaOf returns the stanza for the database that a store now is. A managed store that was taken out and has come back
// empty gets another, so the points of its earlier life can still be restored.
func (r Repository) stanzaOf(ctx context.Context, c *config.Cluster, sc config.Store, system uint64) (string, pgbackrest.Stanza, error) {
	name := c.Archive.StanzaOf(sc)
	info, err := r.stanza(name).Info(ctx)
	if err != nil || info.System() == system {
		return name, info, err
	}
	if sc.External != "" || sc.Name == c.Stores[0].Name {
		if info.System() != 0 {
			err = fmt.Errorf("stanza %s holds another database than store %s; give archive.name, or an external store's stanza, a value of its own", name, sc.Name)
		}
		return name, info, err
	}
	later := fmt.Sprint(name, "-", system)
	own, err := r.stanza(later).Info(ctx)
	if info.System() == 0 && own.System() == 0 {
		return name, info, err
	}
	return later, own, err
}

var archivedFile = regexp.MustCompile(`^(?:([0-9A-F]{24})-([0-9a-f]{40})(?:\.\w+)?|([0-9A-F]{8}\.history))$`)

// checksum returns that of a segment, or "" for a history file.
func (h *holding) checksum(ctx context.Context, file string) (string, error) {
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
			}
		}
		h.folders[folder] = files
	}
	if versions := h.folders[folder][file]; len(versions) == 1 { // it gives out neither of two
		return versions[0], nil
	}
	return "", fmt.Errorf("%w %s in stanza %s", errLacks, file, h.stanza)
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

// lastBackup returns the last that a log continues, and where its recovery begins. A deposed primary can finish one that it does not.
func (h *holding) lastBackup(history wal.History, before wal.LSN) (pgbackrest.Backup, wal.LSN, error) {
	for _, b := range slices.Backward(h.backups) {
		stop, err := wal.ParseLSN(b.LSN.Stop)
		if end := (wal.Position{Timeline: timelineOf(b.Archive.Stop), LSN: stop}); err == nil && history.Contains(end) && stop < before {
			start, err := wal.ParseLSN(b.LSN.Start)
			return b, start, err
		}
	}
	return pgbackrest.Backup{}, 0, fmt.Errorf("%w an earlier backup in stanza %s", errLacks, h.stanza)
}

// backupFor names the backup from which a place can be restored, having seen every file that this needs.
func (h *holding) backupFor(ctx context.Context, at Place) (string, error) {
	history, err := h.history(ctx, at.Position.Timeline)
	if err != nil {
		return "", err
	}
	b, start, err := h.lastBackup(history, at.Position.LSN)
	if err != nil {
		return "", err
	}
	for _, file := range history.Segments(start, at.Position.LSN, at.SegmentSize) {
		if sum, err := h.checksum(ctx, file); err != nil {
			return "", err
		} else if file == at.Segment && at.Checksum != "" && sum != at.Checksum {
			return "", fmt.Errorf("%w this store's %s: stanza %s has another file of that name", errLacks, file, h.stanza)
		}
	}
	return b.Label, nil
}
