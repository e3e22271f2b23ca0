#!/usr/bin/python3
"""A copy pauses while a standby of its target lacks room, and goes on once it has some."""
import subprocess
import sys

sys.dont_write_bytecode = True
from common import until
from rig import CLEAVE, answer, cluster, connect, verdict


def reserve(size: str) -> None:
    node.execute("SET cleave.disk_reserve = ''; RESET cleave.disk_reserve")  # ALTER SYSTEM takes only a name that the session knows
    node.execute(f"ALTER SYSTEM SET cleave.disk_reserve = '{size}'")
    node.execute("SELECT pg_reload_conf()")
    assert until(lambda: answer(node, "SHOW cleave.disk_reserve") == [(size,)], 60)


with cluster("shared,s1", routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t SELECT k, repeat('x', 1000) FROM generate_series(1, 12000) k")
    node = connect(next(n["dsn"] for n in c.nodes("s1") if n["role"] != "primary"))
    reserve("1 PB")
    c("group", "create", "g", "--owner", "g", "--tables", "t")
    move = subprocess.Popen([CLEAVE, "move", "g", "--to", "s1"], env=c.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    paused = any("the disk of store s1 lacks" in line for line in move.stdout)
    reserve("0")
    move.communicate(timeout=180)
    verdict(paused and move.returncode == 0, f"the copy paused: {paused}; the move exited {move.returncode}")
