#!/usr/bin/python3
# Expected to fail.
"""Two of a store's three disks are lost, with a cross-store commit that the third lacks. Once an operator trusts that disk, the other store still has its half.
`status` must say that it may, until the operator takes that back. CONTROL=1 lets the log reach it."""
import pathlib
import shutil
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from helpers import until
from rig import CLEAVE, CONTROL, answer, cluster, connect, family, send, verdict

with cluster("shared,s1", routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute("CREATE TABLE orders (n int); CREATE TABLE invoices (n int)")
    c.split("g", "orders", "s1")
    *lost, survivor = [node["name"] for node in sorted(c.nodes("s1"), key=lambda node: node["role"] != "primary")]
    if not CONTROL:
        c("dev", "stop", survivor, "--dir", c.dir)
    connect(dsn).execute("INSERT INTO orders VALUES (1); INSERT INTO invoices VALUES (1)")
    until(lambda: all(answer(connect(c.primary(name)["dsn"]), "TABLE pg_prepared_xacts") == [] for name in ("shared", "s1")), 30, "the commit does not end")
    if CONTROL:
        c("switchover", "s1", "--to", survivor)
    for name in lost:
        c.kill(name)
    for name in *lost, survivor:
        c("dev", "stop", name, "--dir", c.dir)
    with (c.dir / "logs" / f"{survivor}.log").open("a") as log:
        trusted = subprocess.Popen([CLEAVE, "node", "--name", survivor, "--config", c.dir / "cluster.yaml", "--trust-disk"], stdout=log, stderr=log)
    try:
        for name in lost:
            shutil.rmtree(c.dir / "data" / name)
            c.start(name)
        until(lambda: isinstance(answer(connect(dsn), "TABLE orders"), list), 90, "the store does not come back")
        got = [answer(connect(dsn), f"TABLE {table}") for table in ("orders", "invoices")]
        note = c.dir / "data" / survivor / "trusted"
        until(lambda: any(str(note) in problem for problem in c.status()["problems"]), 60, "status is silent")
        note.unlink()
        assert not any(str(note) in problem for problem in c.status()["problems"])
    finally:
        send(family(trusted.pid), signal.SIGKILL)
        trusted.wait()
    verdict(got[0] == got[1], f"expected both halves or neither, got {got}")
