package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/node/wal"
	"cleave/internal/store/catalogedit"
)

// A promotion resets each unlogged relation by copying the file of its "init" fork. But a standby keeps a new sequence's init fork
// in memory until its next restartpoint, so the copy would be all zeros, and stay so. The supervisor therefore writes that page, from the log.

const (
	initForksEvery = 2 * time.Second // so that a promotion has little log left to read
	replayGap      = 100 * time.Millisecond
)

// tendInitForks runs until the standby is promoted.
func (p *Process) tendInitForks() {
	for sleep.For(p.exited, initForksEvery) && !p.State().Primary {
		if blank := p.server.blankInitForks(); len(blank) > 0 && p.State().Standby {
			if end, err := p.server.log.End(p.State().replayed); err == nil {
				_ = p.server.writeInitForks(blank, end) // the next turn tries again
			}
		}
	}
}

// readySequences comes just before a promotion, which would wait for the replay in any case. It leaves any rest to mendSequences.
func (p *Process) readySequences(ctx context.Context, end wal.Position) error {
	replayed, moved := p.State().replayed, time.Now()
	err := p.await(ctx, func(s State) bool {
		if s.replayed != replayed {
			replayed, moved = s.replayed, time.Now()
		}
		return !s.Standby || replayed >= end.LSN || time.Since(moved) > replayGap
	})
	if blank := p.server.blankInitForks(); len(blank) > 0 && err == nil {
		p.chore(ctx, "ready the unlogged sequences", func() error { return p.server.writeInitForks(blank, end) })
	}
	return err
}

// blankInitForks returns the main files of those sequences.
func (s *Server) blankInitForks() []string {
	return slices.DeleteFunc(s.withFork(initFork), func(file string) bool { return !isBlankBlock(file + initFork) })
}

// writeInitForks may meet PostgreSQL's own write, which is of the same page.
func (s *Server) writeInitForks(files []string, end wal.Position) error {
	_, err := s.fromLog(files, end, func(file string, block []byte) error { return fillUpTo(blockSize, file+initFork, block) })
	return err
}

// mendSequences repairs the unlogged sequences that a promotion has left blank all the same. The real page is made from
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
		left, err := p.server.fromLog(blank, end, fillBlank)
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

// fromLog has each sequence's page written, newest first, and returns the files that it has no record for.
func (s *Server) fromLog(files []string, end wal.Position, write func(file string, block []byte) error) ([]string, error) {
	files = slices.Clone(files)
	for sequence := range s.log.NewSequences(end) {
		name := fmt.Sprintf("/%d/%d", sequence.Database, sequence.File)
		if i := slices.IndexFunc(files, func(file string) bool { return strings.HasSuffix(file, name) }); i >= 0 {
			if err := write(files[i], sequencePage(sequence)[:]); err != nil && !errors.Is(err, fs.ErrNotExist) {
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
		if isOneBlock(file+initFork) && isBlankBlock(file) && os.Truncate(file, 0) == nil {
			blank = append(blank, file)
		}
	}
	return blank
}

// isOneBlock is false for a table's init fork, which is empty.
func isOneBlock(file string) bool {
	info, err := os.Stat(file)
	return err == nil && info.Size() == blockSize
}

func isBlankBlock(file string) bool {
	if !isOneBlock(file) {
		return false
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

// fillBlank leaves a file that an earlier try has filled, since it may be in use.
func fillBlank(file string, block []byte) error { return fillUpTo(0, file, block) }

// fillUpTo writes the first block of a file that exists, unless it has more than so many bytes.
func fillUpTo(size int64, file string, block []byte) error {
	f, err := os.OpenFile(file, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || info.Size() > size {
		return err
	}
	_, err = f.Write(block)
	return err
}
