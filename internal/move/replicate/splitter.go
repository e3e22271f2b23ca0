package replicate

import (
	"bufio"
	"encoding/binary"
	"io"
)

// splitter reads a server's messages, and cuts each long CopyData into short ones. A server sends a row in one, of up to 1 GB, which
// the mover would otherwise hold three times over for each worker. The target takes a COPY's data cut anywhere.
type splitter struct {
	from   *bufio.Reader
	header [5]byte
	unread []byte // of the header
	body   int    // what is left of the message's
	rest   int    // of a CopyData, beyond that
}

func newSplitter(from io.Reader) *splitter { return &splitter{from: bufio.NewReaderSize(from, 32<<10)} }

// Read waits only if it has nothing to return.
func (s *splitter) Read(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		var got int
		switch {
		case len(s.unread) > 0:
			got = copy(p[n:], s.unread)
			s.unread = s.unread[got:]
		case n > 0 && s.from.Buffered() < len(s.header):
			return n, nil
		case s.body > 0:
			got, err = s.from.Read(p[n:min(n+s.body, len(p))])
			s.body -= got
		default:
			err = s.nextMessage()
		}
		n += got
	}
	return n, err
}

func (s *splitter) nextMessage() error {
	if s.rest == 0 {
		header, err := s.from.Peek(len(s.header))
		if err != nil {
			return err
		}
		s.header[0], s.rest = header[0], max(int(binary.BigEndian.Uint32(header[1:]))-4, 0)
		_, _ = s.from.Discard(len(header))
	}
	if s.body = s.rest; s.header[0] == 'd' {
		s.body = min(s.rest, pipeBytes)
	}
	binary.BigEndian.PutUint32(s.header[1:], uint32(s.body+4))
	s.unread, s.rest = s.header[:], s.rest-s.body
	return nil
}
