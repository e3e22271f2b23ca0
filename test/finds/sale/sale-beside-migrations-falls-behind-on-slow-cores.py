#!/usr/bin/python3
# Expected to fail, by a race.
# Judges time.
"""A sale of 100 orders a second goes through moves and migrations on four cores, a third of whose time is withheld. It falls 10 s behind, and drops orders (P5).

This runs TestMovesBetweenMajorVersions/up, which has eight cores in the suite. It needs root, to outweigh the cluster, and CLEAVE_NEWER_PG_BIN. CONTROL=1 withholds nothing.
"""
import multiprocessing
import os
import pathlib
import random
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, verdict

TEST = ["go", "test", "-vet=off", "-ldflags=-w", "-count=1", "-timeout=8m", "./test/e2e", "-run"]


def withhold(core: int) -> None:
    os.setsid()
    os.sched_setaffinity(0, {core})
    os.nice(-20)
    for group in pathlib.Path("/proc/self").glob("autogroup"):
        group.write_text("-20")
    while True:
        turn = random.uniform(0.005, 0.035)
        end = time.monotonic() + turn
        while time.monotonic() < end:
            pass
        time.sleep(2 * turn)


os.chdir(pathlib.Path(__file__).resolve().parents[3])
subprocess.run([*TEST, "^$"], check=True)  # which builds it
os.sched_setaffinity(0, cores := sorted(os.sched_getaffinity(0))[:4])
for core in [] if CONTROL else cores:
    multiprocessing.Process(target=withhold, args=(core,), daemon=True).start()
done = subprocess.run([*TEST, "^TestMovesBetweenMajorVersions$/^up$"], capture_output=True, text=True)
print(done.stdout[-3000:])
verdict(done.returncode == 0, "expected every order to be placed")
