#!/usr/bin/python3
"""A parent's commit waits for the standbys, and gets SIGINT. No child in another store may be acknowledged on the strength of it, since
the failover then loses it. The writer has turned its log down, as a superuser may. CONTROL=1 sends no signal.
"""
import signal
import time

from helpers import Background, Isolation, busy
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1") as c:
    dsn, other = c.routers()
    writer, child = connect(other), connect(dsn)
    writer.execute("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (p int REFERENCES parent); INSERT INTO parent VALUES (1)")
    c.split("g", "child", "s1")
    writer.execute("SET log_min_messages = panic; SET log_error_verbosity = terse")
    with busy(dsn, "SELECT count(*) FROM parent", "SELECT count(*) FROM child"):
        for n in range(2, 7):
            child.execute("INSERT INTO child VALUES (1)")
            writer.execute(f"BEGIN; INSERT INTO parent VALUES ({n}); COMMIT")
        operator, fault = connect(c.primary("shared")["dsn"]), Isolation(c, "shared")
        fault.cut()
        Background(lambda: writer.execute("BEGIN; INSERT INTO parent VALUES (7); COMMIT").statusmessage)
        end, hit = time.monotonic() + 0.3, []
        while not CONTROL and time.monotonic() < end and not hit:
            hit = operator.execute("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'app'").fetchall()
        send([pid for pid, in hit], signal.SIGINT)
        for _ in range(20):
            operator.execute("SELECT FROM parent WHERE id = 7")
        insert = Background(lambda: child.execute("INSERT INTO child VALUES (7)").statusmessage)
        insert.join(0.3)
        fault.lose()
        insert.join(30)
    conn = connect(dsn)
    parents, children = answer(conn, "SELECT id FROM parent WHERE id = 7"), answer(conn, "SELECT p FROM child WHERE p = 7")
    verdict(bool(parents) or not children, f"signalled {len(hit)}; the child's insert: {insert.result}; afterwards parents {parents}, children {children}")
