// Package rpc carries calls from routers to coordinators, many at once on one mutually authenticated connection.
package rpc

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"cleave/internal/base/config"
	"cleave/internal/base/format"
)

// protocol is offered in the TLS handshake, and ends with the version of the frames.
const protocol = "cleave-rpc/1"

// ofFormat ends a method's name, so a message is never read by a version that might take it to mean something else.
var ofFormat = fmt.Sprint("@", format.Present)

// coordinatorMark goes before a coordinator's name in a ping, which then asks whether the server hears that one.
const coordinatorMark = "\x00"

// MaxMessage is the size of the largest request or reply.
const MaxMessage = 64 << 20

// A frame is the length of its body (4 bytes), its kind (1), the call's number (8) and the body.
const headerSize = 13

const (
	kindPing    = 'P' // names a store on each line; the answer holds a byte for each: 0 unless the server reaches it, and then its format
	kindCall    = 'C' // the method's name, a zero, the request
	kindRelay   = 'T' // names a coordinator, for which all that follows is meant
	kindReply   = 'R'
	kindPgError = 'G' // as JSON
	kindError   = 'E'
	kindUnknown = 'U' // there is no such method, so the call has not run
)

func tlsConfig(cluster *config.Cluster) *tls.Config {
	c := cluster.TLS()
	c.NextProtos = []string{protocol}
	return c
}

type frame struct {
	kind byte
	call uint64
	body []byte
}

// A link is either end of a connection. Frames that are sent during a write share the next one.
type link struct {
	conn *tls.Conn
	in   *bufio.Reader
	wake chan struct{}

	mu     sync.Mutex
	out    []byte
	closed bool
}

func newLink(conn *tls.Conn) *link {
	l := &link{conn: conn, in: bufio.NewReaderSize(conn, 64<<10), wake: make(chan struct{}, 1)}
	go l.write()
	return l
}

// send queues a frame whose body is the pieces together. It never blocks.
func (l *link) send(kind byte, call uint64, pieces ...[]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return
	}
	l.out = appendFrame(l.out, kind, call, pieces...)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func appendFrame(out []byte, kind byte, call uint64, pieces ...[]byte) []byte {
	start := len(out)
	out = binary.BigEndian.AppendUint64(append(out, 0, 0, 0, 0, kind), call)
	for _, p := range pieces {
		out = append(out, p...)
	}
	binary.BigEndian.PutUint32(out[start:], uint32(len(out)-start-headerSize))
	return out
}

func (l *link) write() {
	var batch []byte
	for range l.wake {
		l.mu.Lock()
		batch, l.out = l.out, batch[:0]
		l.mu.Unlock()
		if _, err := l.conn.Write(batch); err != nil {
			l.close()
		}
	}
}

// receive returns the next frame, whose body is the caller's to keep.
func (l *link) receive() (frame, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(l.in, header[:]); err != nil {
		return frame{}, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > MaxMessage {
		return frame{}, fmt.Errorf("a frame of %d bytes is over the limit", size)
	}
	f := frame{kind: header[4], call: binary.BigEndian.Uint64(header[5:]), body: make([]byte, size)}
	_, err := io.ReadFull(l.in, f.body)
	return f, err
}

func (l *link) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.closed = true
		close(l.wake)
		_ = l.conn.NetConn().Close() // a TLS close would wait for a peer that does not read
	}
}
