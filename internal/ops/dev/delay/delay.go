// Package delay passes TCP connections on with a round trip added, as a network would. It needs no privileges.
// journal/round-trip.md has its cost and the other ways that were weighed.
package delay

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cleave/internal/base/sleep"
)

// lookEvery is how often a server that is down is looked for.
const lookEvery = 10 * time.Millisecond

// Network carries connections until the process ends.
type Network struct {
	roundTrip atomic.Int64
	carriers  []*carrier
	turn      atomic.Uint32
}

// New starts a network that uses the given number of threads. Each keeps a processor of the Go runtime, so it adds as many.
func New(roundTrip time.Duration, threads int) (*Network, error) {
	n := &Network{}
	n.SetRoundTrip(roundTrip)
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + threads)
	for range threads {
		c, err := newCarrier(n)
		if err != nil {
			return nil, err
		}
		n.carriers = append(n.carriers, c)
		go c.run()
	}
	return n, nil
}

// SetRoundTrip takes effect on open connections too.
func (n *Network) SetRoundTrip(d time.Duration) { n.roundTrip.Store(int64(d)) }

func (n *Network) oneWay() time.Duration { return time.Duration(n.roundTrip.Load() / 2) }

// Forward makes the server at hidden reachable at public, until ctx ends. It listens only while the server does, since a refused
// connection is how others learn at once that a process has ended.
func (n *Network) Forward(ctx context.Context, public, hidden netip.AddrPort) {
	for ; ctx.Err() == nil; sleep.For(ctx, lookEvery) {
		if !Listening(hidden) {
			continue
		}
		if err := n.accept(ctx, public, hidden); !errors.Is(err, syscall.ECONNREFUSED) && ctx.Err() == nil {
			slog.Error("cannot pass connections on", "addr", public, "error", err)
			sleep.For(ctx, time.Second)
		}
	}
}

// Listening says whether a server listens at an IPv4 address, without calling it or keeping it from starting.
func Listening(addr netip.AddrPort) bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	return errors.Is(unix.Bind(fd, &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}), unix.EADDRINUSE)
}

// accept returns when a connection cannot be passed on.
func (n *Network) accept(ctx context.Context, public, hidden netip.AddrPort) error {
	l, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(public))
	if err != nil {
		return err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	for {
		client, err := l.AcceptTCP()
		if err != nil {
			return err
		}
		if err := n.join(ctx, client, hidden); err != nil {
			return err
		}
	}
}

func (n *Network) join(ctx context.Context, client *net.TCPConn, hidden netip.AddrPort) error {
	defer client.Close()
	server, err := new(net.Dialer).DialTCP(ctx, "tcp", netip.AddrPort{}, hidden)
	if err != nil {
		_ = client.SetLinger(0)
		return err
	}
	defer server.Close()
	from, errFrom := detach(client)
	to, errTo := detach(server)
	if err = errors.Join(errFrom, errTo); err != nil {
		_, _ = unix.Close(from), unix.Close(to)
		return err
	}
	return n.carriers[int(n.turn.Add(1))%len(n.carriers)].add(from, to)
}

// detach returns a descriptor that outlasts the connection's closing, and of which Go's poller knows nothing.
func detach(conn *net.TCPConn) (fd int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return -1, err
	}
	if failure := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) }); failure != nil {
		return -1, failure
	}
	return fd, err
}
