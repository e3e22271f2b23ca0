package postgres

import (
	"errors"
	"fmt"
	"os"
	"strconv"
)

// A term leaves a trace in the log only on the nodes that stream it. If its winner's disk were then away, the others would
// elect a primary for the same term again, and the two logs could not be told apart. So each node notes the terms that it votes in.

// NewestTerm returns the highest term that has left a trace on the disk.
func (s *Server) NewestTerm() (uint32, error) {
	note, _ := os.ReadFile(s.path("term"))
	noted, _ := strconv.ParseUint(string(note), 10, 32)
	timeline, err := s.log.Newest()
	return max(timeline, uint32(noted)), err
}

// NoteTerm writes in place, so that it succeeds on a full disk.
func (s *Server) NoteTerm(term uint32) error {
	first := !exists(s.path("term"))
	f, err := os.OpenFile(s.path("term"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%010d", term)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil || !first {
		return err
	}
	return syncPath(s.dir)
}
