package postgres

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// A signal ends a backend's wait for the standbys, and others then see a commit that a failover can lose. No setting prevents that.
// But the backend first logs two lines, and a write to a socket can be made to wait. See journal/signals.md.

// heldLines are the ends of those lines: the warning after a cancel, the one after a terminate, and their detail.
var heldLines = []string{
	"synchronous replication due to user request",
	"replication and terminating connection due to administrator command",
	"might not have been replicated to the standby.",
}

// turnstile is a datagram socket that takes the place of PostgreSQL's syslog. The kernel drops all but the heldLines before it looks
// at the queue, so no other line ever waits. The queue has room for one line at most. So a backend's first line fills it, and
// its second waits for a turn.
type turnstile struct {
	entry, exit *os.File // PostgreSQL inherits both, so it stays shut if the supervisor dies
	addr        unix.Sockaddr
	length      int // of the full queue
}

func newTurnstile() (t *turnstile, err error) {
	t = &turnstile{}
	defer func() {
		if err != nil {
			t.close()
			err = fmt.Errorf("make the socket that holds signalled commits back: %w", err)
		}
	}()
	if t.entry, err = datagramSocket(); err != nil {
		return t, err
	}
	if t.exit, err = datagramSocket(); err != nil {
		return t, err
	}
	filter, err := assemble(endingIn(heldLines))
	if err != nil {
		return t, err
	}
	entry, exit := int(t.entry.Fd()), int(t.exit.Fd())
	if err := errors.Join(unix.SetsockoptSockFprog(exit, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, filter), unix.Bind(exit, &unix.SockaddrUnix{})); err != nil {
		return t, err
	}
	if t.addr, err = unix.Getsockname(exit); err != nil {
		return t, err
	}
	if err := errors.Join(unix.Connect(entry, t.addr), unix.Shutdown(entry, unix.SHUT_RD)); err != nil {
		return t, err
	}
	for err = t.pad(); err == nil; err = t.pad() {
		t.length++
	}
	if !errors.Is(err, unix.EAGAIN) {
		return t, err
	}
	return t, t.take()
}

func datagramSocket() (*os.File, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	return os.NewFile(uintptr(fd), "turnstile"), err
}

func (t *turnstile) close() { _, _ = t.entry.Close(), t.exit.Close() }

// pad adds a line of its own, or fails with EAGAIN if the queue is full. A line counts against its sender's buffer while it is queued.
func (t *turnstile) pad() error {
	sender, err := datagramSocket()
	if err != nil {
		return err
	}
	defer sender.Close()
	return unix.Sendto(int(sender.Fd()), []byte(heldLines[0]), unix.MSG_DONTWAIT, t.addr)
}

// take removes the oldest line.
func (t *turnstile) take() error {
	_, _, err := unix.Recvfrom(int(t.exit.Fd()), []byte{0}, unix.MSG_DONTWAIT)
	return err
}

// full says whether the room has been taken. If not, it calls the next in line again, in case the last to be called has died.
func (t *turnstile) full() bool {
	err := t.pad()
	if err == nil {
		_ = t.take()
	}
	return errors.Is(err, unix.EAGAIN)
}

// turn lets one line into a full queue, now or later. Until one comes it replaces those in the queue, which would otherwise use up the entry's buffer.
func (t *turnstile) turn() {
	for i := 0; t.take() == nil && i < t.length && t.pad() == nil; {
		i++
	}
}

// empty lets in as many lines as the queue holds.
func (t *turnstile) empty() {
	for t.take() == nil {
	}
}

// endingIn returns a socket filter that accepts the datagrams with one of the ends. Some C libraries add a newline.
func endingIn(ends []string) (filter []bpf.Instruction) {
	for _, end := range ends {
		for _, text := range []string{end, end + "\n"} {
			text = text[len(text)%4:]                           // whole words
			check := []bpf.Instruction{bpf.RetConstant{Val: 1}} // built backwards, so that each mismatch can skip the rest
			for at := len(text) - 4; at >= 0; at -= 4 {
				check = append([]bpf.Instruction{
					bpf.LoadIndirect{Off: uint32(at), Size: 4},
					bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: binary.BigEndian.Uint32([]byte(text[at:])), SkipTrue: uint8(len(check))},
				}, check...)
			}
			filter = append(filter, bpf.LoadExtension{Num: bpf.ExtLen},
				bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(len(text)), SkipTrue: uint8(2 + len(check))},
				bpf.ALUOpConstant{Op: bpf.ALUOpSub, Val: uint32(len(text))}, bpf.TAX{})
			filter = append(filter, check...)
		}
	}
	return append(filter, bpf.RetConstant{Val: 0})
}

func assemble(program []bpf.Instruction) (*unix.SockFprog, error) {
	raw, err := bpf.Assemble(program)
	filter := make([]unix.SockFilter, len(program))
	for i, r := range raw {
		filter[i] = unix.SockFilter{Code: r.Op, Jt: r.Jt, Jf: r.Jf, K: r.K}
	}
	return &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}, err
}
