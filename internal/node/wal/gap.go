package wal

import "errors"

const (
	pageTimelineAt = 4
	gapPages       = 64 // are searched after a log's end, and as many in the next segment
)

// ResumesAfter says whether a whole record lies a little beyond the log's end. No crash of PostgreSQL leaves such a gap, but
// a loss of power or pg_rewind can.
func (d Dir) ResumesAfter(end Position) (bool, error) {
	h, err := d.History(end.Timeline)
	if err != nil {
		return false, err
	}
	s := &scanner{files: d, history: h}
	defer s.close()
	for _, first := range []LSN{end.LSN / pageSize * pageSize, (end.LSN/SegmentSize + 1) * SegmentSize} {
		for page := first; page < first+gapPages*pageSize; page += pageSize {
			if found, err := s.hasRecordAfter(end, page); found || !endsLog(err) {
				return found, err
			}
		}
	}
	return false, nil
}

// endsLog is false of an error that says nothing of the log's contents.
func endsLog(err error) bool {
	return err == nil || errors.Is(err, errInvalid) || errors.Is(err, errNoSegment)
}

// hasRecordAfter tries every place in a page, since the links between records are broken.
func (s *scanner) hasRecordAfter(end Position, page LSN) (bool, error) {
	if err := s.load(page); err != nil {
		return false, err
	}
	if page >= end.LSN && native.Uint32(s.page[pageTimelineAt:]) != end.Timeline { // a promotion recycles its parent's segments
		return false, nil
	}
	content := s.page
	for at := max(page+headerSize(page), end.LSN); at+recordHeaderSize <= page+pageSize; at += 8 {
		previous := LSN(native.Uint64(content[at-page+recordPreviousAt:]))
		if previous < end.LSN || previous >= at {
			continue
		}
		if _, _, err := s.record(at, previous); err == nil || !endsLog(err) {
			return err == nil, err
		}
	}
	return false, nil
}
