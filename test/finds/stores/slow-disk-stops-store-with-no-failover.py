#!/usr/bin/python3
# Judges time.
"""A primary whose fsync is slow, by any degree, serves or is replaced within 2 s, and its successor stays. If all disks are slow, none is replaced.

Needs gcc. PostgreSQL is slowed by a preloaded shim. DELAYS lists the degrees, in ms. CONTROL=1 slows nothing.
"""
import os
import pathlib
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>
static void nap(void) { struct stat s; if (stat("../slow", &s) == 0) usleep(1000 * s.st_size); } /* PostgreSQL's cwd is its data directory */
int fsync(int d) { nap(); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(d); }
int fdatasync(int d) { nap(); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(d); }
"""
READ, WRITE = "SELECT k FROM t", "INSERT INTO log DEFAULT VALUES"
SERVED = {READ: [(1,)], WRITE: "INSERT 0 1"}

with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:  # /dev/shm may not hold programs
    os.chmod(folder, 0o755)
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/slow.so", "-ldl"], input=SHIM, text=True, check=True)
    os.environ["LD_PRELOAD"] = f"{folder}/slow.so"
    with cluster("shared", routers=1) as c:
        conns, counts, wrong = {sql: connect(c.routers()[0]) for sql in SERVED}, dict.fromkeys(SERVED, 0), []
        conns[READ].execute("CREATE TABLE t AS SELECT 1 k; CREATE TABLE log ()")

        def longest_gap(sql: str) -> float:
            began = last = time.monotonic()
            gap = 0.0
            while time.monotonic() - began < 3.5:
                served = answer(conns[sql], sql) == SERVED[sql]
                gap = max(gap, time.monotonic() - last)
                last, counts[sql] = time.monotonic() if served else last, counts[sql] + served
                time.sleep(0.02)
            return round(gap, 2)

        def slow_down(names: list[str], ms: int, most_elections: int) -> None:
            term, flags = c.primary("shared")["term"], [c.dir / "data" / name / "slow" for name in names]
            for flag in flags:
                flag.write_bytes(bytes(0 if CONTROL else ms))
            with ThreadPoolExecutor() as pool:
                gaps = list(pool.map(longest_gap, SERVED))
            for flag in flags:
                flag.unlink()
            c("dev", "up", "--dir", c.dir)  # returns once every node votes
            elections = c.primary("shared")["term"] - term
            print(said := f"{ms} ms on {names}: reads and writes waited {gaps} s, with {elections} elections", flush=True)
            if max(gaps) >= 2 or elections > most_elections:
                wrong.append(said)

        for delay in os.environ.get("DELAYS", "100 400 2000").split():
            slow_down([c.primary("shared")["name"]], int(delay), 1)
        slow_down([node["name"] for node in c.nodes("shared")], 100, 0)
        kept = answer(conns[READ], "SELECT count(*) FROM log")
        verdict(not wrong and kept == [(counts[WRITE],)], f"of {counts[WRITE]} acknowledged writes there are {kept}; too slow or restless: {wrong}")
