package front

import (
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cleave/internal/base/contain"
	"cleave/internal/pg/sqlstate"
)

// A store's client is the router, which stays. So the router notices that a session's client has gone, at the moments when
// PostgreSQL would: when it cannot be written to, and at each client_connection_check_interval.

var errClientGone = sqlstate.Errorf(sqlstate.ConnectionFailure, "connection to client lost")

const stuckWrite = 500 * time.Millisecond

// lookout watches a client's socket.
type lookout struct {
	socket net.Conn
	gone   func() // may be called from any goroutine, and more than once

	interval atomic.Int64 // 0 while the session waits for its client
	watching atomic.Bool
	writes   atomic.Uint64 // that have ended
	awaited  uint64        // the last that has had to wait
}

// awaitRoom comes before a write waits for the client. The session can do nothing meanwhile, so if it is ended, the write must fail.
func (s *session) awaitRoom() {
	l, write := &s.lookout, s.lookout.writes.Load()+1
	if s.PID == 0 || l.awaited == write {
		return
	}
	l.awaited = write
	terminated := func() bool { return false }
	if conn := s.Signalled(); conn != nil {
		primary, pid := conn.Primary, conn.PID
		terminated = func() (gone bool) { // its last message may be behind rows that the router has yet to read
			return primary.Pool.QueryRow(primary.Context(), `SELECT NOT EXISTS (SELECT FROM pg_stat_get_activity($1))`, pid).Scan(&gone) == nil && gone
		}
	}
	var check func()
	check = func() {
		switch {
		case l.writes.Load() >= write:
		case s.Death() != nil || terminated():
			_ = l.socket.Close()
		default:
			contain.AfterFunc(stuckWrite, check)
		}
	}
	contain.AfterFunc(stuckWrite, check)
}

// watch has the socket checked at an interval from now on, or not at all if that is 0.
func (l *lookout) watch(interval time.Duration) {
	if l.interval.Store(int64(interval)); interval > 0 && l.watching.CompareAndSwap(false, true) {
		contain.AfterFunc(interval, l.check)
	}
}

func (l *lookout) check() {
	l.watching.Store(false)
	interval := time.Duration(l.interval.Load())
	if interval == 0 {
		return
	}
	if hungUp(l.socket) {
		l.gone()
	}
	if l.watching.CompareAndSwap(false, true) {
		contain.AfterFunc(interval, l.check)
	}
}

// hungUp says whether the other end has closed a socket, even if its last messages are still unread.
func hungUp(socket net.Conn) (closed bool) {
	raw, err := socket.(syscall.Conn).SyscallConn() //nolint:forcetypeassert // a router listens on TCP
	return err == nil && raw.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) //nolint:gosec // a descriptor
		closed = ready > 0
	}) == nil && closed
}

// writer returns the way to write to the client, be that the socket or TLS over it.
func (l *lookout) writer(to io.Writer) io.Writer { return watchedWriter{to, l} }

type watchedWriter struct {
	to      io.Writer
	lookout *lookout
}

func (w watchedWriter) Write(b []byte) (int, error) {
	n, err := w.to.Write(b)
	if w.lookout.writes.Add(1); err != nil {
		w.lookout.gone()
	}
	return n, err
}
