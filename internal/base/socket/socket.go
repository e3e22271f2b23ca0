// Package socket reads and writes TCP connections without telling Go's scheduler.
//
// Package net takes each read and write for a call that may block. So it wakes the runtime's monitor thread, which then polls every
// 20 µs, and hands the processor of a slow write to another thread. These sockets never block, and all that costs more than the call.
// Waits, deadlines and Close are still net's. See journal/statement-costs.md.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Conn is a TCP connection.
type Conn struct {
	*net.TCPConn
	raw           syscall.RawConn
	reads, writes transfer
}

// transfer has the arguments and results of one direction's call, so that making it allocates nothing.
type transfer struct {
	sync.Mutex
	try   func(fd uintptr) (done bool)
	bytes []byte
	n     int
	errno syscall.Errno
	full  func()
}

// New takes over a connection that net has dialled or accepted over TCP.
func New(conn net.Conn) *Conn {
	c := &Conn{TCPConn: conn.(*net.TCPConn)} //nolint:forcetypeassert // see above
	c.raw, _ = c.SyscallConn()               // it fails only for nil
	c.reads.try, c.writes.try = c.reads.receive, c.writes.send
	return c
}

// WhenFull has each later Write call a function before it waits for the other end to read.
func (c *Conn) WhenFull(waits func()) { c.writes.full = waits }

func (c *Conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	n, err := c.run("read", &c.reads, syscall.RawConn.Read, b)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c *Conn) Write(b []byte) (int, error) {
	return c.run("write", &c.writes, syscall.RawConn.Write, b)
}

func (c *Conn) run(op string, t *transfer, whenReady func(syscall.RawConn, func(uintptr) bool) error, b []byte) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.bytes, t.n, t.errno = b, 0, 0
	err := whenReady(c.raw, t.try)
	if t.bytes = nil; err == nil && t.errno != 0 {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, t.errno)}
	}
	return t.n, err
}

func (t *transfer) receive(fd uintptr) bool {
	t.call(syscall.SYS_RECVFROM, fd, 0)
	noteTransfer()
	return t.errno != syscall.EAGAIN
}

func (t *transfer) send(fd uintptr) bool {
	noteTransfer()
	for t.errno = 0; t.n < len(t.bytes) && t.errno == 0; {
		t.call(syscall.SYS_SENDTO, fd, syscall.MSG_NOSIGNAL)
	}
	if t.errno == syscall.EAGAIN && t.full != nil {
		t.full()
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) call(number, fd, flags uintptr) {
	rest, n := t.bytes[t.n:], uintptr(0)
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		n, _, t.errno = syscall.RawSyscall6(number, fd, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), flags, 0, 0) //nolint:gosec // as package syscall does
	}
	if t.errno == 0 {
		t.n += int(n) //nolint:gosec // at most a length
	}
}
