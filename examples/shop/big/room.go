package big

import (
	"context"
	"fmt"
	"os"
	"syscall"

	"cleave/internal/base/sleep"
)

// Bytes a row.
const (
	storedBytes = 59  // with its index entry
	loggedBytes = 200 // between two checkpoints
	sortedBytes = 23  // that the mover wants to see free beside the index, before it builds that
)

// spareBytes stay free on each disk. With under 2 GB the mover stops the copy, and may drop the outbox and start again.
const spareBytes = 5 << 29

// megabytes sizes a setting by the rows, within limits.
func (o Options) megabytes(perRow int) int { return min(max(o.Rows*perRow>>20, 256), 4096) }

func freeBytes(dir string) (int, syscall.Fsid, error) {
	var disk syscall.Statfs_t
	err := syscall.Statfs(dir, &disk)
	return int(disk.Bavail) * int(disk.Bsize), disk.Fsid, err
}

// requireRoom refuses a run that would fill a disk.
func (o Options) requireRoom(apart string) error {
	each := (o.Rows*storedBytes + o.megabytes(loggedBytes)<<20*3/2) * o.Nodes
	needs := map[syscall.Fsid]int{}
	for _, place := range []struct {
		dir   string
		bytes int
	}{{os.TempDir(), each}, {apart, each + o.Rows*sortedBytes}} {
		free, disk, err := freeBytes(place.dir)
		if err != nil {
			return err
		}
		if needs[disk] += place.bytes; free < needs[disk]+spareBytes {
			return fmt.Errorf("%s has %.1f GB free, and needs %.1f", place.dir, gigabytes(free), gigabytes(needs[disk]+spareBytes))
		}
	}
	return nil
}

// keepRoom holds the writers back while a disk is nearly full, and their latencies show it. Nothing else bounds a log whose checkpoints
// cannot keep up, and a store that cannot write its log stops for good.
func (r *run) keepRoom(ctx context.Context, dirs ...string) {
	for sleep.For(ctx, lookEvery) {
		full := ""
		for _, dir := range dirs {
			if free, _, err := freeBytes(dir); err == nil && free < spareBytes {
				full = dir
			}
		}
		switch was := r.writers.held.Swap(full != ""); {
		case !was && full != "":
			r.steps.say("the writers wait, since %s has under %.1f GB free", full, gigabytes(spareBytes))
		case was && full == "":
			r.steps.say("the writers go on")
		}
	}
}
