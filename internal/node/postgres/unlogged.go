package postgres

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cleave/internal/base/config"
)

const initFork, hiddenFork = "_init", "_init.hidden"

// Unlogged returns the application's unlogged tables and sequences that a primary's store owns.
func Unlogged(ctx context.Context, c *config.Cluster, primary config.Node) (names []string, _ error) {
	conn, err := connectTo(ctx, c, primary.Postgres, c.Database)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	var installed bool
	err = conn.QueryRow(ctx, `SELECT to_regclass('cleave.placements') IS NOT NULL, ARRAY(SELECT c.oid::regclass::text
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE relpersistence = 'u' AND relkind IN ('r', 'S') AND nspname <> 'cleave' ORDER BY 1)`).Scan(&installed, &names)
	if err == nil && installed { // the others are placeholders
		err = conn.QueryRow(ctx, `SELECT ARRAY(SELECT relation::text FROM cleave.placements
			WHERE relation::text = ANY ($1) AND cleave.owns(group_id) ORDER BY 1)`, names).Scan(&names)
	}
	return names, err
}

// keepUnlogged hides the "init" forks of unlogged relations, or brings them back.
//
// Every start is a recovery, which empties each relation that has such a fork. But a primary that shut down cleanly has
// written them all out, and has no log to replay if it is promoted again, so they are hidden until then. Any other start
// brings them back first.
func (s *Server) keepUnlogged(keep bool) error {
	if keep {
		return hideInitForks(s.withFork(initFork))
	}
	return renameForks(s.withFork(hiddenFork), hiddenFork, initFork)
}

func hideInitForks(files []string) error {
	for _, file := range files {
		if err := restampGist(file); err != nil {
			return err
		}
	}
	return renameForks(files, initFork, hiddenFork)
}

func renameForks(files []string, from, to string) error {
	dirs := map[string]bool{}
	var err error
	for _, file := range files {
		err, dirs[filepath.Dir(file)] = errors.Join(err, os.Rename(file+from, file+to)), true
	}
	for dir := range dirs {
		err = errors.Join(err, syncPath(dir))
	}
	return err
}

// withFork returns the main files of the relations that have a file with the suffix.
func (s *Server) withFork(suffix string) (files []string) {
	for _, pattern := range []string{"base/*/*", "pg_tblspc/*/*/*/*"} {
		forks, _ := fs.Glob(os.DirFS(s.data), pattern+suffix)
		for _, fork := range forks {
			files = append(files, filepath.Join(s.data, strings.TrimSuffix(fork, suffix)))
		}
	}
	return files
}
