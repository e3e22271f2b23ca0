package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"cleave/internal/node/postgres"
	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
)

// A shelf is one repository's folder with a database's log.
type shelf struct {
	options pgbackrest.Options
	folder  string
}

// inherit archives what the last primary had yet to push. That one may be paused in mid-push, and wake at any time. pgBackRest gives
// both the same draft for a segment, and with a cipher their bytes differ. So drafts are removed first, and each segment is read back.
func (k *keeper) inherit(ctx context.Context, history wal.History, holdings []*holding) error {
	var shelves []shelf
	for _, held := range holdings {
		s := shelf{postgres.Archiver(k.cluster, k.store, k.node).With("repo", fmt.Sprint(held.repo.Key)), held.folder}
		if err := s.remove(ctx, "", `(-[0-9a-f]{40}[.a-z0-9]*|\.history)\.pgbackrest\.tmp$`); err != nil {
			return err
		}
		shelves = append(shelves, s)
	}
	for _, file := range k.segments.Waiting() {
		if start, other := wal.SegmentStart(file); other == nil && file == history.SegmentFile(start) && start+wal.SegmentSize <= history.Start().LSN {
			if err := k.pushWhole(ctx, holdings[0].info, shelves, file); err != nil {
				return err
			}
		}
	}
	return nil
}

const duplicateError = 45 // pgBackRest's exit code

func (k *keeper) pushWhole(ctx context.Context, info pgbackrest.Stanza, shelves []shelf, file string) error {
	content, _ := os.ReadFile(filepath.Join(string(k.segments.Dir), file)) // PostgreSQL removes one that no restore needs
	for again := len(content) > 0; again; {
		again = false
		err := k.pushSegment(ctx, info, file, content)
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == duplicateError {
			return nil // the archiver will say so
		} else if err != nil {
			return err
		}
		for _, s := range shelves {
			spoiled, err := s.spoiled(ctx, file, content, filepath.Join(string(k.segments.Dir), "read_back"))
			if spoiled {
				slog.Warn("replacing a damaged segment in the archive", "segment", file)
				again, err = true, s.remove(ctx, file[:16], "^"+file+"-")
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

var unreadable = regexp.MustCompile(`\[(Crypto|Format)Error\]`)

func (s shelf) spoiled(ctx context.Context, file string, content []byte, scratch string) (bool, error) {
	defer os.Remove(scratch)
	if _, err := s.options.Run(ctx, "archive-get", "--no-archive-async", file, scratch); err != nil {
		return unreadable.MatchString(err.Error()), err
	}
	stored, err := os.ReadFile(scratch)
	return err == nil && !bytes.Equal(stored, content), err
}

// remove leaves whoever still has one of the files open writing to no purpose.
func (s shelf) remove(ctx context.Context, under, pattern string) error {
	out, err := s.options.Run(ctx, "repo-ls", "--recurse", "--filter="+pattern, path.Join(s.folder, under))
	for name := range strings.FieldsSeq(string(out)) {
		if err == nil {
			_, err = s.options.Run(ctx, "repo-rm", path.Join(s.folder, under, name))
		}
	}
	return err
}
