package pgbackrest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"cleave/internal/pg/pgbin"
)

// Locks keep pgBackRest's own `backup` and `expire` off a stanza, on this machine and under the configuration's lock-path.
// They are shared, so several nodes can have them, and end with the process.
type Locks map[string]*os.File

// Hold takes those that it lacks, or whose files have gone.
func (l Locks) Hold(ctx context.Context, stanza string, s Stanza) error {
	folder, err := s.Options.setting(ctx, "expire", "lock-path")
	if err != nil {
		return err
	}
	if os.Mkdir(folder, 0o770) == nil {
		err = pgbin.Own(folder)
	}
	err = errors.Join(err, l.hold(filepath.Join(folder, stanza+"-backup.lock")))
	for _, repo := range s.Repos { // later versions have one for each
		err = errors.Join(err, l.hold(filepath.Join(folder, fmt.Sprintf("%s-backup-%d.lock", stanza, repo.Key))))
	}
	return err
}

func (l Locks) hold(path string) error {
	held, errHeld := l[path].Stat()
	if there, err := os.Lstat(path); errHeld == nil && err == nil && os.SameFile(held, there) {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err == nil {
		err = pgbin.Own(path)
	} else if errors.Is(err, os.ErrExist) {
		file, err = os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	}
	if err == nil {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	}
	if err == nil {
		file, l[path] = l[path], file
	}
	_ = file.Close()
	return err
}
