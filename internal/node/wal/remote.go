package wal

import (
	"context"
	"io"
	"io/fs"

	"github.com/jackc/pgx/v5"
)

const chunkSize = 256 << 10

// Querier is a connection or a pool.
type Querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// Remote reads a server's pg_wal over SQL.
type Remote struct {
	ctx context.Context
	db  Querier
}

// NewRemote returns one that works until ctx ends.
func NewRemote(ctx context.Context, db Querier) *Remote { return &Remote{ctx, db} }

// History returns a primary's.
func (l *Remote) History() (History, error) {
	var timeline uint32
	var text string
	err := l.db.QueryRow(l.ctx, `SELECT ('x' || name)::bit(32)::bigint, coalesce(pg_read_file('pg_wal/' || name || '.history', 0, 1 << 24, true), '')
		FROM left(pg_walfile_name(pg_current_wal_lsn()), 8) name`).Scan(&timeline, &text)
	if err != nil {
		return nil, err
	}
	return ParseHistory(timeline, text)
}

// Open implements Files.
func (l *Remote) Open(name string) (File, error) {
	return &remoteSegment{Remote: l, name: name}, nil
}

// remoteSegment fetches a chunk at a time. No read may cross two.
type remoteSegment struct {
	*Remote
	name  string
	start int64
	chunk []byte
}

func (s *remoteSegment) ReadAt(p []byte, offset int64) (int, error) {
	if start := offset - offset%chunkSize; s.chunk == nil || s.start != start {
		s.start, s.chunk = start, nil
		err := s.db.QueryRow(s.ctx, `SELECT pg_read_binary_file('pg_wal/' || $1, $2, $3, true)`, s.name, start, chunkSize).Scan(&s.chunk)
		if err != nil {
			return 0, err
		}
	}
	if s.chunk == nil {
		return 0, fs.ErrNotExist
	}
	if int(offset-s.start)+len(p) > len(s.chunk) {
		return 0, io.EOF
	}
	return copy(p, s.chunk[offset-s.start:]), nil
}

func (s *remoteSegment) Close() error { return nil }
