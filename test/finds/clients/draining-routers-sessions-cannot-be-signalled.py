#!/usr/bin/python3
# Expected to fail.
"""While a router drains, it serves its sessions for another half minute, but pg_cancel_backend and pg_terminate_backend for them fail with 40001, however often
they are repeated. A new connection cannot reach that router, so nobody can end a session that holds a lock there. There is no fault. Breaks E7.
Cause: session.forwardSignal in internal/router/front/cancel.go logs in to the session's router, and server.turnAway in drain.go refuses that login as it does a client's.
CONTROL=1 leaves out the SIGTERM."""
import pathlib
import signal
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from feedkit import until
from rig import CONTROL, answer, cluster, connect, send, verdict


def refuses(dsn: str) -> bool:
    try:
        connect(dsn).close()
    except psycopg.OperationalError:
        return True
    return False


with cluster("shared", nodes=1) as c:
    c.configure("drain: 120s")
    assert until(lambda: c("status", "--check-members", check=False).returncode == 0)
    leaving, staying = c.routers()
    holder, operator = connect(leaving), connect(staying)
    holder.execute("CREATE TABLE t (k int PRIMARY KEY)")
    holder.execute("BEGIN; LOCK t")
    if not CONTROL:
        send([c.status()["routers"][0]["pid"]], signal.SIGTERM)
        assert until(lambda: refuses(leaving)) and answer(holder, "SELECT 1") == [(1,)]
    got = [answer(operator, f"SELECT {function}(%s)", [holder.info.backend_pid]) for function in ("pg_cancel_backend", "pg_terminate_backend")]
    holder.close()
    verdict(got == [[(True,)], [(True,)]], f"expected both signals to reach the session, got {got}")
