package postgres

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cleave/internal/base/sleep"
)

const (
	blockSize = 8192

	initFork, hiddenFork = "_init", "_init.hidden"

	// mendWait is how long a promotion waits for its sequences. A checkpoint can take much longer than a failover may.
	mendWait = 250 * time.Millisecond
)

// keepUnlogged hides the "init" forks of unlogged relations, or brings them back.
//
// Every start is a recovery, which empties each relation that has such a fork. But a primary that shut down cleanly has
// written them all out, and has no log to replay if it is promoted again, so they are hidden until then. Any other start
// brings them back first.
func (s *Server) keepUnlogged(keep bool) error {
	from, to := hiddenFork, initFork
	if keep {
		from, to = to, from
	}
	dirs := map[string]bool{}
	var err error
	for _, file := range s.withFork(from) {
		err, dirs[filepath.Dir(file)] = errors.Join(err, os.Rename(file+from, file+to)), true
	}
	for dir := range dirs {
		err = errors.Join(err, syncPath(dir))
	}
	return err
}

// mendSequences repairs the unlogged sequences that a promotion has left blank.
//
// A promotion resets each unlogged relation by copying the file of its "init" fork. But a standby keeps a new sequence's
// init fork in memory until its next restartpoint, so the copy is all zeros, and stays so. A checkpoint writes the real
// page, which can then be copied. Until then the blank file is cut to nothing, so that a reader fails and does not
// leave the zeros in PostgreSQL's buffers. No router has a lease yet when that is done.
func (p *Process) mendSequences(ctx context.Context) {
	blank := p.server.emptyBlankSequences()
	if len(blank) == 0 {
		return
	}
	waiting, mended := context.WithTimeout(ctx, mendWait)
	go func() {
		defer mended()
		for ok := true; ok; ok = sleep.For(p.exited, time.Second) {
			err := p.Checkpoint(p.exited)
			if err == nil {
				err = copyInitForks(blank)
			}
			if err == nil {
				return
			}
			slog.Warn("cannot yet repair the unlogged sequences", "error", err)
		}
	}()
	<-waiting.Done()
}

// emptyBlankSequences returns their files.
func (s *Server) emptyBlankSequences() (blank []string) {
	for _, file := range s.withFork(initFork) {
		if isBlankBlock(file) && os.Truncate(file, 0) == nil {
			blank = append(blank, file)
		}
	}
	return blank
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

func isBlankBlock(file string) bool {
	for _, fork := range []string{file + initFork, file} { // a table's init fork is empty
		if info, err := os.Stat(fork); err != nil || info.Size() != blockSize {
			return false
		}
	}
	block, err := os.ReadFile(file)
	return err == nil && !slices.ContainsFunc(block, func(b byte) bool { return b != 0 })
}

func copyInitForks(files []string) error {
	for _, file := range files {
		if err := copyInitFork(file); err != nil && !errors.Is(err, fs.ErrNotExist) { // or the sequence has been dropped
			return err
		}
	}
	return nil
}

func copyInitFork(file string) error {
	block, err := os.ReadFile(file + initFork)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(file, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || info.Size() > 0 { // an earlier try has done it, and it may be in use
		return err
	}
	_, err = f.Write(block)
	return err
}
