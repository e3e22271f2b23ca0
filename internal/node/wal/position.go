// Package wal reads a PostgreSQL log from its files: how far it goes, on which timeline, and the messages in it.
//
// In a managed store a timeline's number is the term of the primary that wrote it. So every page of the log is stamped
// with its term, and no two primaries ever share a timeline.
package wal

import (
	"cmp"
	"fmt"
)

// LSN is a byte offset in the log.
type LSN uint64

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint64(l)>>32, uint32(l)) }

// ParseLSN reads PostgreSQL's notation.
func ParseLSN(text string) (LSN, error) {
	var high, low uint32
	if _, err := fmt.Sscanf(text, "%X/%X", &high, &low); err != nil {
		return 0, fmt.Errorf("log position %q: %w", text, err)
	}
	return LSN(high)<<32 | LSN(low), nil
}

// Position is the end of a log. The zero Position is that of an empty disk.
type Position struct {
	Timeline uint32 `json:"timeline"`
	LSN      LSN    `json:"lsn"`
}

// Compare orders logs by timeline, then by length.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Timeline, other.Timeline), cmp.Compare(p.LSN, other.LSN))
}

func (p Position) String() string { return fmt.Sprintf("%v on timeline %d", p.LSN, p.Timeline) }
