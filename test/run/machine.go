package main

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// leastRoom is what the tests' data needs on the smallest machine.
const leastRoom = 4 << 30

// requireMachine fails at once where the whole suite would fail later. Its sales cannot keep up on fewer cores than are kept apart for them.
func requireMachine(cores int, memory string) error {
	if cores < mostApart {
		return fmt.Errorf("all the tests need %d cores, and this machine has %d; run a part, as with ONLY=internal/sql", mostApart, cores)
	}
	var room unix.Statfs_t
	if err := unix.Statfs(memory, &room); err != nil {
		return fmt.Errorf("%s: %w", memory, err)
	}
	if float64(room.Bavail)*float64(room.Bsize) < leastRoom {
		return fmt.Errorf("all the tests need %d GB free in %s; name another folder with TESTFLAGS=-memory=DIR", leastRoom>>30, memory)
	}
	return nil
}
