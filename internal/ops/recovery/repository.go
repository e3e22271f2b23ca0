// Package recovery brings a whole cluster back to one moment. pgBackRest keeps each store's backups and log. This package
// schedules that, marks one moment in all the logs as a restore point, and fills empty nodes from one.
package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
	"cleave/internal/pg/pgbin"
)

// nameLayout makes a point's name of its time.
const nameLayout = "20060102T150405.000Z"

// Point is one moment in the log of every store in use.
type Point struct {
	Name   string    `json:"name"`
	Time   time.Time `json:"time"`
	Stores []Place   `json:"stores"` // the first store first

	Spoiled string `json:"-"` // why it can no longer be restored

	files   []pointFile // one in each repository
	roll    string      // a hash of its stanzas, from the file's name; none before store format 9
	sources []source    // for each store
}

// A pointFile has what repo-get takes for a point.
type pointFile struct {
	stanza string // which may have a passphrase of its own; none in store format 6
	args   []string
}

// Place is where a point is in one store's log.
type Place struct {
	Store       string       `json:"store"`
	Stanza      string       `json:"stanza"`
	External    bool         `json:"external"`
	Position    wal.Position `json:"position"`
	Segment     string       `json:"segment"`
	SegmentSize wal.LSN      `json:"segment_size"`
	Checksum    string       `json:"checksum,omitempty"` // of a managed store's segment, as pgBackRest names it
	System      uint64       `json:"system,string"`      // PostgreSQL's identifier
}

// label is the point's name in PostgreSQL.
func (p Point) label() string { return "cleave-" + p.Name }

// Repository has one cluster's points, each as a file in the first store's archive. A point is put there once it can be restored.
// The file is named after a segment of the log, as PostgreSQL's own notes of backups are, and so it expires with that.
type Repository struct {
	options pgbackrest.Options
	name    string
}

// Open returns what the cluster file's repository has under a name.
func Open(c *config.Cluster, name string) (Repository, error) {
	if c.Archive.Name == "" {
		return Repository{}, errors.New("the cluster file has no archive; add one with a name and pgBackRest's configuration file")
	}
	return Repository{pgbackrest.New(c.Archive.PGBackRest), name}, nil
}

// ending follows the segment and the point in a file's name.
func (r Repository) ending() string { return "." + r.name + ".cleave" }

func (r Repository) stanza(name string) pgbackrest.Options { return r.options.With("stanza", name) }

// List returns the points' names and times, oldest first, and which are spoiled.
func (r Repository) List(ctx context.Context) ([]Point, error) {
	points, err := r.files(ctx)
	if err != nil || len(points) == 0 {
		return points, err
	}
	s := r.survey()
	for _, i := range slices.Compact([]int{0, len(points) - 1}) {
		if err := s.read(ctx, &points[i]); err != nil {
			return nil, err
		}
	}
	err = s.judge(ctx, points)
	for i := range points {
		points[i].Stores, points[i].sources = nil, nil
	}
	return points, err
}

// files finds the points in every repository that can be read.
func (r Repository) files(ctx context.Context) ([]Point, error) {
	info, err := r.stanza(r.name).Info(ctx) // any name will do
	if err != nil {
		return nil, err
	}
	if err := info.Unreadable(); err != nil {
		slog.Warn("the points that only this repository has are left out", "error", err)
	}
	byName := map[string]Point{}
	for _, repo := range info.Readable() {
		found, err := r.filesIn(ctx, fmt.Sprint("--repo=", repo.Key))
		if err != nil {
			return nil, err
		}
		for _, p := range found {
			p.files = append(byName[p.Name].files, p.files...)
			byName[p.Name] = p
		}
	}
	points := slices.AppendSeq([]Point{}, maps.Values(byName))
	slices.SortFunc(points, func(a, b Point) int { return a.Time.Compare(b.Time) })
	return points, nil
}

