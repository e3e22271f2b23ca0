package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"cleave/internal/ops/dev"
)

// flushDelays are in milliseconds. They lie on both sides of the delay at which a primary is replaced.
var flushDelays = []int{30, 100, 400, 2000}

const slowFlush = `
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static void nap(void) { struct stat s; char *file = getenv("SLOW_DISK"); if (file && stat(file, &s) == 0) usleep(1000 * s.st_size); }
int fsync(int d) { nap(); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(d); }
int fdatasync(int d) { nap(); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(d); }
`

// brakes is a directory with a file for each node whose disk is slow. Each flush of its PostgreSQL waits a millisecond for each byte of that.
type brakes string

func newBrakes(cluster *dev.Options) (brakes, error) {
	dir, err := os.MkdirTemp("/var/tmp", "cleave-brakes-") // a file system in memory may not hold programs
	if err != nil {
		return "", err
	}
	library, outer := filepath.Join(dir, "slow.so"), cluster.Prefix
	cluster.Prefix = func(name string) (words []string) {
		if outer != nil {
			words = outer(name)
		}
		// libfaketime would pass on a semaphore that PostgreSQL's user cannot open.
		return append(words, "env", "-u", "FAKETIME_SHARED", "-S", `LD_PRELOAD=${LD_PRELOAD}:`+library, "SLOW_DISK="+filepath.Join(dir, name))
	}
	if err := run(slowFlush, "cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"); err != nil {
		return "", errors.Join(fmt.Errorf("install a C compiler, or choose other --faults: %w", err), os.RemoveAll(dir))
	}
	return brakes(dir), os.Chmod(dir, 0o755) // PostgreSQL may run as another user
}

func slowDisk(h *harness, victim string, choice int) error {
	delay := flushDelays[choice%len(flushDelays)]
	h.say("      by %d ms", delay)
	return os.WriteFile(filepath.Join(string(h.brakes), victim), make([]byte, delay), 0o600)
}

func quickDisk(h *harness, victim string) error {
	return os.Remove(filepath.Join(string(h.brakes), victim))
}
