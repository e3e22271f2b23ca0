#!/usr/bin/python3
# Expected to fail, by a race.
"""Two commits notify in two stores. One is sent to its store first, and is held up there until the other has been acknowledged and seen without it.
A listener whose router is slow meanwhile must hear them in the order in which they were seen. See journal/order-of-commits.md."""
import concurrent.futures
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

ACROSS = "INSERT INTO invoices VALUES (1); INSERT INTO orders SELECT 1 FROM pg_notify('news', 'later')"

with concurrent.futures.ThreadPoolExecutor() as pool:
    with cluster("shared,s1", nodes=1, routers=3) as c:
        slow, listener, quick = map(connect, c.routers())
        slow.execute("CREATE TABLE orders (n int); CREATE TABLE invoices (n int)")
        c.split("g", "orders", "s1")
        slow.execute(ACROSS)
        direct, gate = (connect(c.primary("s1")["dsn"]) for _ in range(2))
        heard: list[str] = []
        listener.add_notify_handler(lambda n: heard.append(n.payload))
        listener.execute("LISTEN news")
        c.pause("router-2")
        gate.execute("BEGIN; LOCK cleave.gate")
        committed = pool.submit(slow.execute, ACROSS)
        while not answer(direct, "SELECT FROM pg_locks WHERE relation = 'cleave.gate'::regclass AND NOT granted"):
            time.sleep(0.001)
        meanwhile = answer(quick, "INSERT INTO invoices SELECT 2 FROM pg_notify('news', 'earlier')"), answer(direct, "SELECT count(*) FROM orders")
        gate.execute("ROLLBACK")
        committed.result()
        c.resume()
        assert meanwhile == ("INSERT 0 1", [(1,)]), meanwhile
        while len(heard) < 2:
            listener.execute("SELECT")
        verdict(heard == ["earlier", "later"], f"expected to hear the commits in their order, got {heard}")
