#!/usr/bin/python3
"""Prints the CPU time that each role of a dev cluster spends on a batched order, while a load is running: cpu.py [SECONDS]."""
import collections
import contextlib
import json
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

STATUS = json.loads(subprocess.run(["bin/cleave", "status", "--json"], stdout=subprocess.PIPE).stdout)
ROLES = {member["pid"]: role for role in ("routers", "coordinators", "movers") for member in STATUS[role]} | {
    node["postgres_pid"]: store["name"] if node["role"] == "primary" else "standbys" for store in STATUS["stores"] for node in store["nodes"]}


def microseconds() -> collections.Counter[str]:
    """A PostgreSQL's include those of its children, alive or not."""
    spent: collections.Counter[str] = collections.Counter()
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields = path.read_text().rpartition(")")[2].split()
            if role := ROLES.get(int(path.parent.name)) or ROLES.get(int(fields[1])):
                spent[role] += 10_000 * sum(map(int, fields[11:15]))
    return spent


def metrics() -> collections.Counter[str]:
    sums: collections.Counter[str] = collections.Counter()
    for member in STATUS["coordinators"]:
        for line in urllib.request.urlopen(f"http://{member['http']}/metrics").read().decode().splitlines():
            if line.startswith("cleave_hot_batch"):
                name, value = line.rsplit(" ", 1)
                sums[name] += round(float(value) * (1e6 if "seconds_sum" in name else 1))
    return sums


seconds, counted, used = float(sys.argv[1]) if sys.argv[1:] else 5, metrics(), microseconds()
time.sleep(seconds)
counted, used = metrics() - counted, microseconds() - used
orders, batches = counted["cleave_hot_batch_parts_sum"], counted["cleave_hot_batch_parts_count"]
print(f"{orders / seconds:.0f} orders/s, {orders / batches:.1f} in a batch; µs for an order: {used.total() // orders} =",
      ", ".join(f"{role} {used[role] // orders}" for role in sorted(used)))
print("  ms for a batch:", ", ".join(f"{name.split(chr(34))[1]} {total / batches / 1000:.1f}" for name, total in counted.items() if "seconds_sum" in name))
