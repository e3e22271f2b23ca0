#!/usr/bin/python3
"""A rule on a moved table notifies, as in PostgreSQL's manual. Its store restarts, and a routed write fires the rule before a listener's router is back.
The listener neither hears it nor is ended. It gets only a warning about direct clients. Breaks E3 and E6.

CONTROL=1 calls pg_notify in the statement instead.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from common import until
from rig import CONTROL, answer, cluster, connect, verdict

WRITE = "INSERT INTO orders SELECT 1 FROM pg_notify('news', '')" if CONTROL else "INSERT INTO orders VALUES (1)"

with cluster("shared,s1", nodes=1) as c:
    dsns = c.routers()
    connect(dsns[0]).execute("CREATE TABLE orders (n int)" + ("" if CONTROL else "; CREATE RULE tell AS ON INSERT TO orders DO ALSO NOTIFY news"))
    c.split("g", "orders", "s1")
    listener, heard, warned = connect(dsns[1]), [], []
    listener.add_notify_handler(heard.append)
    listener.add_notice_handler(lambda notice: warned.append(notice.message_primary))
    listener.execute("LISTEN news")
    c.pause("router-2")
    c.crash("s1-1")
    until(lambda: answer(connect(dsns[0]), WRITE) == "INSERT 0 1", 120, "the store did not come back")
    c.resume()
    deadline = time.monotonic() + 60
    while not heard and not listener.closed and time.monotonic() < deadline:
        try:
            listener.execute("SELECT")
        except psycopg.Error as error:
            print(" ", error, flush=True)
        time.sleep(0.2)
    verdict(bool(heard) or listener.closed, f"expected the listener to hear the commit or be ended; it heard {len(heard)}, is closed: {listener.closed}, was told {warned}")
