#!/usr/bin/python3
"""status --check-members fails while a primary that was cut off and replaced still runs."""
import time

from hosts import hosts
from rig import CONTROL, answer, connect, verdict

with hosts("shared") as c:
    client = connect(c.routers()[0])
    client.execute("CREATE TABLE t (k int)")
    old = c.primary("shared")["name"]
    c.kill(old) if CONTROL else c.cut(old, c.members("shared"))
    passes = []
    for wait in (5, 15, 20):
        time.sleep(wait)
        status = c.status()
        passes.append(c("status", "--check-members", check=False).returncode == 0)
        print([(n["name"], n["role"], n["term"], "votes" if n["voting"] else "no vote") for n in status["stores"][0]["nodes"]],
              "problems:", status["problems"], "warnings:", status["warnings"], "passes:", passes[-1], flush=True)
    if passes[-1]:
        standby = next(n["name"] for n in c.nodes("shared") if n["role"] == "standby")
        c("dev", "stop", standby, "--dir", c.folder / standby)
        print(f"with {standby} stopped for its restart, a write gets", answer(client, "INSERT INTO t VALUES (1)"))
    verdict(not passes[-1], f"expected status --check-members to fail while {old} is out of its store; it passed: {passes}")
