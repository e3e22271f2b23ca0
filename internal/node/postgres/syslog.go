package postgres

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// The fields of the kernel's seccomp_data that toStdin reads, on a little-endian machine.
const (
	callField, archField, firstArgument, secondArgument = 0, 4, 16, 24

	arch64Bit = 1 << 31
)

// toStdin is a seccomp filter. The C library's syslog has no setting for its socket, so this makes the call that would create
// it return 0, and those that would connect or close descriptor 0 do nothing.
var toStdin = []bpf.Instruction{
	bpf.LoadAbsolute{Off: archField, Size: 4},
	bpf.JumpIf{Cond: bpf.JumpBitsNotSet, Val: arch64Bit, SkipTrue: 11},
	bpf.LoadAbsolute{Off: callField, Size: 4},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.SYS_SOCKET, SkipTrue: 4},

	bpf.LoadAbsolute{Off: firstArgument, Size: 4},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.AF_UNIX, SkipTrue: 7},
	bpf.LoadAbsolute{Off: secondArgument, Size: 4},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.SOCK_DGRAM | unix.SOCK_CLOEXEC, SkipTrue: 4, SkipFalse: 5},

	bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.SYS_CONNECT, SkipTrue: 1},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.SYS_CLOSE, SkipTrue: 3},
	bpf.LoadAbsolute{Off: firstArgument, Size: 4},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: 0, SkipTrue: 1},

	bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO}, // with no error: the call is skipped, and returns 0
	bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
}

// syslogToStdin has the programs that this goroutine starts send their syslog to their standard input. It cannot be undone, so
// the goroutine keeps its thread, which ends with it.
func syslogToStdin() error {
	runtime.LockOSThread()
	filter, err := assemble(toStdin)
	if err == nil {
		err = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	}
	if err != nil {
		return err
	}
	// Without the flag, older kernels slow a filtered process down to guard against speculation.
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(filter))); errno != 0 {
		return fmt.Errorf("a store of several nodes needs a kernel with seccomp filters: %w", errno)
	}
	return nil
}
