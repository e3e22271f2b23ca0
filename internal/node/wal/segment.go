package wal

import (
	"errors"
	"fmt"
)

// Segment returns the finished segment that begins at start, byte for byte as its primary wrote it. A switch record finishes
// a segment early, and zeros follow it. A standby whose stream broke off among those has an older segment's pages there.
func Segment(files Files, h History, start LSN) ([]byte, error) {
	s := &scanner{files: files, history: h}
	defer s.close()
	content, valid := make([]byte, SegmentSize), start
	var err error
	for ; valid < start+SegmentSize; valid += pageSize {
		if err = s.load(valid); err != nil {
			break
		}
		copy(content[valid-start:], s.page[:])
	}
	var previous, at LSN
	if err == nil || errors.Is(err, errInvalid) && valid > start {
		at, err = s.recordBefore(valid)
	}
	for err == nil && at < start+SegmentSize {
		previous, at, err = s.record(at, previous)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", h.SegmentFile(start), err)
	}
	return content, nil
}
