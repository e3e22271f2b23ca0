package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// hideDeath keeps the backends from learning of the postmaster's death, until Kill has ended them. One that learns of it stops
// waiting for the standbys, and its commit shows to any reader that is still at work. They learn of it when a pipe has no
// writer left, so each of the postmaster's pipes gets a second writer. That lies unread in a socket which every backend has
// inherited, and so outlasts the supervisor too.
func (p *Process) hideDeath() error {
	dir := fmt.Sprintf("/proc/%d/fd", p.PID())
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		fd, _ := strconv.Atoi(entry.Name())
		info, gone := entry.Info()
		if gone != nil || fd <= syscall.Stderr || info.Mode()&0o200 == 0 {
			continue
		}
		target, failure := os.Readlink(path)
		if strings.HasPrefix(target, "pipe:") {
			var pipe *os.File
			if pipe, failure = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); failure == nil {
				failure = errors.Join(syscall.Sendmsg(int(p.keeper.Fd()), []byte{0}, syscall.UnixRights(int(pipe.Fd())), nil, 0), pipe.Close())
			}
		}
		if !errors.Is(failure, fs.ErrNotExist) { // a client's socket comes and goes
			err = errors.Join(err, failure)
		}
	}
	return err
}

// makeKeeper returns the end of that socket which PostgreSQL is to inherit.
func (p *Process) makeKeeper() (*os.File, error) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	p.keeper = os.NewFile(uintptr(ends[0]), "keeper")
	return os.NewFile(uintptr(ends[1]), "keeper"), nil
}
