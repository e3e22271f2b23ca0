#!/usr/bin/python3
"""The control members lose their data, as at every restore, while `group create --replace --move` takes a table to another store. The manual says to repeat the command.
That is refused for good, and so is the old declaration. Both point to status, which gives no cure. Breaks V1, N12 and R8.
Cause: carryOn in internal/ops/cli/group.go does not rebuild a lost job, as Client.Move would."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import shutil
import subprocess

from opskit import until
from rig import CLEAVE, CONTROL, cluster, connect, verdict

REGROUP = "group create orders --owner orders --tables orders,lines --replace --move".split()

with cluster(nodes=1, routers=1, all_control=True) as c:
    conn = connect(c.routers()[0])
    conn.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY, customer int REFERENCES customers)")
    c.split("orders", "orders", "s1")
    conn.execute("BEGIN; INSERT INTO lines VALUES (1)")  # so that the move cannot end
    with subprocess.Popen([CLEAVE, *REGROUP], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
        until(lambda: any("behind the transaction" in group["detail"] for group in c.status()["groups"]))
        command.kill()
    for mover in c.status()["movers"]:
        c("dev", "stop", mover["name"], "--dir", c.dir)
    c("dev", "down", "--dir", c.dir)
    for member in [] if CONTROL else (c.dir / "data").glob("control*"):
        shutil.rmtree(member)
    c("dev", "up", "--dir", c.dir)
    assert any(group["peer"] for group in c.status()["groups"]), "the move had ended"
    until(lambda: c(*REGROUP, check=False).returncode == 0, 10, must=False)
    done = c(*REGROUP, check=False)
    verdict(done.returncode == 0, " ".join((done.stdout + done.stderr).split()))
