#!/usr/bin/python3
# Expected to fail.
"""PostgreSQL hands a listener each notification that was committed before its statement, ahead of that statement's ReadyForQuery. A router passes them on later, and
throws away those still on their way at an UNLISTEN. So a worker that stops listening, and then works off what it has been sent, misses jobs. There is no fault. Breaks E3 and T1.
Cause: session.ready and session.unlisten in internal/router/front never wait for the hub's round (Hub.merge in internal/router/notify/order.go), and mailbox.drop
discards the rest. CONTROL=1 waits for each notification before the UNLISTEN."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from feedkit import until
from rig import CONTROL, cluster, connect, plain, verdict

JOBS = 200


def missed(dsn: str, own: bool) -> int:
    worker, heard = connect(dsn), set()
    sender = worker if own else connect(dsn)
    worker.add_notify_handler(lambda n: heard.add(int(n.payload)))
    for job in range(JOBS):
        worker.execute("LISTEN jobs")
        sender.execute(f"NOTIFY jobs, '{job}'")
        if CONTROL:
            until(lambda: job in heard or worker.execute("SELECT") and job in heard)
        worker.execute("UNLISTEN jobs")
    until(lambda: worker.execute("SELECT") and len(heard) == JOBS, 3)
    return JOBS - len(heard)


with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    router = c.routers()[0]
    connect(router).execute("CREATE TABLE t (k int PRIMARY KEY)")
    c.split("g", "t", "s1")
    expected, got = ([missed(dsn, own) for own in (True, False)] for dsn in (reference, router))
    verdict(got == expected, f"of {JOBS} notifications of its own and {JOBS} of another session, expected {expected} to be missed, got {got}")
