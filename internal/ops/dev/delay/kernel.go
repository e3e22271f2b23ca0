package delay

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go's timers are good to a millisecond, and its scheduler wakes other threads around each call that may block. So a carrier
// calls the kernel behind the runtime's back. Every wait here ends at the signal by which the runtime asks for its thread.

const forever time.Duration = -1

var epoch = time.Now()

func now() time.Duration { return time.Since(epoch) }

// bePunctual asks for exact timers and for the processor as soon as the thread wakes. Only root gets the last, which is much the best.
func bePunctual() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(100 * time.Microsecond)}, 0)
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
}

func nap(d time.Duration) {
	limit := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&limit)), 0, 0)
}

// poll waits at most so long for events, and returns their number. Epoll's own limit is in milliseconds before Linux 5.11.
func poll(epoll int, events []unix.EpollEvent, wait time.Duration) int {
	if wait > 0 {
		ready, limit := unix.PollFd{Fd: int32(epoll), Events: unix.POLLIN}, unix.NsecToTimespec(int64(wait))
		if n, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&ready)), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0); n != 1 {
			return 0
		}
		wait = 0
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(wait), 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// receive reads without waiting, and says when the last of those bytes arrived.
func receive(fd int, buffer []byte) (n int, arrived time.Duration, _ error) {
	var control struct {
		unix.Cmsghdr
		stamp unix.Timespec
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), 0)
	read := time.Now()
	if arrived = read.Sub(epoch); errno != 0 {
		return 0, arrived, errno
	}
	if control.Type == unix.SO_TIMESTAMPNS { // by the wall clock, which may have been set since
		arrived -= max(0, time.Duration(read.UnixNano()-control.stamp.Nano()))
	}
	return int(count), arrived, nil
}

func transmit(fd int, data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
