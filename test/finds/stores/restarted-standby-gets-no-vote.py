#!/usr/bin/python3
"""A standby that restarts beside a transaction with over 64 savepoints gets its vote, and the store fails over."""
import time

from helpers import busy
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared") as c:
    dsn = c.routers()[0]
    conn, batch = connect(dsn), connect(dsn)
    conn.execute("CREATE TABLE t (k int PRIMARY KEY)")
    with busy(dsn, "SELECT count(*) FROM t"):
        batch.execute("BEGIN")
        for k in range(10 if CONTROL else 100):
            batch.execute(f"SAVEPOINT s; INSERT INTO t VALUES ({k}); RELEASE s")
        primary = c.primary("shared")
        direct = connect(primary["dsn"])
        direct.execute("CHECKPOINT")  # as happens every five minutes
        time.sleep(1)
        standby = next(n["name"] for n in c.nodes("shared") if n["role"] == "standby")
        c("dev", "stop", standby, "--dir", c.dir)
        c.start(standby)
        time.sleep(40)
        print("the primary sees:", direct.execute("SELECT application_name, state, sync_state, sent_lsn - flush_lsn FROM pg_stat_replication").fetchall())
        print("status shows:", [(n["name"], n["role"], n["voting"], n.get("detail")) for n in c.nodes("shared")])
        c.kill(primary["name"])
        began, got = time.monotonic(), None
        while got != "INSERT 0 1" and time.monotonic() - began < 30:
            got = answer(conn, "INSERT INTO t VALUES (-1) ON CONFLICT (k) DO UPDATE SET k = -1")
        print("status shows:", [(n["name"], n["role"], n["voting"], n.get("detail")) for n in c.nodes("shared")])
    verdict(got == "INSERT 0 1", f"expected a failover, 40 s after a standby's restart; got {got} after {time.monotonic() - began:.0f} s")
