#!/usr/bin/python3
"""Runs `shop big` on a source whose table is larger than its cache. See journal/one-gate.md.

Usage: beyond_cache.py SHOP RANDOM_US SEQUENTIAL_US [FLAG...]

Each page that the source's shared buffers lack waits its turn at one simulated disk: so many microseconds for a page at random, and so
many for each of a run, which is read 32 pages ahead. Keep TMPDIR in memory. Each step is told with how busy that disk was.
"""
import mmap
import os
import struct
import subprocess
import sys
import tempfile
import time

LIBRARY = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static struct { long random, sequential, free, busy; } *disk;
static int looked;
static struct { off_t next; int run; } files[1024];
static void queue(long cost) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    long now = t.tv_sec * 1000000 + t.tv_nsec / 1000, was = disk->free, end;
    do end = (was > now ? was : now) + cost; while (!__atomic_compare_exchange_n(&disk->free, &was, end, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST));
    __atomic_add_fetch(&disk->busy, cost, __ATOMIC_SEQ_CST);
    t.tv_sec = end / 1000000, t.tv_nsec = end % 1000000 * 1000;
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, NULL));
}
ssize_t pread(int d, void *to, size_t n, off_t at) {
    char here[4096];
    if (!looked && n == 8192 && (looked = 1) && getcwd(here, sizeof here) && strstr(here, "/source-")) {
        int file = open(getenv("DISK"), O_RDWR);
        disk = mmap(NULL, sizeof *disk, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        close(file);
    }
    if (disk && disk->random && n == 8192 && d < 1024) {
        files[d].run = at >= files[d].next && at < files[d].next + 4 * 8192 ? files[d].run + 1 : 0;
        files[d].next = at + n;
        if (files[d].run < 2) queue(disk->random);
        else if (files[d].run % 32 == 2) queue(32 * disk->sequential);
    }
    return syscall(SYS_pread64, d, to, n, at);
}
"""

shop, random, sequential, *flags = sys.argv[1:]
with tempfile.TemporaryDirectory(dir="/var/tmp") as folder, open(f"{folder}/disk", "w+b") as file:
    os.chmod(folder, 0o755)
    os.chmod(file.name, 0o666)
    file.truncate(32)
    disk = mmap.mmap(file.fileno(), 32)
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/disk.so"], input=LIBRARY, text=True, check=True)
    run = subprocess.Popen([shop, "big", "--kills=false", *flags], env=os.environ | {"LD_PRELOAD": f"{folder}/disk.so", "DISK": file.name}, stdout=subprocess.PIPE, text=True)
    began, was = time.monotonic(), 0
    for line in run.stdout:
        busy, now = struct.unpack_from("q", disk, 24)[0], time.monotonic()
        if line.startswith(" "):
            print(line, end="", flush=True)
            continue
        print(f"{line.rstrip()}  disk {(busy - was) / 1e6 / (now - began):.0%}", flush=True)
        began, was = now, busy
        if line.startswith("index the source"):
            struct.pack_into("qq", disk, 0, int(random), int(sequential))
        elif line.startswith("following"):
            struct.pack_into("q", disk, 0, 0)
    sys.exit(run.wait())
