package reply

import (
	"io"
	"os"

	"cleave/internal/pg/sqlstate"
)

// spoolAt bounds the memory of an answer that may not be sent yet.
const spoolAt = 4 << 20

// spool has the start of the unsent output, in a file with no name.
type spool struct {
	file *os.File
	size int
}

func (s *spool) add(messages []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "cleave-answer-"); err == nil {
			err = os.Remove(s.file.Name())
		}
	}
	if err == nil {
		_, err = s.file.WriteAt(messages, int64(s.size))
	}
	if err != nil {
		return sqlstate.Errorf(sqlstate.DiskFull, "the router cannot keep the statement's answer until it has been checked: %v", err)
	}
	s.size += len(messages)
	return nil
}

// cut keeps the first bytes.
func (s *spool) cut(size int) {
	if s.size = size; size == 0 && s.file != nil {
		_ = s.file.Close()
		s.file = nil
	}
}

func (s *spool) send(to io.Writer) error {
	if s.file == nil {
		return nil
	}
	defer s.cut(0)
	_, err := io.Copy(to, io.NewSectionReader(s.file, 0, int64(s.size)))
	return err
}
