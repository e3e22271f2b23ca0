package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
)

// ErrDamaged reports a log that stops short of a point that it is known to have reached.
var ErrDamaged = errors.New("the write-ahead log is damaged")

// Files are those of a pg_wal directory, wherever it is. Opening a missing one gives fs.ErrNotExist.
type Files interface {
	Open(name string) (File, error)
}

// File is an open segment.
type File interface {
	io.ReaderAt
	io.Closer
}

// Dir is a pg_wal directory on this machine.
type Dir string

// Open implements Files.
func (d Dir) Open(name string) (File, error) { return os.Open(filepath.Join(string(d), name)) }

// End returns the end of the last whole record that recovery would replay. Nothing may be writing the log. The byte
// before known must be part of a whole record; reading starts there.
func (d Dir) End(known LSN) (Position, error) {
	newest, err := d.Newest()
	if err != nil {
		return Position{}, err
	}
	for timeline := newest; timeline > 0; timeline-- {
		h, err := d.History(timeline)
		if err != nil {
			return Position{}, err
		}
		if h[0].Timeline != 1 {
			continue // a term that this log did not pass through
		}
		end, err := scan(d, h, known)
		if err != nil {
			return Position{}, err
		}
		if end >= known && end > h.Start().LSN {
			return Position{timeline, end}, nil
		}
	}
	return Position{}, fmt.Errorf("%w: %s does not reach %v", ErrDamaged, d, known)
}

// History reads a timeline's history. Without a file, the timeline has no ancestors.
func (d Dir) History(timeline uint32) (History, error) {
	text, err := os.ReadFile(filepath.Join(string(d), HistoryFile(timeline)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return ParseHistory(timeline, string(text))
}

// Newest returns the highest timeline that any file belongs to, or 0 if there is no log.
func (d Dir) Newest() (uint32, error) {
	var newest uint32
	err := d.each(func(_ string, timeline uint32) error {
		newest = max(newest, timeline)
		return nil
	})
	return newest, err
}

// DropAfter removes the files of later timelines.
func (d Dir) DropAfter(last uint32) error {
	return d.each(func(path string, timeline uint32) error {
		if timeline > last {
			return os.Remove(path)
		}
		return nil
	})
}

func (d Dir) each(visit func(path string, timeline uint32) error) error {
	entries, err := os.ReadDir(string(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		name := entry.Name()
		if timeline, err := strconv.ParseUint(name[:min(8, len(name))], 16, 32); err == nil {
			if err := visit(filepath.Join(string(d), name), uint32(timeline)); err != nil {
				return err
			}
		}
	}
	return nil
}
