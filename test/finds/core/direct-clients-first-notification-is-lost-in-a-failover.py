#!/usr/bin/python3
# Expected to fail, by a race.
"""A store that has never notified restarts, and a direct client notifies there before a listener's router is back. The listener neither hears that
nor is ended, and gets only a warning. See journal/listeners.md. CONTROL=1 notifies through the other router.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from common import until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1) as c:
    dsns, direct = c.routers(), c.primary("s1")["dsn"]
    connect(dsns[0]).execute("CREATE TABLE orders (n int)")
    c.split("g", "orders", "s1")
    listener, heard = connect(dsns[1]), []
    listener.add_notify_handler(heard.append)
    listener.execute("LISTEN news")
    c.pause("router-2")
    c.crash("s1-1")
    until(lambda: answer(connect(dsns[0]), "INSERT INTO orders VALUES (1)") == "INSERT 0 1", 120, "the store did not come back")
    connect(dsns[0] if CONTROL else direct).execute("INSERT INTO orders SELECT 2 FROM pg_notify('news', '')")
    c.resume()
    deadline = time.monotonic() + 10
    while not heard and not listener.closed and time.monotonic() < deadline:
        answer(listener, "SELECT")
        time.sleep(0.2)
    verdict(bool(heard) or listener.closed, f"expected the listener to hear the commit or be ended; it heard {len(heard)}, and is closed: {listener.closed}")
