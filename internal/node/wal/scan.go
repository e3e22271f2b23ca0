package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
)

// SegmentSize is that of every managed store. It is small because no commit completes after a failover until a standby
// has streamed the current segment from its start, once on the old timeline and once on the new.
const SegmentSize = 4 << 20

// The log's layout, from xlog_internal.h and xlogrecord.h. It is the same in PostgreSQL 15 to 18.
const (
	pageSize = 8192

	pageHeaderSize      = 24
	firstPageHeaderSize = 40
	pageFlagsAt         = 2
	pageAddressAt       = 8
	pageRemainderAt     = 16
	flagContinues       = 1 // the page begins with the remainder of a record

	recordHeaderSize = 24
	recordPreviousAt = 8
	recordInfoAt     = 16
	recordManagerAt  = 17
	recordChecksumAt = 20
	nextXIDAt        = recordHeaderSize + 2 + 24 // in a checkpoint record
	infoSwitch       = 0x40                      // with manager 0: the rest of the segment is unused
)

var (
	native     = binary.NativeEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errNoSegment = errors.New("the segment is missing")
	errInvalid   = errors.New("no valid log here")
)

// scanner reads records along one history.
type scanner struct {
	files   Files
	history History
	file    File
	name    string // of file
	page    [pageSize]byte
	loaded  LSN       // the page's address, or 0
	head    [128]byte // how the last record begins
}

// scan follows records from the last that starts before known, and returns where they stop being valid.
func scan(files Files, h History, known LSN) (LSN, error) {
	s := &scanner{files: files, history: h}
	defer s.close()
	var previous, end LSN
	start, err := s.recordBefore(known)
	for err == nil {
		if previous, start, err = s.record(start, previous); err == nil {
			end = start
		}
	}
	if !endsLog(err) {
		return 0, err
	}
	// A restartpoint removes segments oldest first. If it has taken the first, it may have overtaken the scan.
	s.close()
	if err := s.open(h.SegmentFile(known - 1)); errors.Is(err, errNoSegment) {
		return 0, nil
	}
	return end, nil
}

// NextXID returns the first transaction id that was unused at a checkpoint, which is on a timeline or its ancestors.
func (d Dir) NextXID(timeline uint32, checkpoint LSN) (uint32, error) {
	h, err := d.History(timeline)
	if err != nil {
		return 0, err
	}
	s := &scanner{files: d, history: h}
	defer s.close()
	if _, _, err := s.record(checkpoint, 0); err != nil {
		return 0, fmt.Errorf("read the checkpoint at %v: %w", checkpoint, err)
	}
	return uint32(native.Uint64(s.head[nextXIDAt:])), nil
}

// recordBefore finds the start of a record from the page headers. Starting at known itself would not do: a recycled
// segment may hold an old record there, which only its link to the previous record gives away.
func (s *scanner) recordBefore(known LSN) (LSN, error) {
	for page := (known - 1) / pageSize * pageSize; ; page -= pageSize {
		if err := s.load(page); errors.Is(err, errInvalid) {
			continue // the unused rest of a segment
		} else if err != nil {
			return 0, err
		}
		// No record follows the end of a switch record that began on the page before.
		start := align(page + headerSize(page) + LSN(s.remainder()))
		if start < min(known, page+pageSize) && native.Uint32(s.page[start%pageSize:]) != 0 {
			return start, nil
		}
	}
}

// record checks the record that follows at, and returns its bounds. Previous is the last record's start, if known.
func (s *scanner) record(at, previous LSN) (start, end LSN, err error) {
	if at%pageSize == 0 {
		at += headerSize(at)
	}
	start = at
	if err := s.load(at - at%pageSize); err != nil {
		return 0, 0, err
	}
	left := native.Uint32(s.page[at%pageSize:])
	if left < recordHeaderSize {
		return 0, 0, errInvalid
	}
	head := s.head[:0]
	var sum uint32
	for {
		part := s.page[at%pageSize:]
		part = part[:min(uint32(len(part)), left)]
		inHeader := min(len(part), max(0, recordHeaderSize-len(head)))
		head = append(head, part[:min(len(part), cap(head)-len(head))]...)
		sum = crc32.Update(sum, castagnoli, part[inHeader:])
		at += LSN(len(part))
		if left -= uint32(len(part)); left == 0 {
			break
		}
		if err := s.load(at); err != nil {
			return 0, 0, err
		}
		if s.remainder() != left {
			return 0, 0, errInvalid
		}
		at += headerSize(at)
	}
	switch {
	case crc32.Update(sum, castagnoli, head[:recordChecksumAt]) != native.Uint32(head[recordChecksumAt:]),
		previous != 0 && LSN(native.Uint64(head[recordPreviousAt:])) != previous:
		return 0, 0, errInvalid
	case head[recordManagerAt] == 0 && head[recordInfoAt]&0xF0 == infoSwitch:
		return start, (at + SegmentSize - 1) / SegmentSize * SegmentSize, nil
	}
	return start, align(at), nil
}

func (s *scanner) load(page LSN) error {
	if s.loaded == page && page != 0 {
		return nil
	}
	s.loaded = 0
	if err := s.open(s.history.SegmentFile(page)); err != nil {
		return err
	}
	_, err := s.file.ReadAt(s.page[:], int64(page%SegmentSize))
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case err != nil, LSN(native.Uint64(s.page[pageAddressAt:])) != page:
		return errInvalid
	}
	s.loaded = page
	return nil
}

func (s *scanner) open(name string) error {
	if s.name == name {
		return nil
	}
	s.close()
	file, err := s.files.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return errNoSegment
	} else if err != nil {
		return err
	}
	s.file, s.name = file, name
	return nil
}

func (s *scanner) close() {
	if s.file != nil {
		_ = s.file.Close()
	}
	s.file, s.name = nil, ""
}

// remainder is how many bytes of an earlier page's record are still to come at the start of this page.
func (s *scanner) remainder() uint32 {
	if native.Uint16(s.page[pageFlagsAt:])&flagContinues == 0 {
		return 0
	}
	return native.Uint32(s.page[pageRemainderAt:])
}

func headerSize(page LSN) LSN {
	if page%SegmentSize == 0 {
		return firstPageHeaderSize
	}
	return pageHeaderSize
}

func align(l LSN) LSN { return (l + 7) &^ 7 }
