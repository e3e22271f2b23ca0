package wal

import (
	"errors"
	"iter"
	"slices"
)

// The record that gives a sequence its page, from xlogrecord.h and sequence.h.
const (
	sequenceManager = 15
	forkAt          = recordHeaderSize + 1 // in its one block's header
	initFork        = 3
	databaseAt      = recordHeaderSize + 8
	fileAt          = recordHeaderSize + 12
	sequenceRowSize = 41 // which ends the record
)

// NewSequence is the creation of an unlogged sequence's files.
type NewSequence struct {
	Database, File uint32
	Row            []byte
	End            LSN // of the record
}

// NewSequences lists those before a position, newest first, for as far back as the log can be read.
func (d Dir) NewSequences(before Position) iter.Seq[NewSequence] {
	return func(yield func(NewSequence) bool) {
		h, err := d.History(before.Timeline)
		s := &scanner{files: d, history: h}
		defer s.close()
		for limit := before.LSN; err == nil && limit > 0; {
			var found []NewSequence
			found, limit, err = s.newSequences(limit)
			for _, sequence := range slices.Backward(found) {
				if !yield(sequence) {
					return
				}
			}
		}
	}
}

// newSequences reads the records before limit, from about the start of its segment. It returns where the first begins.
func (s *scanner) newSequences(limit LSN) (found []NewSequence, first LSN, err error) {
	if first, err = s.recordBefore(min(limit, (limit-1)/SegmentSize*SegmentSize+pageSize)); err != nil {
		return nil, 0, err
	}
	for previous, at := LSN(0), first; at < limit; {
		if previous, at, err = s.record(at, previous); errors.Is(err, errInvalid) {
			return found, first, nil // a crash has cut a record short
		} else if err != nil {
			return nil, 0, err
		}
		if size := native.Uint32(s.head[:]); s.head[recordManagerAt] == sequenceManager && s.head[forkAt]&0x0F == initFork && int(size) <= len(s.head) {
			row := slices.Clone(s.head[size-sequenceRowSize : size])
			found = append(found, NewSequence{native.Uint32(s.head[databaseAt:]), native.Uint32(s.head[fileAt:]), row, at})
		}
	}
	return found, first, nil
}
