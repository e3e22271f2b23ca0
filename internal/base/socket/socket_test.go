package socket_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"cleave/internal/base/socket"
)

func pair(t *testing.T) (a, b *socket.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return socket.New(dialled), socket.New(accepted)
}

func TestAWriteLargerThanTheBuffersArrivesWholeAndThenEnds(t *testing.T) {
	a, b := pair(t)
	sent := bytes.Repeat([]byte("0123456789a"), 2<<20)
	go func() {
		_, _ = a.Write(sent)
		_ = a.Close()
	}()
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d bytes of %d, and %v", len(got), len(sent), err)
	}
}

func TestErrorsAreThoseOfNet(t *testing.T) {
	a, b := pair(t)
	expect := func(want error) {
		t.Helper()
		if _, err := a.Read(make([]byte, 1)); !errors.Is(err, want) {
			t.Fatalf("got %v, and want %v", err, want)
		}
	}
	_ = a.SetReadDeadline(time.Now().Add(time.Millisecond))
	expect(os.ErrDeadlineExceeded)
	_, _, _ = a.SetReadDeadline(time.Time{}), b.SetLinger(0), b.Close()
	expect(syscall.ECONNRESET)
	if _, err := a.Write([]byte{0}); !errors.Is(err, syscall.EPIPE) {
		t.Fatalf("a write after a reset gave %v", err)
	}
	_ = a.Close()
	expect(net.ErrClosed)
}
