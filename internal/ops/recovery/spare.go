package recovery

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"regexp"
	"slices"

	"cleave/internal/pg/pgbackrest"
)

// An old primary's push can hold the very file that its successor has written, and write to it at any later time. With a cipher that
// spoils it, and pgBackRest lets no push choose its draft. So a segment from an earlier term first gets a spare copy, under a name that
// only this term writes. It expires with the segment, and a restore prefers it.
var spareFile = regexp.MustCompile(`^([0-9A-F]{24})\.([0-9a-f]{40})\.\d+\.spare$`)

// pushSegment archives one that another primary may be pushing too.
func (k *keeper) pushSegment(ctx context.Context, to pgbackrest.Stanza, file string, content []byte) error {
	if uint64(timelineOf(file)) < k.term && slices.ContainsFunc(to.Repos, pgbackrest.Repo.Encrypted) {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, err := w.Write(content)
		if err = errors.Join(err, w.Close()); err == nil {
			err = push(ctx, to, fmt.Sprintf("%s.%x.%d.spare", file, sha1.Sum(content), k.term), packed.Bytes())
		}
		if err != nil {
			return err
		}
	}
	return push(ctx, to, file, content)
}

// readSpares gives those in the folders that have been listed, unless the repository has another version of their segment.
func (h *holding) readSpares(ctx context.Context) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, file := range h.spares {
			segment, sum := key[:24], key[24:]
			if archived, err := h.checksum(ctx, segment); err != nil || archived != sum {
				continue
			}
			if content, err := h.readSpare(ctx, file); err != nil {
				slog.Warn("cannot read the spare copy of a segment", "segment", segment, "error", err)
			} else if !yield(segment, content) {
				return
			}
		}
	}
}

func (h *holding) readSpare(ctx context.Context, file string) ([]byte, error) {
	packed, err := h.options.Run(ctx, "repo-get", file)
	if err != nil {
		return nil, err
	}
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}
