package wal

import "errors"

const (
	pageTimelineAt = 4
	gapPages       = 64 // are searched after a log's end, and as many in the next segment
)

// ResumesAfter says whether a whole record lies a little beyond the log's end, and a further page beyond that. A crash of PostgreSQL leaves a gap
// only in the last page, which is written with records that are yet to be copied in. A loss of power or pg_rewind can leave one anywhere.
func (d Dir) ResumesAfter(end Position) (bool, error) {
	h, err := d.History(end.Timeline)
	if err != nil {
		return false, err
	}
	s := &scanner{files: d, history: h}
	defer s.close()
	resumed, next := false, (end.LSN/SegmentSize+1)*SegmentSize
	for page := end.LSN / pageSize * pageSize; page < next+gapPages*pageSize; page += pageSize {
		if page > end.LSN+gapPages*pageSize {
			page = max(page, next)
		}
		err := s.load(page)
		if err == nil && (page < end.LSN || native.Uint32(s.page[pageTimelineAt:]) == end.Timeline) { // a promotion recycles its parent's segments
			if resumed {
				return true, nil
			}
			resumed, err = s.hasRecordAfter(end.LSN, page)
		}
		if !endsLog(err) {
			return false, err
		}
	}
	return false, nil
}

// endsLog is false of an error that says nothing of the log's contents.
func endsLog(err error) bool {
	return err == nil || errors.Is(err, errInvalid) || errors.Is(err, errNoSegment)
}

// hasRecordAfter tries every place in the page that is loaded, since the links between records are broken.
func (s *scanner) hasRecordAfter(end, page LSN) (bool, error) {
	content := s.page
	for at := max(page+headerSize(page), end); at+recordHeaderSize <= page+pageSize; at += 8 {
		previous := LSN(native.Uint64(content[at-page+recordPreviousAt:]))
		if previous < end || previous >= at {
			continue
		}
		if _, _, err := s.record(at, previous); err == nil || !endsLog(err) {
			return err == nil, err
		}
	}
	return false, nil
}
