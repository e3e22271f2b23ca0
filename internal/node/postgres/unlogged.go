package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/node/wal"
	"cleave/internal/store/catalogedit"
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

// mendSequences repairs the unlogged sequences that a promotion has left blank.
//
// A promotion resets each unlogged relation by copying the file of its "init" fork. But a standby keeps a new sequence's
// init fork in memory until its next restartpoint, so the copy is all zeros, and stays so. The real page is made again from
// the log, or failing that a checkpoint writes it. Either can take longer than a failover may, so the sequences are locked meanwhile.
// The blank file is also cut to nothing, so that a reader that gets past does not leave the zeros in PostgreSQL's buffers.
func (p *Process) mendSequences(ctx context.Context, end wal.Position) {
	blank := p.server.emptyBlankSequences()
	if len(blank) == 0 {
		return
	}
	mending, mended := context.WithCancel(p.exited)
	go func() {
		if err := p.lockSequences(mending, blank); err != nil && mending.Err() == nil {
			slog.Warn("cannot lock the unlogged sequences that await repair", "error", err)
		}
	}()
	p.chore(ctx, "repair the unlogged sequences", func() error {
		left, err := p.server.mendFromLog(blank, end)
		if err == nil && len(left) > 0 {
			err = p.awaitInitForks(left)
		}
		if err == nil {
			err = copyInitForks(left)
		}
		if err == nil {
			mended()
		}
		return err
	})
}

// mendFromLog returns the files that it has no record for. It begins with the newest, since a sequence whose creation is still in doubt cannot be locked.
func (s *Server) mendFromLog(files []string, end wal.Position) ([]string, error) {
	files = slices.Clone(files)
	for sequence := range s.log.NewSequences(end) {
		name := fmt.Sprintf("/%d/%d", sequence.Database, sequence.File)
		if i := slices.IndexFunc(files, func(file string) bool { return strings.HasSuffix(file, name) }); i >= 0 {
			if err := fillBlank(files[i], sequencePage(sequence)[:]); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			if files = slices.Delete(files, i, i+1); len(files) == 0 {
				break
			}
		}
	}
	return files, nil
}

// lockSequences keeps sequences locked until ctx ends, in a transaction that is rolled back. LOCK does not take sequences.
// Those that a prepared transaction has used come last: to wait for one keeps its readers out too.
func (p *Process) lockSequences(ctx context.Context, files []string) error {
	conn, err := connectTo(ctx, p.cluster, p.addr, p.cluster.Database)
	if err != nil {
		return err
	}
	defer conn.Close(p.exited)
	var locks string
	err = conn.QueryRow(ctx, `SELECT coalesce(string_agg(format('ALTER SEQUENCE %s OWNER TO %s', oid::regclass, relowner::regrole), '; '
			ORDER BY oid IN (SELECT relation FROM pg_locks WHERE pid IS NULL AND relation IS NOT NULL)), '')
		FROM pg_class WHERE relkind = 'S' AND relpersistence = 'u' AND $1 || '/' || pg_relation_filepath(oid) = ANY ($2)`, p.server.data, files).Scan(&locks)
	if err == nil {
		_, err = conn.Exec(ctx, `SET client_connection_check_interval = '10ms'`)
	}
	if err == nil {
		_, err = conn.Exec(ctx, `BEGIN; `+catalogedit.MuteEventTriggers+locks)
	}
	if err == nil {
		<-ctx.Done()
	}
	return err
}

// awaitInitForks starts a checkpoint, and returns once that has written the sequences' pages.
func (p *Process) awaitInitForks(files []string) error {
	ended := make(chan error, 1)
	go func() { ended <- p.Checkpoint(p.exited) }()
	for slices.ContainsFunc(files, lacksInitFork) {
		select {
		case err := <-ended:
			return err
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}

// lacksInitFork looks at both ends of the page, which may be half written. A sequence has its header at one and its mark at the other.
func lacksInitFork(file string) bool {
	block, err := os.ReadFile(file + initFork)
	return err != nil || len(block) != blockSize || isZero(block[:blockSize/2]) || isZero(block[blockSize/2:])
}

func isZero(bytes []byte) bool {
	return !slices.ContainsFunc(bytes, func(b byte) bool { return b != 0 })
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
	return err == nil && isZero(block)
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
	return fillBlank(file, block)
}

func fillBlank(file string, block []byte) error {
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
