#!/usr/bin/python3
"""A table with no key has each row once after a flip, although pg_cancel_backend has reached the relay while its COMMIT was being
written, in a follower that logs slow statements. PostgreSQL then commits, and raises the cancel afterwards.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

WATCHDOG = """SELECT pg_cancel_backend(pid) FROM pg_stat_activity
    WHERE application_name LIKE 'cleave stream%' AND wait_event IN ('WALSync', 'WalSync')"""

with cluster("shared,s1", nodes=1) as c:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE payments (n int)")
    c("group", "create", "g", "--owner", "g", "--tables", "payments")
    c("move", "g", "--to", "s1")
    watchdog = connect(c.primary("s1")["dsn"])
    if not CONTROL:  # the control has the same cancels, and logs no statement
        watchdog.execute("ALTER SYSTEM SET log_min_duration_statement = 0")
        watchdog.execute("SELECT pg_reload_conf()")
    done, cancels = threading.Event(), []

    def watch() -> None:
        while not done.is_set() and len(cancels) < 10:
            cancels.extend(watchdog.execute(WATCHDOG).fetchall())

    thread = threading.Thread(target=watch)
    thread.start()
    for n in range(100):
        app.execute(f"INSERT INTO payments VALUES ({n})")
        time.sleep(0.03)
    done.set()
    thread.join()
    c("flip", "g")
    got = answer(app, "SELECT count(*) FROM payments")
    verdict(got == [(100,)], f"100 payments were made; after {len(cancels)} cancels and the flip there are {got}")
