"""A preloaded library that slows a node's disk while a file is beside its data directory, or once for a file in it. It needs gcc."""
import contextlib
import os
import pathlib
import subprocess
import tempfile

LIBRARY = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
static void linger(const char *flag) { if (access(flag, F_OK) == 0) usleep(MS * 1000); }
int fsync(int d) { linger("../slow-syncs"); return syscall(SYS_fsync, d); }
int fdatasync(int d) { if (unlink("stall-once") == 0) usleep(MS * 1000); linger("../slow-syncs"); return syscall(SYS_fdatasync, d); }
ssize_t pwrite(int d, const void *from, size_t n, off_t at) { linger("../slow-writes"); return syscall(SYS_pwrite64, d, from, n, at); }
"""


@contextlib.contextmanager
def preloaded(ms):
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        subprocess.run(["gcc", "-shared", "-fPIC", f"-DMS={ms}", "-xc", "-", "-o", f"{folder}/disk.so"], input=LIBRARY, text=True, check=True)
        os.environ["LD_PRELOAD"] = f"{folder}/disk.so"
        yield


def require_loaded(node):
    if "disk.so" not in pathlib.Path(f"/proc/{node['postgres_pid']}/maps").read_text():
        raise RuntimeError("PostgreSQL has not loaded the library; TMPDIR must allow programs")
