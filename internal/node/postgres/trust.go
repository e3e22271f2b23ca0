package postgres

import (
	"errors"
	"os"
)

// A disk that is trusted in place of a majority may lack acknowledged writes, and nothing that is left can tell which.
// So the node keeps a file that says so, until an operator deletes it. The disk of a store of one has had all there was.

// NoteCompany notes whether the store has other nodes, once this one is at work in it.
func (s *Server) NoteCompany() error {
	switch path := s.path("one-of-several"); {
	case s.replicated() == exists(path):
		return nil
	case s.replicated():
		return errors.Join(writeFile(path, ""), syncPath(s.dir))
	default:
		return os.Remove(path)
	}
}

// NoteTrust comes before an election in which this disk is trusted.
func (s *Server) NoteTrust() error {
	if !exists(s.path("one-of-several")) {
		return nil
	}
	s.trusted.Store(true)
	return errors.Join(writeFile(s.path("trusted"), ""), syncPath(s.dir))
}

// Trusted returns the path of that file, if it exists. It looks only if there has been one, since a node must answer while its disk hangs.
func (s *Server) Trusted() string {
	if path := s.path("trusted"); s.trusted.Load() && exists(path) {
		return path
	}
	return ""
}
