package delay_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/ops/dev/delay"
	"cleave/internal/testkit/pgtest"
)

const roundTrip = 20 * time.Millisecond

var network = sync.OnceValues(func() (*delay.Network, error) { return delay.New(roundTrip, 2) })

// forward returns a public address, and a function that starts a server behind it.
func forward(t *testing.T) (public string, listen func(serve func(*net.TCPConn)) io.Closer) {
	n, err := network()
	require.NoError(t, err)
	addr := netip.MustParseAddrPort(pgtest.FreeAddr(t))
	hidden := netip.AddrPortFrom(netip.MustParseAddr("127.99.0.1"), addr.Port())
	go n.Forward(t.Context(), addr, hidden)
	return addr.String(), func(serve func(*net.TCPConn)) io.Closer {
		l, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(hidden))
		require.NoError(t, err)
		t.Cleanup(func() { _ = l.Close() })
		go func() {
			for conn, err := l.AcceptTCP(); err == nil; conn, err = l.AcceptTCP() {
				go func() {
					defer conn.Close()
					serve(conn)
				}()
			}
		}()
		require.Eventually(t, func() bool { return delay.Listening(addr) }, time.Minute, time.Millisecond)
		return l
	}
}

func echo(conn *net.TCPConn) { _, _ = io.Copy(conn, struct{ io.Reader }{conn}) }

func dial(t *testing.T, addr string) *net.TCPConn {
	conn, err := new(net.Dialer).DialTCP(t.Context(), "tcp", netip.AddrPort{}, netip.MustParseAddrPort(addr))
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestManyConnectionsGetTheRoundTrip(t *testing.T) {
	addr, listen := forward(t)
	listen(echo)
	const clients, rounds = 200, 20
	took := make([]time.Duration, clients*rounds)
	var all sync.WaitGroup
	for i := range clients {
		conn := dial(t, addr)
		all.Go(func() {
			for round := range rounds {
				began := time.Now()
				_, _ = conn.Write([]byte{1})
				if _, err := conn.Read([]byte{0}); !assert.NoError(t, err) {
					return
				}
				took[i*rounds+round] = time.Since(began)
			}
		})
	}
	all.Wait()
	slices.Sort(took)
	require.InEpsilon(t, roundTrip, took[len(took)/2], 0.2)
}

// The reader starts late, so that every buffer on the way fills.
func TestAStreamArrivesWholeAndThenEnds(t *testing.T) {
	addr, listen := forward(t)
	listen(echo)
	conn, sent := dial(t, addr), make([]byte, 48<<20)
	_, _ = rand.Read(sent)
	go func() {
		_, err := conn.Write(sent)
		assert.NoError(t, errors.Join(err, conn.CloseWrite()))
	}()
	time.Sleep(500 * time.Millisecond)
	got, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, got))
}

func TestLastWordsComeBeforeAResetAndNoSocketIsLeft(t *testing.T) {
	addr, listen := forward(t)
	listen(func(conn *net.TCPConn) {
		order := []byte{0}
		_, _ = conn.Read(order)
		if _, _ = conn.Write([]byte("bye")); order[0] == 'r' {
			_ = conn.SetLinger(0)
		}
	})
	sockets := func() int {
		open, _ := os.ReadDir("/proc/self/fd")
		return len(open)
	}
	before := sockets()
	for _, order := range []byte("rcrcrc") {
		conn := dial(t, addr)
		_, _ = conn.Write([]byte{order})
		got, err := io.ReadAll(conn)
		require.Equal(t, "bye", string(got))
		require.Equal(t, order == 'r', errors.Is(err, syscall.ECONNRESET), err)
		for err = nil; err == nil; time.Sleep(time.Millisecond) {
			_, err = conn.Write([]byte("anybody?"))
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, conn.Close())
		require.NoError(t, dial(t, addr).Close())
	}
	require.Eventually(t, func() bool { return sockets() <= before }, time.Minute, 10*time.Millisecond)
}

func TestAServerThatIsDownRefuses(t *testing.T) {
	addr, listen := forward(t)
	refuses := func() bool {
		conn, err := net.Dial("tcp", addr)
		if err == nil {
			_ = conn.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	}
	for range 2 {
		require.Eventually(t, refuses, time.Minute, time.Millisecond)
		server := listen(echo)
		require.False(t, refuses())
		require.NoError(t, server.Close())
	}
}
