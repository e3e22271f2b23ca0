#!/usr/bin/python3
# Expected to fail.
"""ALTER SYSTEM can change settings that the cluster file refuses because durability rests on them: recovery_target*, primary_*,
restore_command, recovery_min_apply_delay and wal_level. With a recovery target, a node that restarts promotes itself on an old log.
It then wins every election and cannot start, so the store stays down beside two healthy nodes. Breaks N19.

CONTROL=1 sets work_mem instead.
"""
import time

import helpers  # noqa: F401 (it finds the rig)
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
