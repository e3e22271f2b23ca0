package postgres

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"cleave/internal/node/wal"
)

// restorePartials gives back its name to the only segment of each short term. A server that archives calls it ".partial" when it
// is promoted. But PostgreSQL sends the end of the term before from that file, so a standby from then could never catch up.
func (s *Server) restorePartials(history wal.History) error {
	for _, start := range history {
		name := wal.SegmentName(start.Timeline, start.LSN, wal.SegmentSize)
		path := filepath.Join(string(s.log), name)
		content, err := os.ReadFile(path + ".partial")
		if errors.Is(err, fs.ErrNotExist) || exists(path) {
			continue
		}
		if err == nil { // it is no whole segment, so it must not be archived
			err = writeFile(filepath.Join(string(s.log), "archive_status", name+".done"), "")
		}
		if err == nil {
			err = overwrite(path, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
