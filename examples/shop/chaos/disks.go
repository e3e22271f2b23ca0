package chaos

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"cleave/internal/ops/dev"
)

const diskSize = "size=4g"

// disks copies, wipes and fills the data directories. A process must be dead while its disk is copied or wiped.
type disks struct {
	cluster *dev.Cluster
	copies  string // directory
	mounted []string
	images  bool // the disks can lose power; see power.go
}

func (d *disks) save(name string) error {
	if _, err := os.Stat(d.cluster.DataDir(name)); errors.Is(err, os.ErrNotExist) {
		return nil // this role has no disk
	}
	saved := filepath.Join(d.copies, name)
	return errors.Join(os.RemoveAll(saved), run("", "cp", "-a", d.cluster.DataDir(name), saved))
}

func (d *disks) restore(name string) error {
	dir := d.cluster.DataDir(name)
	return errors.Join(d.wipe(name), run("", "cp", "-a", filepath.Join(d.copies, name)+"/.", dir), d.settle(name))
}

func (d *disks) wipe(name string) error { return removeContents(d.cluster.DataDir(name)) }

// mount moves a saved directory onto a file system of its own, so that it can fill up or lose power alone.
func (d *disks) mount(name string) (err error) {
	dir := d.cluster.DataDir(name)
	if d.images {
		err = d.makeImage(name)
	} else {
		err = syscall.Mount("tmpfs", dir, "tmpfs", 0, diskSize)
	}
	if err != nil {
		return fmt.Errorf("mount a disk for %s: %w", name, err)
	}
	d.mounted = append(d.mounted, dir)
	return d.restore(name)
}

func (d *disks) unmount() error {
	var errs []error
	for _, dir := range d.mounted {
		errs = append(errs, syscall.Unmount(dir, syscall.MNT_DETACH))
	}
	return errors.Join(errs...)
}

// fill shrinks the disk to what is in use. The kernel refuses if more was written meanwhile.
func (d *disks) fill(name string) error {
	if d.images {
		return d.fillImage(name)
	}
	dir := d.cluster.DataDir(name)
	for {
		var fs syscall.Statfs_t
		if err := syscall.Statfs(dir, &fs); err != nil {
			return err
		}
		err := syscall.Mount("", dir, "", syscall.MS_REMOUNT, fmt.Sprintf("nr_blocks=%d", max(1, fs.Blocks-fs.Bfree)))
		if !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
}

func (d *disks) free(name string) error {
	if d.images {
		return os.RemoveAll(d.filler(name))
	}
	return syscall.Mount("", d.cluster.DataDir(name), "", syscall.MS_REMOUNT, diskSize)
}

func removeContents(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
	}
	return err
}

func run(input string, args ...string) error {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}
