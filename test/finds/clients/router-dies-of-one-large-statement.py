#!/usr/bin/python3
"""Under a memory cap, one large INSERT gets an answer or an error, and other clients go on.

The router may have 1 GiB of data (RLIMIT_DATA), and the statement is 24 MB. CONTROL=1 sends 0.4 MB.
"""
import pathlib
import resource
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict
from wire import Client, query

CAP = 1 << 30
INSERT = query("INSERT INTO t VALUES " + ",".join(f"({i},{i},'x{i}')" for i in range(20000 if CONTROL else 1000000)))

with cluster("shared,s1", nodes=1, routers=1) as c:
    router = c.status()["routers"][0]
    loader, bystander = Client(router["dsn"], timeout=200), connect(router["dsn"])
    bystander.execute("CREATE TABLE t (a int, b int, c text)")
    resource.prlimit(router["pid"], resource.RLIMIT_DATA, (CAP, CAP))
    told, other = loader.ask(INSERT), answer(bystander, "SELECT 1")
    log = (c.dir / "logs" / f"{router['name']}.log").read_text(errors="replace")
    print("the router's log:", [line for line in log.splitlines() if line.startswith(("fatal error", "SIG", "Terminating"))][:2])
    verdict(told[-1] != "no answer" and other == [(1,)], f"expected an answer or an error, and a bystander that goes on; got {told} and {other}")
