#!/usr/bin/python3
# Expected to fail.
"""A direct client of a primary that was paused, and has been replaced, misses its half of an acknowledged cross-store commit. CONTROL=1 leaves the pause out."""
import pathlib
import signal
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, send, verdict

with cluster("shared,s1", routers=1) as c:
    app = connect(c.routers()[0])
    app.execute("CREATE TABLE orders (n int); CREATE TABLE invoices (n int)")
    c.split("g", "orders", "s1")
    old = c.primary("s1")
    stores = [connect(c.primary("shared")["dsn"]), connect(old["dsn"])]
    if not CONTROL:
        c.pause(old["name"])
    while answer(app, "INSERT INTO orders VALUES (1); INSERT INTO invoices VALUES (1)") != "INSERT 0 1":
        pass
    send([stores[1].info.backend_pid], signal.SIGCONT)  # which the kernel may wake before the supervisor
    got = [answer(store, f"TABLE {table}") for store, table in zip(stores, ("invoices", "orders"))]
    verdict(got != [[(1,)], []], f"expected both rows or an error, got {got}")
