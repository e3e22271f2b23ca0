#!/usr/bin/python3
# Expected to fail, by a race.
# Judges time.
"""With ten routers and billing still reversible, one ADD COLUMN on customers stops checkouts for seconds, at only 50 orders and 52 joins
a second on five cores. Breaks P5 (nothing may go down). It may pass on more cores.

The cause is not traced. The routers open hundreds of new connections meanwhile.
"""
import pathlib
import re
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,orders,inventory,billing", nodes=1, routers=10) as c, tempfile.TemporaryDirectory(dir="/var/tmp") as folder:  # /dev/shm may not run programs
    dsns, record, shop = c.routers(), c.dir.parent / "record.gz", pathlib.Path(folder) / "shop"
    subprocess.run(["go", "build", "-buildvcs=false", "-o", shop, "cleave/cmd/shop"], check=True, cwd=pathlib.Path(__file__).parent)
    subprocess.run([shop, "load", "--dsn", dsns[0], "--orders", "2000"], check=True, capture_output=True)
    for group, tables in (("orders", "orders,order_lines"), ("inventory", "stock,reservations"), ("billing", "invoices")):
        c.split(group, tables, group, finish=group != "billing")
    loads = [f"--load={load}" for load in ("flash=50,conns=200", "join-key=50,conns=100", "join-newest=2,conns=100")]
    run = subprocess.Popen([shop, "run", record, *(f"--dsn={d}" for d in dsns), *loads, "--duration=28s", "--ramp=5s"], stdout=subprocess.DEVNULL)
    time.sleep(14)
    began = time.monotonic()
    answer(connect(dsns[0]), "SELECT" if CONTROL else "ALTER TABLE customers ADD COLUMN z int")
    took = time.monotonic() - began
    run.wait()
    said = subprocess.run([shop, "check", "--dsn", dsns[0], record], capture_output=True, text=True).stdout
    promise = re.search(r"^P5.*?(held|BROKEN).*(\n .*)?", said, re.M)
    if not promise:
        verdict(False, f"expected a record that can be judged, got {said[-300:]!r}")
    verdict(promise[1] == "held", f"expected no write to wait over 2 s, got a statement of {took:.1f} s and: {' '.join(promise[0].split())}")
