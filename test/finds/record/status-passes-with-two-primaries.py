#!/usr/bin/python3
# Expected to fail.
"""A primary is cut from its standbys and replaced. `status` goes on showing it as a second primary with a vote, names no problem, and
passes --check-members. A rolling restart that trusts it stops the next node, and the store is left with no majority. Breaks O1, O2, N22.

With CONTROL=1 the old primary is killed, and not cut off.
"""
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
