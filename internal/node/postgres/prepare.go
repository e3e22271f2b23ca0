package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"cleave/internal/node/wal"
)

// prepareStart readies a stopped server, whose log ends on the given timeline, to recover as a standby.
func (s *Server) prepareStart(c control, timeline uint32, upstream *Upstream) error {
	return errors.Join(
		s.writeCertificates(),
		s.log.DropAfter(timeline),
		s.prepareTimelines(timeline, timeline+1),
		s.dropLaterPrepared(c, timeline),
		// Slots left from a term as the primary would retain the log. A logical one would skip events, since no other primary has kept the catalog's old rows for it.
		removeMatching(filepath.Join(s.data, "pg_replslot"), func(name string) bool {
			return strings.HasPrefix(name, slotPrefix) || upstream != nil && name != keeper && s.isLogicalSlot(name)
		}),
		os.RemoveAll(s.path("spared")),
		s.writeAccess(false),
		s.streamFrom(upstream),
		writeFile(filepath.Join(s.data, "standby.signal"), ""),
	)
}

// dropLaterPrepared removes the state files of transactions that began after the checkpoint where recovery starts, and
// that recovery therefore gets from the log. A rewind, a clone or a crash during a checkpoint leaves such files.
// PostgreSQL means to remove them itself, but 18 looks for them under the wrong name. It then skips their records in
// the log because the files exist, and the prepared transactions are lost.
func (s *Server) dropLaterPrepared(c control, timeline uint32) error {
	_, checkpoint, err := s.recoveryStart(c)
	if err != nil {
		return err
	}
	next, err := s.log.NextXID(timeline, checkpoint)
	if err != nil {
		return err
	}
	return removeMatching(filepath.Join(s.data, "pg_twophase"), func(name string) bool {
		xid, err := strconv.ParseUint(name, 16, 64)
		return err == nil && int32(uint32(xid)-next) >= 0 // ids wrap around
	})
}

// prepareTimelines makes the log's directory lead from the log's own timeline to next. PostgreSQL promotes onto the
// first number that has no history file, and a standby asks for the file of every number that it skips. So each
// number below next gets a file, which is empty unless that timeline is an ancestor.
func (s *Server) prepareTimelines(own, next uint32) error {
	history, err := s.log.History(own)
	if err != nil {
		return err
	}
	for timeline := uint32(2); timeline < next; timeline++ {
		path, text := filepath.Join(string(s.log), wal.HistoryFile(timeline)), history.FileOf(timeline)
		if info, err := os.Stat(path); err == nil && (info.Size() > 0 || text == "") {
			continue
		}
		if err := writeFile(path, text); err != nil {
			return err
		}
	}
	return nil
}
