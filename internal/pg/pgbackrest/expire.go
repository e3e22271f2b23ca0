package pgbackrest

import (
	"context"
	"path"
	"regexp"
	"slices"
	"strings"
)

// The lines of a dry run of `expire` that say what it would remove. One that is not understood leaves its files where they are.
var (
	expiredBackup   = regexp.MustCompile(`(?m)repo\d+: remove expired backup (` + labelPattern + `)$`)
	expiredManifest = regexp.MustCompile(`(?m)repo\d+: remove expired history backup manifest ((\d{4})\d{4}-[\w.-]+)$`)
	expiredArchive  = regexp.MustCompile(`(?m)repo\d+: remove archive path .*/([\d.]+-\d+)$`)
	expiredHistory  = regexp.MustCompile(`(?m)repo\d+: ([\d.]+-\d+) remove history file ([0-9A-F]{8}\.history)$`)
	retainedLog     = regexp.MustCompile(`(?m)repo\d+: ([\d.]+-\d+) archive retention on backup \S+, start = ([0-9A-F]{24})(?:, stop = ([0-9A-F]{24}))?$`)
)

// The lengths of the names of a segment, and of its folder.
const segmentName, folderName = 24, 16

// retained is a range of segments. The last of an archive has no stop.
type retained struct{ start, stop string }

func (r retained) has(name string) bool {
	return name >= r.start[:len(name)] && (r.stop == "" || name <= r.stop[:len(name)])
}

// An Expiry is what `expire` would remove from one repository.
type Expiry struct {
	Backups []string // their labels

	stanza   string
	others   []string          // paths
	keptFrom map[string]string // see KeptFrom
}

// Paths has the backups first, and the manifest first in each, so that half of one is never listed.
func (e Expiry) Paths() (paths []string) {
	for _, label := range e.Backups {
		paths = append(paths, path.Join("backup", e.stanza, label, manifestFile), path.Join("backup", e.stanza, label))
	}
	return append(paths, e.others...)
}

// KeptFrom returns the segment from which all stays of the log in a folder, or "" if none goes.
func (e Expiry) KeptFrom(folder string) string { return e.keptFrom[folder] }

var logName = regexp.MustCompile(`^(?:[0-9A-F]{24}|[0-9A-F]{16}$)`)

// TakesLogFrom says whether a segment goes, or a later one, of any database.
func (e Expiry) TakesLogFrom(segment string) bool {
	return slices.ContainsFunc(e.others, func(file string) bool {
		name := logName.FindString(path.Base(file))
		return name != "" && name >= segment[:min(len(name), len(segment))] || path.Dir(file) == path.Join("archive", e.stanza)
	})
}

// Expired asks what `expire` would now remove from the options' repository. It changes nothing, and names a running backup too.
func (o Options) Expired(ctx context.Context, stanza string, args ...string) (Expiry, error) {
	log, err := o.runUnlocked(ctx, slices.Concat([]string{"expire", "--dry-run", "--log-level-console=detail"}, args)...)
	if err != nil {
		return Expiry{}, err
	}
	return parseExpired(stanza, string(log), func(folder, filter string) ([]string, error) {
		out, err := o.Run(ctx, "repo-ls", "--filter="+filter, folder)
		return strings.Fields(string(out)), err
	})
}

func parseExpired(stanza, log string, list func(folder, filter string) ([]string, error)) (Expiry, error) {
	e := Expiry{stanza: stanza, keptFrom: map[string]string{}}
	backups, archives := path.Join("backup", stanza), path.Join("archive", stanza)
	for _, m := range expiredBackup.FindAllStringSubmatch(log, -1) {
		e.Backups = append(e.Backups, m[1])
	}
	var paths []string
	for _, m := range expiredManifest.FindAllStringSubmatch(log, -1) {
		paths = append(paths, path.Join(backups, "backup.history", m[2], m[1]))
	}
	for _, m := range expiredArchive.FindAllStringSubmatch(log, -1) {
		paths = append(paths, path.Join(archives, m[1]))
	}
	ranges := map[string][]retained{}
	for _, m := range retainedLog.FindAllStringSubmatch(log, -1) {
		ranges[m[1]] = append(ranges[m[1]], retained{m[2], m[3]})
		if m[3] == "" {
			e.keptFrom[path.Join(archives, m[1])] = m[2]
		}
	}
	for id, kept := range ranges {
		outside, err := logOutside(path.Join(archives, id), kept, list)
		if err != nil {
			return e, err
		}
		paths = append(paths, outside...)
	}
	for _, m := range expiredHistory.FindAllStringSubmatch(log, -1) {
		paths = append(paths, path.Join(archives, m[1], m[2]))
	}
	e.others = paths
	return e, nil
}

// logOutside goes by the ranges that are kept, since the dry run names only the last of several folders that it would remove.
func logOutside(archive string, kept []retained, list func(folder, filter string) ([]string, error)) (paths []string, _ error) {
	last := slices.IndexFunc(kept, func(r retained) bool { return r.stop == "" })
	if last < 0 {
		return nil, nil
	}
	keeps := func(name string) bool { return slices.ContainsFunc(kept, func(r retained) bool { return r.has(name) }) }
	folders, err := list(archive, "^[0-9A-F]{16}$")
	for _, name := range folders {
		folder := path.Join(archive, name)
		if !keeps(name) {
			paths = append(paths, folder)
		} else if name <= kept[last].start[:folderName] {
			files, err := list(folder, "^[0-9A-F]{24}")
			if err != nil {
				return nil, err
			}
			for _, file := range files {
				if !keeps(file[:segmentName]) {
					paths = append(paths, path.Join(folder, file))
				}
			}
		}
	}
	return paths, err
}

// Remove takes a file or a folder out of the options' repository, if it is there.
func (o Options) Remove(ctx context.Context, path string) error {
	_, err := o.Run(ctx, "repo-rm", "--recurse", path)
	return err
}
