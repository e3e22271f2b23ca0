#!/usr/bin/python3
"""Two commits notify in two stores. One begins to commit first, and is held up until the other has been acknowledged and seen without it.
A listener whose router is slow meanwhile must hear them in the order in which they were seen."""
import concurrent.futures
import os
import pathlib
import signal
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, send, verdict

ACROSS = "INSERT INTO invoices VALUES (1); INSERT INTO orders SELECT 1 FROM pg_notify('news', 'later')"

with tempfile.TemporaryDirectory() as traps, concurrent.futures.ThreadPoolExecutor() as pool:
    os.environ["CLEAVE_CRASHPOINTS"] = traps
    with cluster("shared,s1", nodes=1, routers=3) as c:
        slow, listener, quick = map(connect, c.routers())
        slow.execute("CREATE TABLE orders (n int); CREATE TABLE invoices (n int)")
        c.split("g", "orders", "s1")
        for coordinator in "coordinator-1", "coordinator-2":  # none may roll the slow commit back
            c("dev", "stop", coordinator, "--dir", c.dir)
        slow.execute(ACROSS)
        direct = connect(c.primary("s1")["dsn"])
        heard: list[str] = []
        listener.add_notify_handler(lambda n: heard.append(n.payload))
        listener.execute("LISTEN news")
        c.pause("router-2")
        trap = pathlib.Path(traps, "commit.prepared")
        pathlib.Path(traps, "new").write_text("pause")
        pathlib.Path(traps, "new").rename(trap)
        committed = pool.submit(slow.execute, ACROSS)
        while trap.exists() and not committed.done():
            time.sleep(0.001)
        meanwhile = answer(quick, "INSERT INTO invoices SELECT 2 FROM pg_notify('news', 'earlier')"), answer(direct, "SELECT count(*) FROM orders")
        while concurrent.futures.wait([committed], 0.01).not_done:
            send([int(hit.suffix[1:]) for hit in pathlib.Path(traps).iterdir()], signal.SIGCONT)
        committed.result()
        c.resume()
        assert meanwhile == ("INSERT 0 1", [(1,)]), meanwhile
        while len(heard) < 2:
            listener.execute("SELECT")
        verdict(heard == ["earlier", "later"], f"expected to hear the commits in their order, got {heard}")
