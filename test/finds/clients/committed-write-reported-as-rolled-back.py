#!/usr/bin/python3
"""A write that commits in s1 is not reported as rolled back, although its session is lost with the first store's primary meanwhile.
CONTROL=1 kills nothing.
"""
import pathlib
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from procs import node_pids
from rig import CONTROL, answer, cluster, connect, send, verdict
from wire import SYNC, Client, query, run

with cluster("shared,s1") as c:
    dsn = c.routers()[0]
    client, rival = Client(dsn), connect(dsn)
    rival.execute("CREATE TABLE account (k int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100)")
    c.split("g", "account", "s1")
    client.ask(query("CREATE TEMP TABLE scratch (k int)"))
    rival.execute("BEGIN")
    rival.execute("UPDATE account SET balance = balance WHERE k = 1")

    primary = node_pids(c.primary("shared"))
    told: list[str] = []
    write = threading.Thread(target=lambda: told.extend(client.ask(run("UPDATE account SET balance = balance - $1 WHERE k = 1", 30) + SYNC)))
    write.start()
    time.sleep(0.5)
    if not CONTROL:
        send(primary, signal.SIGKILL)
    time.sleep(4)
    answer(rival, "ROLLBACK")
    write.join()

    balance = answer(connect(dsn), "SELECT balance FROM account")[0][0]
    if told[-1] == "no answer":
        verdict(False, f"expected an answer within 20 s, got {told}")
    errors = [reply.split()[1] for reply in told if reply.startswith(("ERROR", "FATAL"))]
    unknown = errors == ["08007"] or not errors and told[-1] == "closed"
    verdict(unknown or balance == (100 if errors else 70), f"expected success and 70, an error and 100, or 08007; got {told} and {balance}")
