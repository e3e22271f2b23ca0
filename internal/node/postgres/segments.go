package postgres

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"cleave/internal/base/config"
	"cleave/internal/node/wal"
)

// Segments are the files of the log of a running node of this machine.
type Segments struct {
	wal.Dir
}

// SegmentsOf returns a node's.
func SegmentsOf(n config.Node) Segments {
	return Segments{wal.Dir(filepath.Join(n.Dir, "data", "pg_wal"))}
}

func (s Segments) path(names ...string) string {
	return filepath.Join(string(s.Dir), filepath.Join(names...))
}

// Waiting names the files that PostgreSQL keeps until they are archived, in order.
func (s Segments) Waiting() (names []string) {
	marks, _ := os.ReadDir(s.path("archive_status"))
	for _, mark := range marks {
		if name, ok := strings.CutSuffix(mark.Name(), ".ready"); ok {
			names = append(names, name)
		}
	}
	return names
}

// Finish makes the segments that a new primary has from earlier terms equal to their originals; see wal.Segment.
// PostgreSQL archives one that it has not marked just before removing it, and pgBackRest refuses a second version for ever.
func (s Segments) Finish(h wal.History) error {
	files, err := os.ReadDir(s.path())
	for _, file := range files {
		name := file.Name()
		start, other := wal.SegmentStart(name)
		if other != nil || name != h.SegmentFile(start) || start+wal.SegmentSize > h.Start().LSN ||
			exists(s.path("archive_status", name+".ready")) || exists(s.path("archive_status", name+".done")) {
			continue
		}
		if content, gone := wal.Segment(s.Dir, h, start); gone == nil {
			err = errors.Join(err, overwrite(s.path(name), content))
		}
	}
	return err
}

// overwrite leaves a file whole at every moment.
func overwrite(path string, content []byte) error {
	draft := path + ".whole"
	if err := errors.Join(writeFile(draft, string(content)), syncPath(draft)); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// FetchSegment reads a finished segment from any node.
func FetchSegment(ctx context.Context, c *config.Cluster, n config.Node, h wal.History, start wal.LSN) ([]byte, error) {
	conn, err := connect(ctx, c, n.Postgres)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	return wal.Segment(wal.NewRemote(ctx, conn), h, start)
}
