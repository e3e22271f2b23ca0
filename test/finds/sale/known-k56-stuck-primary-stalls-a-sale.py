#!/usr/bin/python3
# Judges time.
"""One primary is lost or stuck in a small sale, also in mid-flip, and orders wait over 2 s. K56.

CASES may list the cases to run, by name, and RATE the orders a second. Those that kill or pause a whole node are for K53.
The control sends no signal.
"""
import os
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from sale import CONTROL, LIMIT, Cluster, Load, checkout, cluster, connect, open_box_office, verdict
from rig import CLEAVE, send

RATE, FAULT_AT, SECONDS = int(os.environ.get("RATE", 200)), 5, 15
# The fault, the store whose primary it strikes, and whether seats are being flipped from s1 to s3 at that moment.
CASES = {
    "killed": ("kill", "s1", False),
    "paused": ("pause", "s1", False),
    "postmaster": ("postmaster", "s1", False),
    "senders": ("senders", "s1", False),
    "killed-source": ("kill", "s1", True),
    "paused-source": ("pause", "s1", True),
    "stuttering-source": ("stutter", "s1", True),
    "killed-target": ("kill", "s3", True),
    "paused-target": ("pause", "s3", True),
    "postmaster-target": ("postmaster", "s3", True),
}


def victims(c: Cluster, fault: str, store: str) -> list[int]:
    node = c.primary(store)
    if fault == "postmaster":
        return [node["postgres_pid"]]
    if fault == "senders":  # of its log, so that it commits nothing
        titles = subprocess.run(["ps", "-o", "pid=,args=", "--ppid", str(node["postgres_pid"])], text=True, capture_output=True).stdout
        return [int(line.split()[0]) for line in titles.splitlines() if "walsender" in line]
    return c.pids(node["name"])


def run(name: str) -> bool:
    fault, store, flips = CASES[name]
    with cluster("shared,s1,s2,s3" if flips else "shared,s1,s2") as c:
        open_box_office(c)
        if flips:
            c("move", "box", "--to", "s3")
        source = connect(c.primary("s1")["dsn"])
        load = Load(c.routers(), [(checkout(), 1)], RATE, max(64, RATE // 4), SECONDS, tries=100)
        load.until(FAULT_AT - 1)
        pids = victims(c, fault, store)
        load.until(FAULT_AT)
        if flips:
            flip = subprocess.Popen([CLEAVE, "flip", "box"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            while (state := source.execute(STATE).fetchone()[0]) == "owner" and load.now() < SECONDS:
                time.sleep(0.002)
        struck = load.now()
        if not CONTROL:
            c.paused += pids
            send(pids, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            for _ in range(5 * (fault == "stutter")):
                time.sleep(0.55)
                send(pids, signal.SIGCONT)
                time.sleep(0.005)
                send(pids, signal.SIGSTOP)
        got = load.result()
        if flips:
            flip.kill()
        print(f"{name} at {struck:.1f} s{f', with the old owner {state}' if flips else ''}: expected no order over 2 s, got {got}\n  {got.timeline(1)}", flush=True)
        return got.slowest() <= LIMIT and not got.unanswered and not got.errors


STATE = "SELECT state::text FROM cleave.authority WHERE group_id = 1"
wrong = [name for name in os.environ.get("CASES", "postmaster,senders,postmaster-target").split(",") if not run(name)]
verdict(not wrong, f"an order waited over 2 s in {wrong}")
