#!/usr/bin/python3
"""A pg_cancel_backend that reaches the decider while its COMMIT is being written, in a store that logs slow statements, is raised
after the commit. The transaction is then whole all the same. CONTROL=1 logs no statement.
"""
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, answer, cluster, connect, verdict

WATCHDOG = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'app' AND query = 'COMMIT' AND wait_event IN ('WALSync', 'WalSync')"

with cluster("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    shop, watchdog = connect(dsn), connect(c.primary("shared")["dsn"])
    shop.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE invoices (id int PRIMARY KEY)")
    c.split("g", "invoices", "s1")
    if not CONTROL:  # the control has the same cancels, and logs no statement
        watchdog.execute("ALTER SYSTEM SET log_min_duration_statement = 0")
        watchdog.execute("SELECT pg_reload_conf()")
    done = threading.Event()

    def watch() -> None:
        while not done.is_set():
            answer(watchdog, WATCHDOG)

    thread = threading.Thread(target=watch)
    thread.start()
    end, failed, n = time.monotonic() + 8, {}, 0
    while time.monotonic() < end and len(failed) < 5:
        n += 1
        try:
            shop.execute(f"BEGIN; INSERT INTO orders VALUES ({n}); INSERT INTO invoices VALUES ({n}); COMMIT")
        except psycopg.Error as error:
            failed[n] = error.sqlstate
            shop.execute("ROLLBACK")
    done.set()
    thread.join()
    halves = answer(shop, "SELECT o.id, i.id FROM orders o FULL JOIN invoices i USING (id) WHERE o.id IS NULL OR i.id IS NULL")
    verdict(halves == [], f"of {n} checkouts these failed: {failed}; (order, invoice) with a half missing: {halves}")
