#!/usr/bin/python3
"""A recovery target that ALTER SYSTEM has set does not act on a node that restarts."""
import pathlib
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SETTINGS = ["work_mem = '8MB'"] if CONTROL else ["recovery_target = 'immediate'", "recovery_target_action = 'promote'"]

with cluster("shared") as c:
    dsn = c.routers()[0]
    conn = connect(dsn)
    conn.execute("CREATE TABLE t (k int PRIMARY KEY)")
    for setting in SETTINGS:
        print(f"ALTER SYSTEM SET {setting}:", answer(conn, f"ALTER SYSTEM SET {setting}"))
    old = c.primary("shared")["name"]
    c("dev", "stop", old, "--dir", c.dir)
    for k in range(100):
        conn.execute("INSERT INTO t VALUES (%s)", [k])
    c.start(old)
    time.sleep(15)
    second = c.primary("shared")["name"]
    c("dev", "stop", second, "--dir", c.dir)
    c.start(second)
    for _ in range(30):  # as the packaged unit does with a process that ends
        time.sleep(1)
        c.start(old)
    print([(n["name"], n["role"], n["term"]) for n in c.nodes("shared")])
    got = answer(conn, "SELECT count(*) FROM t")
    verdict(got == [(100,)], f"expected the 100 acknowledged rows, got {got}")
