#!/usr/bin/python3
"""A role with no privilege can hold one of cleave's locks, and so stall the reads, writes and DDL of others. It can do as much to one
PostgreSQL, which docs/guarantees.md relies on. In both, the work goes on once that role's session has ended. `status` names the session if its lock is one that only cleave takes.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, login
from rig import answer, cluster, connect, plain, verdict
from stores.helpers import until

SCHEMA = f"CREATE ROLE guest LOGIN PASSWORD '{PASSWORD}'; CREATE TABLE a (id int); CREATE TABLE b (id int)"
READ, DDL = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM a JOIN b USING (id); COMMIT", "CREATE TABLE another ()"
GATE = "DO $$ BEGIN EXECUTE format('SELECT %I.%I()', 'cleave', 'pass_gate'); END $$"
LOCK = "SELECT pg_advisory_xact_lock(hashtextextended('cleave ddl', 0))"
WRITE, FENCE = "INSERT INTO b VALUES (1)", "SELECT pg_advisory_xact_lock(1668050481, 1)"


def stalls(dsn: str, work: str, hold: str, queue: str = "") -> bool:
    """A second connection of the role may queue for a lock, which PostgreSQL asks for before it checks the privilege."""
    done = []
    with login(dsn, "guest") as holder, login(dsn, "guest") as waiter, connect(dsn) as other:
        holder.execute(f"BEGIN; {hold}")
        waiting = threading.Thread(target=lambda: answer(waiter, queue))
        waiting.start()
        while queue and not answer(other, "SELECT FROM pg_locks WHERE NOT granted"):
            time.sleep(0.01)
        worker = threading.Thread(target=lambda: done.append(answer(other, work)))
        worker.start()
        worker.join(1)
        stalled = not done
        if hold in (LOCK, FENCE):
            until(lambda: any("role guest" in problem for problem in c.status()["problems"]), 60, "status is silent")
        holder.execute("ROLLBACK")
        worker.join()
        waiting.join()
    return stalled and "ERROR" not in str(done)


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as alone:
    router = c.routers()[0]
    everywhere([router, alone], SCHEMA)
    c("group", "create", "g", "--owner", "g", "--tables", "b")
    c("move", "g", "--to", "s1")
    writes = stalls(router, WRITE, FENCE)  # a router takes a client's locks in the first store
    c("flip", "g")
    c("finish", "g", "--yes")
    got = {"cleave": [stalls(router, READ, GATE), stalls(router, DDL, LOCK), writes],
           "one PostgreSQL": [stalls(alone, work, f"PREPARE p AS TABLE {table}", f"CREATE RULE r AS ON INSERT TO {table} DO NOTHING")
                              for work, table in ((READ, "a"), (DDL, "pg_depend"), (WRITE, "b"))]}
    verdict(all(map(all, got.values())), f"expected each to wait and then succeed, got {got}")
