package wal

import (
	"fmt"
	"iter"
	"slices"
	"strings"
)

// History is a timeline's descent: where each of its ancestors begins, oldest first, and lastly where it does itself.
type History []Position

// HistoryFile names a timeline's history file.
func HistoryFile(timeline uint32) string { return fmt.Sprintf("%08X.history", timeline) }

// ParseHistory reads a timeline's history file, in which each line says where an ancestor ends.
func ParseHistory(timeline uint32, text string) (History, error) {
	var h History
	var begin LSN
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		var ancestor uint32
		var end string
		_, err := fmt.Sscan(line, &ancestor, &end)
		if err == nil {
			h = append(h, Position{ancestor, begin})
			begin, err = ParseLSN(end)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", HistoryFile(timeline), err)
		}
	}
	return append(h, Position{timeline, begin}), nil
}

// Start is where the timeline itself begins.
func (h History) Start() Position { return h[len(h)-1] }

// Contains says whether a log that ends at p can be continued along this history.
func (h History) Contains(p Position) bool {
	i := h.index(p.Timeline)
	return i == len(h)-1 || i >= 0 && p.LSN <= h[i+1].LSN
}

// FileOf returns the text of an ancestor's history file. For any other timeline it is empty.
func (h History) FileOf(timeline uint32) string {
	var text strings.Builder
	for i := range h.index(timeline) {
		fmt.Fprintf(&text, "%d\t%v\tfailover\n", h[i].Timeline, h[i+1].LSN)
	}
	return text.String()
}

func (h History) index(timeline uint32) int {
	return slices.IndexFunc(h, func(p Position) bool { return p.Timeline == timeline })
}

// SegmentFile names the file that holds a byte of the log. A timeline's first segment starts with a copy of its
// parent's last.
func (h History) SegmentFile(at LSN) string { return h.segmentFile(at, SegmentSize) }

func (h History) segmentFile(at, size LSN) string {
	timeline := h[0].Timeline
	for _, start := range h {
		if start.LSN/size <= at/size {
			timeline = start.Timeline
		}
	}
	return SegmentName(timeline, at, size)
}

// SegmentName names the file for a byte of one timeline, in a log with segments of any size.
func SegmentName(timeline uint32, at, size LSN) string {
	return fmt.Sprintf("%08X%08X%08X", timeline, uint64(at)>>32, uint32(at)/uint32(size))
}

// Segments gives the start and the name of each file that recovery reads between two positions.
func (h History) Segments(from, to, size LSN) iter.Seq2[LSN, string] {
	return func(yield func(LSN, string) bool) {
		for at := from - from%size; at < to && yield(at, h.segmentFile(at, size)); {
			at += size
		}
	}
}

// SegmentStart returns the first byte of the segment file with the given name.
func SegmentStart(name string) (LSN, error) {
	var timeline, high, low uint32
	if _, err := fmt.Sscanf(name, "%8X%8X%8X", &timeline, &high, &low); err != nil {
		return 0, fmt.Errorf("log segment %q: %w", name, err)
	}
	return LSN(high)<<32 + LSN(low)*SegmentSize, nil
}
