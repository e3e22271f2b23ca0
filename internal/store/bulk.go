package store

import (
	"context"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	bulkBuffer = 128 << 10
	nearby     = 5 * time.Millisecond
)

// ForBulk limits how much a Primary's connections have in flight. Left alone, a transfer fills the queues on its path
// until they drop packets, and a client whose packet is dropped waits 200 ms. A distant store needs the large window.
func ForBulk(c *pgx.ConnConfig) {
	dial := c.DialFunc
	c.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if bound, ok := conn.(*boundConn); ok && !IsLoopback(addr) {
			if info := tcpInfo(bound.TCPConn); info != nil && time.Duration(info.Rtt)*time.Microsecond < nearby {
				_, _ = bound.SetReadBuffer(bulkBuffer), bound.SetWriteBuffer(bulkBuffer)
			}
		}
		return conn, err
	}
}
