package delay

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	readSize = 64 << 10
	window   = 4 << 20 // bytes under way to one socket, beyond which their sender waits

	// A carrier's timing, as parts of the delay one way.
	grain   = 8 // what is due within this is sent together
	blindly = 4 // a shorter wait is a sleep, which no arrival interrupts
	maxLead = 4
)

// carrier is a thread that moves the bytes of some connections. The kernel stamps their arrival, so they need not be read at once.
type carrier struct {
	network *Network
	epoll   int
	buffer  []byte

	mu      sync.Mutex
	sockets map[int32]*socket
	unread  []*socket     // have more to read
	parcels []parcel      // by due time
	lead    time.Duration // how early to wake, so that parcels are on time on average
}

// socket is one end of a connection.
type socket struct {
	fd     int
	peer   *socket
	closed bool

	ending   bool // its sender has closed or failed, so it must be read to the end
	drained  bool // it has been
	readable bool
	listed   bool // in unread

	underWay int           // bytes for it, in parcels and in unsent
	lastDue  time.Duration // of those parcels
	unsent   []byte        // is due, and has not fitted
	fate     fate          // what follows that
}

type fate int

const (
	goesOn fate = iota
	ends        // nothing more will be sent to it
	ended       // and it has been told
	resets
)

type parcel struct {
	due  time.Duration
	to   *socket
	data []byte
	fate fate
}

func newCarrier(n *Network) (*carrier, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &carrier{network: n, epoll: epoll, buffer: make([]byte, readSize), sockets: map[int32]*socket{}}, err
}

// add takes the two sockets over. The client's first bytes also wait for the handshake that it was spared.
func (c *carrier) add(client, server int) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := &socket{fd: client}
	a.peer = &socket{fd: server, peer: a, lastDue: now() + 3*c.network.oneWay()}
	for _, s := range []*socket{a, a.peer} {
		c.sockets[int32(s.fd)] = s
		err = errors.Join(err, unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
			unix.EpollCtl(c.epoll, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.fd)}))
	}
	if err != nil {
		c.close(a)
	}
	return err
}

func (c *carrier) run() {
	runtime.LockOSThread()
	bePunctual()
	events := make([]unix.EpollEvent, 256)
	for wait := forever; ; {
		oneWay := c.network.oneWay()
		if 0 < wait && wait <= oneWay/blindly {
			nap(wait)
			wait = 0
		}
		n := poll(c.epoll, events, wait)
		c.mu.Lock()
		c.sendDue(oneWay)
		for _, event := range events[:n] {
			c.note(event)
		}
		c.unread = slices.DeleteFunc(c.unread, func(s *socket) bool { return !c.receive(s, oneWay) })
		wait = c.untilNext()
		c.mu.Unlock()
	}
}

func (c *carrier) untilNext() time.Duration {
	switch {
	case len(c.unread) > 0:
		return 0
	case len(c.parcels) == 0:
		return forever
	}
	return max(0, c.parcels[0].due-c.lead-now())
}

func (c *carrier) note(event unix.EpollEvent) {
	s := c.sockets[event.Fd]
	if s == nil {
		return
	}
	s.ending = s.ending || event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	if s.ending || event.Events&unix.EPOLLIN != 0 {
		s.readable = true
		c.resume(s)
	}
	if len(s.unsent) > 0 {
		c.send(s, nil)
	}
}

// resume has a socket read, if there is something and it has somewhere to go.
func (c *carrier) resume(s *socket) {
	if s.readable && !s.listed && !s.drained && s.peer.underWay < window {
		s.listed, c.unread = true, append(c.unread, s)
	}
}

// receive reads once, and says whether to read again.
func (c *carrier) receive(s *socket, oneWay time.Duration) (again bool) {
	if s.closed {
		return false
	}
	n, arrived, err := receive(s.fd, c.buffer)
	switch {
	case errors.Is(err, unix.EAGAIN):
		s.readable = false
	case err != nil:
		s.drained = true
		c.post(parcel{due: arrived + oneWay, to: s.peer, fate: resets})
	case n == 0:
		s.drained = true
		c.post(parcel{due: arrived + oneWay, to: s.peer, fate: ends})
	default:
		s.readable = s.ending || n == len(c.buffer)
		c.post(parcel{due: arrived + oneWay, to: s.peer, data: slices.Clone(c.buffer[:n])})
	}
	s.listed = s.readable && !s.drained && s.peer.underWay < window
	return s.listed
}

func (c *carrier) post(p parcel) {
	p.due = max(p.due, p.to.lastDue)
	p.to.lastDue, p.to.underWay = p.due, p.to.underWay+len(p.data)
	i := len(c.parcels)
	for i > 0 && c.parcels[i-1].due > p.due {
		i--
	}
	c.parcels = slices.Insert(c.parcels, i, p)
}

// sendDue also learns the lead. One long stall moves it no more than a short one.
func (c *carrier) sendDue(oneWay time.Duration) {
	for len(c.parcels) > 0 {
		p := c.parcels[0]
		if p.due-now() > c.lead+oneWay/grain {
			return
		}
		c.parcels[0], c.parcels = parcel{}, c.parcels[1:]
		p.to.fate = max(p.to.fate, p.fate)
		c.send(p.to, p.data)
		c.lead = min(max(c.lead+min(now()-p.due, oneWay)/64, -oneWay/grain), oneWay/maxLead)
	}
}

// send writes what is due, as far as it fits, and then any end.
func (c *carrier) send(s *socket, data []byte) {
	if s.closed {
		return
	}
	if len(s.unsent) > 0 {
		data = append(s.unsent, data...)
	}
	n, err := transmit(s.fd, data)
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		if n = len(data); s.drained { // or else its reader will come to the failure
			c.post(parcel{due: now() + c.network.oneWay(), to: s.peer, fate: resets})
		}
	}
	s.unsent, s.underWay = data[n:], s.underWay-n
	c.resume(s.peer)
	switch {
	case s.fate == resets:
		_ = unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		c.close(s)
	case s.fate == ends && len(s.unsent) == 0:
		_ = unix.Shutdown(s.fd, unix.SHUT_WR)
		if s.fate = ended; s.peer.fate == ended {
			c.close(s)
		}
	}
}

// close ends the socket's connection.
func (c *carrier) close(s *socket) {
	for _, s := range []*socket{s, s.peer} {
		s.closed = true
		delete(c.sockets, int32(s.fd))
		_ = unix.Close(s.fd)
	}
}
