// Package recovery brings a whole cluster back to one moment. pgBackRest keeps each store's backups and log. This package
// schedules that, marks one moment in all the logs as a restore point, and fills empty nodes from one.
package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
)

// nameLayout makes a point's name of its time.
const nameLayout = "20060102T150405.000Z"

// Point is one moment in the log of every store in use.
type Point struct {
	Name   string    `json:"name"`
	Time   time.Time `json:"time"`
	Stores []Place   `json:"stores"` // the first store first
}

// Place is where a point is in one store's log.
type Place struct {
	Store    string       `json:"store"`
	Stanza   string       `json:"stanza"`
	External bool         `json:"external"`
	Position wal.Position `json:"position"`
	Segment  string       `json:"segment"`
}

// label is the point's name in PostgreSQL.
func (p Point) label() string { return "cleave-" + p.Name }

// Repository has one cluster's points, each as a file beside pgBackRest's own. A point is put there once it can be restored.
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

func (r Repository) path(point string) string { return path.Join("cleave", r.name, point) }

func (r Repository) stanza(name string) pgbackrest.Options { return r.options.With("stanza", name) }

// List returns the points' names and times, oldest first.
func (r Repository) List(ctx context.Context) ([]Point, error) {
	out, err := r.options.Run(ctx, "repo-ls", "--sort=asc", r.path(""))
	points := []Point{}
	for name := range strings.FieldsSeq(string(out)) {
		if at, err := time.Parse(nameLayout, name); err == nil {
			points = append(points, Point{Name: name, Time: at})
		}
	}
	return points, err
}

// Find takes a point's name, "latest", or a time, for which it gives the last point that is not later.
func (r Repository) Find(ctx context.Context, wanted string) (Point, error) {
	points, err := r.List(ctx)
	if err != nil {
		return Point{}, err
	}
	if len(points) == 0 {
		return Point{}, fmt.Errorf("the repository has no restore point of an archive named %q", r.name)
	}
	until, err := time.Parse(time.RFC3339, wanted)
	for _, p := range slices.Backward(points) {
		if wanted == "latest" || wanted == p.Name || err == nil && !p.Time.After(until) {
			text, err := r.options.Run(ctx, "repo-get", "--raw", r.path(p.Name))
			if err == nil {
				err = json.Unmarshal(text, &p)
			}
			return p, err
		}
	}
	return Point{}, fmt.Errorf("no restore point matches %q; give a name, latest, or a time such as %s, which is the earliest",
		wanted, points[0].Time.Format(time.RFC3339Nano))
}

func (r Repository) put(ctx context.Context, p Point) error {
	text, err := json.Marshal(p)
	if err == nil {
		_, err = r.options.Feed(ctx, text, "repo-put", "--raw", r.path(p.Name))
	}
	return err
}

// forgetBefore removes the points whose backups have expired.
func (r Repository) forgetBefore(ctx context.Context, oldest time.Time) error {
	points, err := r.List(ctx)
	for _, p := range points {
		if err == nil && p.Time.Before(oldest) {
			_, err = r.options.Run(ctx, "repo-rm", r.path(p.Name))
		}
	}
	return err
}

// backupFor returns the last backup that the log up to a place continues. A deposed primary can finish one that it does not.
func (r Repository) backupFor(ctx context.Context, at Place) (string, error) {
	from := r.stanza(at.Stanza)
	info, err := from.Info(ctx)
	if err != nil {
		return "", err
	}
	var text []byte
	if n := len(info.Archives); n > 0 && at.Position.Timeline > 1 {
		file := path.Join("archive", at.Stanza, info.Archives[n-1].ID, wal.HistoryFile(at.Position.Timeline))
		if text, err = from.Run(ctx, "repo-get", file); err != nil {
			return "", err
		}
	}
	history, err := wal.ParseHistory(at.Position.Timeline, string(text))
	if err != nil {
		return "", err
	}
	for _, b := range slices.Backward(info.Backups) {
		stop, err := wal.ParseLSN(b.LSN.Stop)
		if end := (wal.Position{Timeline: timelineOf(b.Archive.Stop), LSN: stop}); err == nil && history.Contains(end) && stop < at.Position.LSN {
			return b.Label, nil
		}
	}
	return "", fmt.Errorf("stanza %s has no backup from before the restore point", at.Stanza)
}

func timelineOf(segment string) uint32 {
	timeline, _ := strconv.ParseUint(segment[:min(8, len(segment))], 16, 32)
	return uint32(timeline)
}
