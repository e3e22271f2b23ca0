package serve

import (
	"encoding/binary"
	"net"
	"net/http"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// isFromOwnUser says whether the socket at the other end of a request over loopback belongs to the process's user, or to root.
func isFromOwnUser(r *http.Request) bool {
	own, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	peer, err := netip.ParseAddrPort(r.RemoteAddr)
	if own == nil || err != nil {
		return false
	}
	uid, found := socketOwner(peer, own.AddrPort())
	return found && (uid == 0 || uid == os.Geteuid())
}

// socketOwner asks the kernel about one established socket; see sock_diag(7). /proc/net/tcp would list them all, and can skip some.
func socketOwner(from, to netip.AddrPort) (uid int, found bool) {
	const requestSize, stateAt, uidAt, established = unix.SizeofNlMsghdr + 56, unix.SizeofNlMsghdr + 1, unix.SizeofNlMsghdr + 64, 1
	request := make([]byte, requestSize)
	binary.NativeEndian.PutUint32(request, requestSize)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	body := request[unix.SizeofNlMsghdr:]
	if body[0], body[1] = unix.AF_INET6, unix.IPPROTO_TCP; from.Addr().Unmap().Is4() {
		body[0] = unix.AF_INET
	}
	binary.BigEndian.PutUint16(body[8:], from.Port())
	binary.BigEndian.PutUint16(body[10:], to.Port())
	copy(body[12:], from.Addr().Unmap().AsSlice())
	copy(body[28:], to.Addr().Unmap().AsSlice())
	binary.NativeEndian.PutUint64(body[48:], 1<<64-1) // no cookie

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, false
	}
	defer unix.Close(fd)
	if unix.Sendto(fd, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}) != nil {
		return 0, false
	}
	reply := make([]byte, 1024)
	n, _, err := unix.Recvfrom(fd, reply, unix.MSG_DONTWAIT)
	if err != nil || n < uidAt+4 || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY || reply[stateAt] != established {
		return 0, false
	}
	return int(binary.NativeEndian.Uint32(reply[uidAt:])), true
}
