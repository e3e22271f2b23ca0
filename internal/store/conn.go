package store

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cleave/internal/base/socket"
)

// recentFlight is how long before a network cut a statement may have been sent, and still count as caught by it.
const recentFlight = time.Second

func (p *Primary) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.ctx, cancel)()
	dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 5}}
	conn, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	c := &boundConn{Conn: socket.New(conn), primary: p, unbind: context.AfterFunc(p.ctx, func() { _ = conn.Close() })}
	p.conns.Add(1)
	p.open.Store(c, nil)
	return c, nil
}

// boundConn is a connection that ends with its primary.
type boundConn struct {
	*socket.Conn
	primary *Primary
	unbind  func() bool
	reading atomic.Bool
}

func (c *boundConn) Read(b []byte) (int, error) {
	c.reading.Store(true)
	defer c.reading.Store(false)
	return c.Conn.Read(b)
}

func (c *boundConn) Close() error {
	if c.unbind() {
		c.primary.conns.Add(-1)
		c.primary.open.Delete(c)
	}
	return c.Conn.Close()
}

// resetStuck follows a gap in the leases. If the network caused it, it resets the connections that the gap caught in
// flight. TCP has doubled its wait at each loss, so they would stand still for about as long again, and their
// transactions would keep their locks, which no coordinator frees once the router is back.
//
// Idle connections and long statements are spared. So is everything if the store was only slow.
func (p *Primary) resetStuck(gap time.Duration) {
	var caught []*net.TCPConn
	lossy := false
	for key := range p.open.Range {
		c := key.(*boundConn) //nolint:forcetypeassert // the map holds nothing else
		if tcp := c.TCPConn; c.reading.Load() {
			if info := tcpInfo(tcp); info != nil && time.Duration(info.Last_data_sent)*time.Millisecond < gap+recentFlight {
				caught, lossy = append(caught, tcp), lossy || info.Retransmits > 1
			}
		}
	}
	if !lossy {
		return
	}
	slog.Warn("resetting connections that a network fault caught in flight", "addr", p.Addr, "connections", len(caught))
	for _, tcp := range caught {
		_ = tcp.SetLinger(0) // a polite close would queue behind the lost data
		_ = tcp.Close()
	}
}

// tcpInfo returns nil if the connection has just been closed.
func tcpInfo(conn *net.TCPConn) (info *unix.TCPInfo) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	}
	return info
}
