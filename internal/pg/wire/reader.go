package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// MaxMessage is the longest message body that PostgreSQL accepts.
const MaxMessage = 1<<30 - 1

const readerSize = 8 << 10

// ErrMalformed reports a message that breaks the protocol.
var ErrMalformed = errors.New("invalid message format")

// ErrLong comes with the start of a message that is left unread. See Reader.Long.
var ErrLong = errors.New("the message is too long to be read unasked")

// headSize is how much of such a message is given: enough for the names that it begins with.
const headSize = 1 << 10

// Reader splits a stream into messages. Its buffer grows only as bytes arrive, never on the word of a length field.
type Reader struct {
	Limit int // the longest body that it accepts
	Long  int // if set, the length from which a message that has yet to arrive is left to Open

	src        io.Reader
	buf        []byte
	start, end int // the unread bytes
	left       int // of the message that is open
}

// NewReader reads messages of up to limit bytes from src.
func NewReader(src io.Reader, limit int) *Reader {
	return &Reader{Limit: limit, src: src, buf: make([]byte, readerSize)}
}

// Buffered is the number of bytes that have arrived and are unread.
func (r *Reader) Buffered() int { return r.end - r.start }

// HasMessage says whether a whole message is among them.
func (r *Reader) HasMessage() bool {
	return r.left == 0 && r.Buffered() >= 5 && r.Buffered() > int(binary.BigEndian.Uint32(r.buf[r.start+1:]))
}

// Unread returns those bytes. They are overwritten by the following read.
func (r *Reader) Unread() []byte { return r.buf[r.start:r.end] }

// Skip drops the first n of them.
func (r *Reader) Skip(n int) { r.start += n }

// More reads once, with room for at least as many bytes again as are unread.
func (r *Reader) More() error {
	if unread := r.Unread(); len(r.buf)-r.end < max(len(unread), readerSize) {
		r.buf = make([]byte, 3*max(len(unread), readerSize))
		r.start, r.end = 0, copy(r.buf, unread)
	}
	got, err := r.src.Read(r.buf[r.end:])
	r.end += got
	return err
}

// Next returns the next message. Its body is overwritten by the following call of any method.
func (r *Reader) Next() (kind byte, body []byte, err error) {
	if body, err = r.frame(1); body == nil {
		return 0, nil, err
	}
	if kind = r.buf[r.start]; err == nil {
		r.start += 5 + len(body)
	}
	return kind, body, err
}

// Peek is Next, but leaves the message unread. Of a long one it gives the start, and no error.
func (r *Reader) Peek() (kind byte, body []byte, err error) {
	if body, err = r.frame(1); body == nil {
		return 0, nil, err
	}
	return r.buf[r.start], body, nil
}

// Open follows ErrLong, and returns the length of the body, which Read then gives. The next message drops what is left of it.
func (r *Reader) Open() (size int) {
	r.left = int(binary.BigEndian.Uint32(r.buf[r.start+1:])) - 4
	r.start += 5
	return r.left
}

// Read gives more of the open message.
func (r *Reader) Read(into []byte) (got int, err error) {
	switch into = into[:min(len(into), r.left)]; {
	case r.left == 0:
		return 0, io.EOF
	case r.Buffered() > 0:
		got = copy(into, r.Unread())
		r.start += got
	default:
		got, err = r.src.Read(into)
	}
	if r.left -= got; r.left > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return got, err
}

// Whole reads the open message into memory that is the caller's to keep.
func (r *Reader) Whole() ([]byte, error) {
	body := make([]byte, r.left)
	_, err := io.ReadFull(r, body)
	return body, err
}

// NextUntyped returns a message of the start-up phase, which has no type byte.
func (r *Reader) NextUntyped() ([]byte, error) {
	body, err := r.frame(0)
	if err == nil {
		r.start += 4 + len(body)
	}
	return body, err
}

func (r *Reader) frame(skip int) ([]byte, error) {
	if r.left > 0 {
		if _, err := io.Copy(io.Discard, r); err != nil {
			return nil, err
		}
	}
	if err := r.fill(skip + 4); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(r.buf[r.start+skip:]))
	if size < 4 || size-4 > r.Limit {
		return nil, fmt.Errorf("%w: a length of %d", ErrMalformed, size)
	}
	if r.Long > 0 && size >= r.Long && r.Buffered() < skip+size {
		if err := r.fill(skip + 4 + headSize); err != nil {
			return nil, err
		}
		return r.buf[r.start+skip+4:][:headSize], ErrLong
	}
	if err := r.fill(skip + size); err != nil {
		return nil, err
	}
	return r.buf[r.start+skip+4 : r.start+skip+size], nil
}

func (r *Reader) fill(n int) error {
	if r.start == r.end {
		r.start, r.end = 0, 0
		if len(r.buf) > readerSize {
			r.buf = make([]byte, readerSize)
		}
	}
	for r.Buffered() < n {
		if r.end == len(r.buf) {
			unread := r.buf[r.start:r.end]
			if r.start == 0 {
				r.buf = make([]byte, min(2*len(r.buf), n))
			}
			r.start, r.end = 0, copy(r.buf, unread)
		}
		got, err := r.src.Read(r.buf[r.end:])
		r.end += got
		if err != nil && r.Buffered() < n {
			return err
		}
	}
	return nil
}
