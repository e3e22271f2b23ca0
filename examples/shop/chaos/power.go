package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A disk that can lose power is an ext4 image on a loop device. The kernel can shut such a file system down without
// writing anything back, so that the next mount finds only what had reached the device.
const (
	imageBytes = 4 << 30

	// Without noauto_da_alloc, ext4 flushes a file that is renamed over another, which hides a missing fsync.
	imageOptions = "loop,noauto_da_alloc"

	shutDownRequest = 0x8004587d // EXT4_IOC_SHUTDOWN
	flushNothing    = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
)

func powerLoss(h *harness, victim string, _ int) error {
	if err := h.rig.KillTree(victim); err != nil {
		return err
	}
	return h.disks.dropUnsynced(victim)
}

// blackout takes the power from a whole store, or from every control member. The victim is the last to come back.
func blackout(h *harness, victim string, choice int) error {
	prefix := victim[:strings.LastIndexByte(victim, '-')+1]
	group := slices.DeleteFunc(h.rig.Names(""), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	var losses errgroup.Group
	for _, name := range group {
		losses.Go(func() error { return powerLoss(h, name, choice) })
	}
	err := losses.Wait()
	for _, name := range group {
		if err == nil && name != victim {
			err = h.rig.Start(name)
		}
	}
	return err
}

func (d *disks) image(name string) string { return filepath.Join(d.copies, name+".ext4") }

func (d *disks) makeImage(name string) error {
	if err := run("", "mkfs.ext4", "-q", "-m", "0", d.image(name), fmt.Sprintf("%dk", imageBytes>>10)); err != nil {
		return fmt.Errorf("install e2fsprogs, or choose other --faults: %w", err)
	}
	return d.mountImage(name)
}

func (d *disks) mountImage(name string) error {
	if err := run("", "mount", "-o", imageOptions, d.image(name), d.cluster.DataDir(name)); err != nil {
		return fmt.Errorf("power loss needs loop devices; choose other --faults: %w", err)
	}
	return nil
}

// settle flushes what the harness itself has written, so that a power loss takes only the process's own writes.
func (d *disks) settle(name string) error {
	if !d.images {
		return nil
	}
	return run("", "sync", "--file-system", d.cluster.DataDir(name))
}

// dropUnsynced leaves a dead process's disk as a power loss would.
func (d *disks) dropUnsynced(name string) error {
	dir, err := os.Open(d.cluster.DataDir(name))
	if err != nil {
		return err
	}
	err = errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutDownRequest, flushNothing), dir.Close())
	if err == nil {
		err = unmountWhenFree(dir.Name())
	}
	if err != nil {
		return fmt.Errorf("cut the power of %s: %w", name, err)
	}
	return d.mountImage(name)
}

// unmountWhenFree waits out a command that the harness is starting, which holds the harness's open files for a moment.
func unmountWhenFree(dir string) (err error) {
	free := func() bool {
		err = syscall.Unmount(dir, 0)
		return !errors.Is(err, syscall.EBUSY)
	}
	busy := await(context.Background(), "the disk does not become free", free)
	return errors.Join(busy, err)
}

func (d *disks) filler(name string) string { return filepath.Join(d.cluster.DataDir(name), "filler") }

// fillImage asks for more than there is. ext4 then gives the file every free block.
func (d *disks) fillImage(name string) error {
	filler, err := os.Create(d.filler(name))
	if err != nil {
		return err
	}
	if err = syscall.Fallocate(int(filler.Fd()), 0, 0, imageBytes); errors.Is(err, syscall.ENOSPC) {
		err = nil
	}
	return errors.Join(err, filler.Close())
}
