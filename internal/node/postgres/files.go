package postgres

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/pgbin"
)

// writeFile replaces a file in one step, for PostgreSQL's user alone.
// It writes nothing if the text is there already, so that it often succeeds on a full disk.
func writeFile(path, text string) error {
	if old, err := os.ReadFile(path); err == nil && string(old) == text {
		return nil
	}
	next := path + ".next"
	if err := errors.Join(os.WriteFile(next, []byte(text), 0o600), pgbin.Own(next)); err != nil {
		return err
	}
	return os.Rename(next, path)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// removeMatching removes the entries of a directory whose names match.
func removeMatching(dir string, matches func(name string) bool) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if matches(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// syncTree flushes many files at once, so that they share the file system's commits. It follows the links to tablespaces.
func syncTree(dir string) error {
	var flushes errgroup.Group
	flushes.SetLimit(64)
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type() == fs.ModeSymlink {
			return syncTree(path + "/")
		}
		flushes.Go(func() error { return syncPath(path) })
		return err
	})
	return errors.Join(err, flushes.Wait())
}
