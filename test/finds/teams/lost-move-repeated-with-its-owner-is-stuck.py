#!/usr/bin/python3
"""A move's job is lost while it is being set up, with the control members' data or by a restore. The operator, who wants the group to stay, runs `move G --to` its present store.
That is taken for a move that has flipped. It never ends, nor do reverse and finish; abort and the original move are refused; and status says "All is well". Breaks V1, N12 and O5.
Cause: Client.Move in internal/move/mover/client.go ("the job was lost after its flip") skips the stage Preparing without looking whether the move was ever set up."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import contextlib
import shutil
import subprocess

from opskit import until
from rig import CLEAVE, CONTROL, cluster, connect, verdict

with cluster(nodes=1, routers=1, all_control=True) as c:
    writer = connect(c.routers()[0])
    writer.execute("CREATE TABLE customers (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, customer int REFERENCES customers)")
    c("group", "create", "orders", "--owner", "orders", "--tables", "orders")
    writer.execute("BEGIN; INSERT INTO orders VALUES (1)")
    with subprocess.Popen([CLEAVE, "move", "orders", "--to", "s1"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as move:
        until(lambda: "behind the transaction" in c.status()["groups"][0]["detail"])
        move.kill()
    for mover in c.status()["movers"]:
        c("dev", "stop", mover["name"], "--dir", c.dir)
    c("dev", "down", "--dir", c.dir)
    for member in (c.dir / "data").glob("control*"):
        shutil.rmtree(member)
    c("dev", "up", "--dir", c.dir)
    for command in ["move orders --to shared"] * (not CONTROL) + ["move orders --to s1", "abort orders", "finish orders --yes"]:
        with contextlib.suppress(subprocess.TimeoutExpired):
            print(command, "->", c(*command.split(), check=False, timeout=100).stderr.strip()[-150:], flush=True)
    status = c.status()
    group = status["groups"][0]
    verdict(not group["peer"], f"the group is {group['phase']}: {group['detail']!r}; the problems are {status['problems']}")
