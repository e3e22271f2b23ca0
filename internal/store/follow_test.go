package store_test

import (
	"io"
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

// forget closes a connection without a word to its peer, as a power loss does.
func forget(t *testing.T, conn *net.TCPConn) {
	t.Helper()
	raw, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // or the peer would send again
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_REPAIR, 1)
	}))
	if err != nil {
		pgtest.Lacks(t, "it needs root")
	}
	require.NoError(t, conn.Close())
}

func TestNodeThatLosesPowerDuringALoginIsTriedAgainSoon(t *testing.T) {
	t.Parallel()
	c := pgtest.Cluster(t, "shared")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dsn, err := url.Parse(c.Stores[0].External)
	require.NoError(t, err)
	dsn.Host = listener.Addr().String()
	c.Stores[0].External = dsn.String()
	set, err := store.Open(c, nil)
	require.NoError(t, err)
	defer set.Close()

	first, err := listener.AcceptTCP()
	require.NoError(t, err)
	_, err = io.ReadAtLeast(first, make([]byte, 1<<16), 1)
	require.NoError(t, err)
	forget(t, first)
	require.NoError(t, listener.SetDeadline(time.Now().Add(7*time.Second))) // a login may take 10 s
	second, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, second.Close())
}