func (r Repository) filesIn(ctx context.Context, repo string) (points []Point, _ error) {
	out, err := r.options.Run(ctx, "repo-ls", repo, "--recurse", "--filter="+regexp.QuoteMeta(r.ending())+"$", "archive")
	for file := range strings.FieldsSeq(string(out)) {
		_, name, _ := strings.Cut(strings.TrimSuffix(path.Base(file), r.ending()), ".")
		name, roll, _ := strings.Cut(name, "_")
		if at, err := time.Parse(nameLayout, name); err == nil {
			stanza, _, _ := strings.Cut(file, "/")
			points = append(points, Point{Name: name, Time: at, roll: roll, files: []pointFile{{stanza, []string{repo, path.Join("archive", file)}}}})
		}
	}
	folder := path.Join("cleave", r.name) // where store format 6 kept them
	if err == nil {
		out, err = r.options.Run(ctx, "repo-ls", repo, folder)
	}
	for name := range strings.FieldsSeq(string(out)) {
		if at, err := time.Parse(nameLayout, name); err == nil {
			points = append(points, Point{Name: name, Time: at, files: []pointFile{{"", []string{repo, "--raw", path.Join(folder, name)}}}})
		}
	}
	return points, err
}

// newest returns the last point in one repository's log, if every store can be restored to it from there.
// An external store's backups may be in any.
func (r Repository) newest(ctx context.Context, repo int) (Point, error) {
	points, err := r.filesIn(ctx, fmt.Sprint("--repo=", repo))
	points = slices.DeleteFunc(points, func(p Point) bool { return p.files[0].stanza == "" })
	if err != nil || len(points) == 0 {
		return Point{}, cmp.Or(err, errNoLaterPoint)
	}
	name := func(p Point) string { return path.Base(p.files[0].args[1]) }
	p, s := slices.MaxFunc(points, func(a, b Point) int { return strings.Compare(name(a), name(b)) }), r.survey()
	s.only = repo
	if err = s.read(ctx, &p); err == nil && p.Spoiled != "" {
		err = fmt.Errorf("%w: for point %s, %s", errNoLaterPoint, p.Name, p.Spoiled)
	}
	return p, err
}

// find takes a point's name, "latest", or a time, for which it gives the last point that is neither later nor spoiled.
func (r Repository) find(ctx context.Context, s *survey, wanted string) (Point, error) {
	points, err := r.List(ctx)
	if err != nil {
		return Point{}, err
	}
	if len(points) == 0 {
		return Point{}, fmt.Errorf("the repository has no restore point of an archive named %q", r.name)
	}
	until, err := time.Parse(time.RFC3339, wanted)
	for _, p := range slices.Backward(points) {
		if wanted == p.Name || p.Spoiled == "" && (wanted == "latest" || err == nil && !p.Time.After(until)) {
			p.Spoiled = ""
			err := s.read(ctx, &p)
			if p.Spoiled != "" {
				err = fmt.Errorf("point %s cannot be restored: %s", p.Name, p.Spoiled)
			}
			return p, err
		}
	}
	return Point{}, fmt.Errorf("no restore point matches %q; give latest, or a name or a time that `cleave restore-point list --from %s` shows", wanted, r.name)
}

func (r Repository) put(ctx context.Context, p Point) error {
	if out, err := r.options.Run(ctx, "repo-ls", path.Join("archive", p.Stores[0].Stanza)); err != nil {
		return err
	} else if len(strings.Fields(string(out))) == 0 {
		return fmt.Errorf("no restore would find a point in stanza %s; name its repository under [global] in pgBackRest's file", p.Stores[0].Stanza)
	}
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	roll := crc32.NewIEEE()
	for _, at := range p.Stores {
		fmt.Fprintln(roll, at.Stanza, at.System)
	}
	info, err := r.infoOfAll(ctx, p.Stores[0].Stanza)
	if err != nil {
		return err
	}
	return push(ctx, info, fmt.Sprintf("%s.%s_%08x%s", p.Stores[0].Segment, p.Name, roll.Sum32(), r.ending()), text)
}

// push writes a file to every repository.
func push(ctx context.Context, to pgbackrest.Stanza, name string, content []byte) error {
	dir, err := os.MkdirTemp("", "cleave-archive-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, name)
	if err = errors.Join(os.WriteFile(file, content, 0o600), pgbin.Own(dir), pgbin.Own(file)); err == nil {
		_, err = to.Options.Run(ctx, "archive-push", "--no-archive-async", "--reset-archive-push-queue-max", "--reset-pg1-host", file)
	}
	return err
}

func timelineOf(segment string) uint32 {
	timeline, _ := strconv.ParseUint(segment[:min(8, len(segment))], 16, 32)
	return uint32(timeline)
}
