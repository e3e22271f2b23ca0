package wal

import (
	"bytes"
	"fmt"
)

const messageManager = 21

// Messages calls visit with the content of each short message, from pg_logical_emit_message, that has the prefix and the
// size. It covers at least the records that end after from, and by to. The log must be whole as far as to.
func Messages(files Files, h History, from, to LSN, prefix string, size int, visit func(content []byte)) error {
	s := &scanner{files: files, history: h}
	defer s.close()
	var previous LSN
	ending := []byte(prefix + "\x00")
	at, err := s.recordBefore(from)
	for err == nil && at < to {
		previous, at, err = s.record(at, previous)
		length := int(native.Uint32(s.head[:]))
		if err != nil || s.head[recordManagerAt] != messageManager || length > len(s.head) || length < size {
			continue
		}
		if bytes.HasSuffix(s.head[:length-size], ending) {
			visit(s.head[length-size : length])
		}
	}
	if err != nil {
		return fmt.Errorf("read the log from %v to %v: %w", from, to, err)
	}
	return nil
}
