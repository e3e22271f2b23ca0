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
// writer left, so the supervisor becomes a second writer of the postmaster's pipes.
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
				p.pipes = append(p.pipes, pipe)
			}
		}
		if !errors.Is(failure, fs.ErrNotExist) { // a client's socket comes and goes
			err = errors.Join(err, failure)
		}
	}
	return err
}

// showDeath undoes hideDeath.
func (p *Process) showDeath() {
	for _, pipe := range p.pipes {
		_ = pipe.Close()
	}
	p.pipes = nil
}
