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
		return sqlstate.Errorf(sqlstate.DiskFull, "the router cannot keep the statement's answer in a temporary file: %v", err)
	}
	s.size += len(messages)
	return nil
}

// Spool adds a long message without holding it in memory, unless there are holes or no file can be had. If its body breaks off, none of it stays.
func (o *Output) Spool(kind byte, size int, body io.Reader) (taken bool, _ error) {
	if o.MayHaveHoles && o.HasHoles() {
		return false, nil
	}
	start, earlier := o.Mark(), o.Buffer
	if earlier.Header(kind, size); o.spool.add(earlier) != nil {
		return false, nil
	}
	o.Buffer = o.Buffer[:0]
	_, err := io.Copy(&o.spool, body)
	if err != nil {
		o.Retract(start)
	}
	return true, err
}

func (s *spool) Write(more []byte) (int, error) {
	if err := s.add(more); err != nil {
		return 0, err
	}
	return len(more), nil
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
